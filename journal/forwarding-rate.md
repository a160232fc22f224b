# What one node forwards, and what 600 Gbit/s would need

## Measurement

`experiments/forwarding_rate.py` makes each of 27 machines a host with TCP links on loopback, on 32 cores, with unlimited links and no syncs. The figures are the GB/s that one process sends, while it
receives as much. Each cell has one run on each of two hosts, at commits near `0e80750` and on `8574931`.

| | Ring of 27, top-1, so that most bytes are in transit | 3x3x3, top-8 |
|---|---|---|
| Raw sockets, writes of 256 KiB (`hulmesh roofline`) | 1.85; 1.00 | 1.95; 1.01 |
| Padding through the node's queues, frames and checksums (`links measure`) | 1.40; 0.97 | 1.25; 0.89 |
| Steps at hidden size 7168 | 0.62; 0.50 | 0.41; 0.36 |
| Steps at hidden size 1024 | Not run; 0.46 | |

So a node sends 3 to 5 Gbit/s of a step's traffic, a fifth to a half of what raw sockets carry on the same core. The link path alone reaches 64-97% of them. The rest is the work on tokens:
experts, sums, compression and the stored copies, and time in which a source waits with its 1 MiB of results in flight.

## Six links of 100 Gbit/s

These are estimates from the figures above, not measurements. Full links are 75 GB/s in each direction, which is 120 to 200 times what one node sends.

| Part | Today | At 75 GB/s |
|---|---|---|
| The kernel's TCP | 1-2 GB/s a core | 40-75 cores for the sockets alone, so RDMA, or forwarding in the interface |
| Records | About 4 us each, on one thread | 55 million a second of 1.4 kB, or 8 million at hidden size 7168: a thread for each queue, with tokens divided among them |
| Memory | A hop reads and writes each byte about three times | 450 GB/s, a whole server's. Transit rows must not be copied. |
| Sums and compression | On the CPU | Compression costs more than it saves; sums belong on the accelerator that holds the rows |
| Two synced copies of each result | One disk | About 5% of the link bytes, or 4 GB/s a machine |
| A `reference` step | 0.74 s at 50 Mbit/s | 0.37 ms, less than one commit in etcd and one round of prices. Only pipelined steps on the layer's earlier prices could use it. |

The design of trees, prices and sums carries over, and `hulmesh simulate --link-rate 100Gbit` predicts its times. The daemon does not: it is one thread on kernel sockets.
