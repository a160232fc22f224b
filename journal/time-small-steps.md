# Where the time of small steps goes at full size

## Questions for separate machines

On one host, 512 machines share 32 cores and one disk, so a hop costs a turn on a CPU, and a sync waits for 511 others. These need a host for each machine:

1. Where does a small step's time go at full size when each machine has its own CPU, also when a machine fails at peak traffic?
2. Why does `reference` exceed a load ratio of 1.2 on separate hosts without a fault (U19)?
