# `status` exited with 1 on a node that had started without a quorum

- **Found by** an independent model tester.
- **Symptom.** The command printed the status and then `NODE_STARTING`. Only `status --json` succeeded.
- **Cause.** The command also requests `GET /admin/events`, which `StartupRoutes` lacked, and which `AdminClient` sent only to a node that had joined.
- **Fix.** The route answers from the node's copy of the metadata, as it does on a node that has joined, and the client falls back to a starting node.
- **Test.** `StartupRoutesTest` failed without the route, and `EarlierReleaseTest.statusSucceedsOnNodeWhoseStartupProbeFails` without the fallback.
- **Cost.** None.
