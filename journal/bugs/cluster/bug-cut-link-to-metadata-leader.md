# One cut link to the metadata's leader stopped a stream or a gateway

Found by an independent model tester.

**Symptom.** A stream's leader could not lift a fence, and a gateway admitted no client and never learned of new rules. Both nodes stayed ready,
although the cluster had a connected majority.

**Cause.** A node called only the metadata's leader itself. The gateway probed the metadata only while half of the nodes were unreachable or no feed
was live.

**Fix.** `MetadataRelay` forwards reads, watches and commands unchanged, for one hop, through a node that reaches the leader. The caller checks that
leader as it checks a direct one, and each request names it. A relay never answers from its copy or shares a read, either of which could return an
old fence or token policy. Any failed call now starts the gateway's probe. A relayed read does not keep a gateway ready that has lost a feed or half
of the nodes, because it could serve nobody.

**Tests.** `MetadataRelayTest` and `MetadataReadinessTest`. The three reproductions on real processes pass.

**Cost.** Four new RPC methods; a node of an earlier release is not selected as a relay. A relayed call takes one more hop, and its node keeps
searching for a direct route. A metadata election of more than a second now fails the readiness of every gateway, also while most nodes answer.
