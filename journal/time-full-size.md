# Where the time of a step goes at full size

## Questions for separate machines

On one host, 512 machines share 32 cores and one disk, so their waits for a CPU and for a sync say little about a real cluster. These need a host for each machine:

1. Where does the time of `reference` go on 512 hosts, at 50 Mbit/s and at the network's limit, and which machines are last?
2. Do the data threads' gains hold over TCP between 8 hosts of 4 cores?
3. With real latency, does hedging suspect healthy machines, and do acknowledged results survive power losses?
