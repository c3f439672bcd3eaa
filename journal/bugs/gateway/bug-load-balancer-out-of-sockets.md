# HAProxy took its own lack of sockets for a failure of the nodes

Found by an independent model tester, with 400,000 clients.

**Symptom.** No node had failed. At the end of a surge of checkpoint requests, the script declared healthy nodes failed and closed their streams, and the reconnections overloaded the cluster.
Excess clients were not refused either: their streams took the last connections, so no earlier client got an edit confirmed.

**Cause.** Streams, checkpoint requests and probes shared one limit. A probe without a socket got HAProxy's own 503, which counted as the node's refusal, and one that waited counted as silence.

**Fix.** The script divides HAProxy's derived `maxconn`: twelve connections for each node's probes, and of the rest at most 90% for streams. A probe that fails inside HAProxy, as `bc_err` shows, is no evidence against its node.

| Option | Result |
|---|---|
| Two numbers in `haproxy.cfg` | They depend on the descriptors and the node count, so the default would be wrong for somebody |
| A Lua sample fetch in `tcp-request connection` | Not tried: such a fetch needs a stream, which a new connection lacks. A probe therefore sets two variables of the process |
| `%ts` to recognize a local failure | It was `--` in the header, because HAProxy sets it after the response |

A second model tester then filled the requests' share with idle keep-alive connections: 400 edits took a median of 54 s. A response now closes its connection while the clients have more than the streams' share.
`timeout http-keep-alive 1s` also worked, but costs a TLS handshake for most requests at any load.

A third filled it with the requests that nodes now [hold during a snapshot](bug-snapshot-fails-requests-at-once.md): 160 of 200 requests of a healthy rule set were reset. The requests for one path now take no more connections than they leave free, which needs no further number.

**Test.** `LoadBalancerLimitIT`. Each of its three tests failed with the files before its fix.

**Cost.** A fleet needs 2.25 instead of 2 descriptors for each client. A node that fails while HAProxy lacks sockets is noticed later.
