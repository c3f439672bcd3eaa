# Where the time goes at full size

## Questions for many machines

One machine of 32 cores holds a tenth of the peak's clients, or its writes without its clients. It cannot answer these:

1. Where does a confirmation's time go with 400,000 clients, 30,000 writes/s and twelve streams, and what do the machines do meanwhile?
2. Does one rule set follow 75,000 and 150,000 writes/s with 8 and 16 stream shards? One machine was saturated at 75,000.
