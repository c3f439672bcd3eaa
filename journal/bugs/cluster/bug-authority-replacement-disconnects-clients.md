# Replacing the authority disconnected every client

- **Found by** an independent model tester, who followed the manual.
- **Symptom.** After the last node had its new certificate, HAProxy refused all nodes, while `status` was healthy.
- **Cause.** The manual named the CLI and Prometheus as the programs that need the bundle of both authorities. HAProxy verifies the nodes too, and `RotationIT` has no load balancer.
- **Fix.** The procedure has a step for HAProxy and its reload, before any node changes. A new authority that the old one signs would need no such step, but existing authorities have a path length of 0,
  and a leaked authority must not stay trusted.
- **Check.** Three node processes behind the shipped HAProxy files, with twelve clients that confirmed in a loop through nine restarts and two reloads. None of 5,176 confirmations failed, and the slowest took 1.1 s. Without the step for HAProxy, every client was disconnected. No test in the project repeats that.

The same trial found other steps that could not be followed, which the manual now corrects: the condition for the next restart, expired certificates on all nodes, the read-only token in HAProxy,
a JWKS URL with a private authority, the list of admin URLs, the two thresholds of a full disk, and the order of a dismissal.
