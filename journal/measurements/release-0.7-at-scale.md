# Release 0.7 on many machines

## Questions

One machine holds a tenth of the peak's clients, has no packet loss and no limited links. It cannot answer these:

1. Does the cluster now survive a lost zone and a restart of all nodes with 400,000 clients, with and without the shipped HAProxy? Release 0.6 did not.
2. How long do the streams need to catch up after a source failover of 12 s, and what limits them?
3. Where does a confirmation's time go at the peak, before and after this release's work on speed?
