# The queue in front of the log of decisions

**The question, which only separate machines can answer.** On 400 stores a batch took 134 ms to become durable, and 820 ms on a slow machine. On loopback it takes 4 ms. Where does it wait?
The candidates are the oracle's own disk, the fan-out to twelve capture nodes, the connection that the batches share with the oracle's rounds, and TCP's own limits on that connection.
Three control nodes of 8 cores, four hosts of simulated stores and twelve followers of one core each should show it, by leaving out one candidate at a time.
