# Urgent connects starved all others

- **Found by** an independent model tester.
- **Symptom.** Three accounts requested a checkpoint every 5 s and reconnected 900 streams each in a loop, within their limits. No other user of the node got a first checkpoint in 45 s.
- **Cause.** `ConnectPacer` gave every start to the urgent queue while that was not empty.
- **Fix.** In `AdmissionQueue`, urgent connects and the others each have their own slots.
- **Test.** `AdmissionQueueTest.startsOtherClientWhileUrgentOnesWait` failed with strict priority restored.
- **Cost.** Twice as many connects can be in progress when both kinds wait.
