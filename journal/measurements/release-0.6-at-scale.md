# Release 0.6 on many machines

## Questions

One machine of 32 cores holds a tenth of the peak's clients and about 30 GB. It cannot answer these:

1. How does 0.6.0 compare with 0.5.0 at the full peak, in alternated runs?
2. What do a crash, a power loss, a pause and a rolling restart cost at the full peak, behind the shipped HAProxy?
3. Can 2 TB be replicated and verified while the peak's writes run, through the loss and refill of a node?
