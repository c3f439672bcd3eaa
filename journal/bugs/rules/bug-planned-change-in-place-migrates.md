# A change that was planned in place migrated

- **Found by** an independent model tester.
- **Symptom.** `rules deploy` printed "Plan: in place", and then started a migration, so every client downloaded everything again. An added collection could not get post-images.
- **Cause.** The plan and the deployment are two requests, and each chose a method. Only the second enables post-images, and any failure of it fell back to a migration.
- **Fix.** The command sends the printed method, and the node refuses a costlier one with the cause. `confirm` of held rules does not fall back to a migration either.
- **Tests.** `RequestedDeploymentTest.refusesACostlierMethodThanThePlannedOne` failed without the refusal.
- **Cost.** The command must be repeated if the source or the stream fails between the two requests.
- **Limits.** A dry run still does not report the missing privilege. A node of an earlier release ignores the parameter, and so does a request that omits it.
