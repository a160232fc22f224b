# Links on real cables

## Problem

All evidence for the load ratio and the drain of a slow link came from Hulmesh's own rate limiter, which also supplied the link's
busy time. On a cable there is no limiter, and `Link` mixed it with sockets, splices and faults.

## Structure

`Link` keeps the connection and the node's side. A `LinkChannel` says what may be sent: `LocalChannel` for a Unix socket, `TcpChannel` for
a network, and `EmulatedWire` around either. Receiving is the same for all, so it is not in the interface.

The wire's latency is a queue at the sender. Stamping frames and holding them at the receiver would wake the receiver twice and change the
framing. A due frame is written from inside the loop's wait, without a round. `epoll_wait` rounds up to 1 ms, which would have doubled a
latency of 1 ms, so those waits use `ppoll` on the epoll descriptor.

## Measuring a link that nothing limits

| Option | Verdict |
|---|---|
| Bytes over `tcpi_busy_time` | It counts in jiffies and includes delayed acknowledgements, so a lightly used link would look slow. Not built. |
| `tcpi_delivery_rate` | The kernel's sample spans one round trip, which a shaper's burst passes at any rate. Not built. |
| The interface's speed and queue from sysfs | Misses a shaper and anything beyond the interface |
| The earlier `BusyTimeMeter` ([slow-networks.md](slow-networks.md)) | It scales the limiter's time, so it needs the limiter. After a partition it kept healthy links degraded for up to 34 s, because only idle time at a weight of 5% healed it. |
| **Acknowledged bytes while a backlog lasts, if three samples in a row are low** | Chosen, also under the emulated wire. Recovery is found by probes, and a new connection forgets everything. |

Real processes on `tbf` corrected three guesses:

- Samples of 80 ms are too coarse at low rates. A link at 0.3 Mbit/s read 0.145 instead of 0.1, since one acknowledgement covers several
  segments and the estimate was a maximum. A sample now also needs ten segments.
- A healthy link of 3 Mbit/s read 0.84 with traffic in both directions, under the limit of 0.85. Headers and the other direction's
  acknowledgements take about 9% at an MTU of 1,500. They are now counted, and the limit on real networks is 0.75.
- On an overloaded host the slow link still read 0.19. Two guesses were fixed without effect: the counters' timestamp (the process can lose its CPU around the read) and lumps of
  late acknowledgements (the estimate is now the median). The cause was the rule that raises an estimate: a window of a few kilobytes counted the shaper's burst
  and bytes written before it. It needs ten segments too.

## Step time against the emulated wire

The first version was 22% slower than the emulated wire. Real processes on a quiet host, 4x4x4, `reference` at 50 Mbit/s with compression and the router of that day;
the median of steps 1 to 3 in each of three alternating runs:

| Variant | Seconds |
|---|---|
| Emulated wire | 0.378, 0.379, 0.384 |
| `tbf`; frames of up to 62 KB, 20 ms in the kernel, batching delay of up to 20 ms | 0.462, 0.455, 0.475 |
| Only frames of 8 KiB | 0.369, 0.374, 0.363 |
| Only no batching delay | 0.326, 0.367, 0.335 |
| Both, and 4 ms in the kernel | 0.336, 0.330, 0.344 |
| **Frames of 8 KiB, a delay of up to 3 ms, 8 ms in the kernel** | 0.332, 0.329, 0.332 |

A receiver takes only whole frames, so on a real wire a frame of 62 KB holds its first record back for 10 ms at each hop. The emulated wire delivers a frame at once and pays
for it afterwards. A shorter kernel queue gained nothing by itself.

## A returning slab

With one z plane of 4x4x4 cut off by `ip link set down` for 3 s (`experiments/host_faults.py`), the return took 1 or 2 epochs in six runs, the first step after it
0.56-0.61 s for 0.47, and no link was degraded after two steps.

## Finding a miswired cable

The handshake already names both ends, but it never runs: each cable has its own subnet, so nothing answers on a wrong one. A port without
a connection therefore broadcasts its identity on its interface. IPv6 link-local multicast would avoid reverse-path filters but needs IPv6, and LLDP needs
raw sockets. With a strict `rp_filter`, the broadcasts are dropped and the link is only reported as missing.

## The test bed

`tools/real_links.py` turns ARP off and gives both ends of a cable one MAC address, because the kernel's neighbor table is shared by all
namespaces and holds 1,024 entries by default. It limits segmentation offload to one segment, or the counters would miss the headers.
One client drives all machines through their Unix sockets, which network namespaces do not separate.
