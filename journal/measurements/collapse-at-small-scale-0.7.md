# A lost zone and a restart of all nodes, at a small scale

These runs repeat an independent model tester's reproductions of [the collapse](../bugs/gateway/bug-overloaded-gateways-evict-all-clients.md), on 665eaaf4. **The peak has not run with these fixes.**

Each of three zones was one core with one full and three gateway-only nodes, which used only the first compiler. There were six streams on MongoDB 7.0, and each client had the peak's share of writes and edits.
The clients retried after 200 ms. Other work kept the load average at 30 to 110 on 32 cores. The figures of 0.6.0 are the tester's, at a load of 65 to 135, so the two did not alternate.

| One zone is killed, with 20,000 clients | 0.6.0, two runs | With the fixes, one run |
|---|---|---|
| Clients that the survivors kept | None | All 13,331 |
| Leaders that stepped down | 42; 60 | 0 |
| After a minute | | All 20,000 were served, and confirmations had a mean of 333 ms |

| All nodes restart after 15 s, with 12,500 clients | First client served, s | Clients served | Leaders that stepped down |
|---|---|---|---|
| 0.6.0 | | 0; 188 after 150 s | 101; 83 |
| With the fixes, while eleven other clusters started on the same cores | 104 | 1,151 after 152 s, which **misses** the limit of a quarter | 44 |
| With the fixes | 94 | 3,302 after 118 s | 28 |
| 0.6.0, almost without retries | 79; 106 | 8,102; 1,960 after 150 s | 27; 69 |
| With the fixes, almost without retries | 74 | 3,401 after 120 s | 18 |

A run ends once a quarter of the clients are served, so none shows a full recovery. Earlier attempts at a load average of over 200 failed, or did not complete their setup.

## Later runs, on 36254ada

Each run had eight cores of its own, beside the three others.

| Run | Result |
|---|---|
| All nodes restart, with 12,500 clients | **Nobody was served in 150 s**, with 55 step-downs, 993,240 attempts, 31,884 refusals and no eviction |
| Its control, without a fault | All were served, with no step-down |
| One zone is killed, with 20,000 clients | The survivors kept all 13,304 clients, with no step-down. Confirmations had a mean of 3,052 ms |
| Its control, without a fault | Confirmations had a mean of 165 ms |

**With the fixes, the restart under retries failed in two of three runs.** Four nodes on one core need 30 s to listen, and their streams admit nobody for a further 40 to 60 s, probably because they read the backlog while leaders step down.
Why they step down was not examined. A new leader replays the backlog again, and that is not fixed.
