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

## Larger tori

Permanent neighbor entries now replace the trick with one MAC address, since they do not count toward the kernel's table. `tools/real_links.py --compare --compression off` on 32 cores, commit `8574931`,
`reference` with 256 experts, one run each. The first two runs waited for their virtual CPUs for 124 and 180 s. The interface ratio is the busiest interface's bytes over the ideal switch's, in both phases together.

| Torus | Emulated wire, s | `tbf`, s | Interface ratio: healthy; drained; link down | The slow link's own, drained |
|---|---|---|---|---|
| 4x4x4, 50 Mbit/s | 0.37-0.41 | 0.38-0.40 | 1.32; 1.34; 1.33 | 0.43 |
| 6x6x6, 25 Mbit/s | 1.23-1.29 | 2.36-3.26, later 1.57-2.01 | 1.16; 1.02; 1.00 | 0.50 |
| 3x3x3 with 14 experts, 50 Mbit/s, 8 cores, `64078d9` | Not run | 0.47-0.52 | 0.97; 0.97; 0.97 | 0.29 |

With four experts on every machine, 4x4x4 has little skew and a load ratio of 1.27-1.31; with an expert on every second machine, as on 8x8x8, it is below 1.2.

6x6x6 is the largest torus that completed, but not within 10% of the emulated wire. The likely cause is the CPUs: each packet passes TCP, `tbf` and a veth pair, and each node takes itself for the only one on a host of 32 cores.
8x8x8 at 10 Mbit/s started and verified its healthy, slowed and drained steps. But after `links measure` had overloaded the host, some links were still degraded 60 s later, and the run ended
without its figures. At 4x4x4 and 6x6x6 that recovery took 15 and 27 s, and 3 s at 3x3x3. The cause is not traced; a link that has measured 1% of 10 Mbit/s is probed only every 52 s. 10x10x10 did not finish in 150 s.

## Cables in one subnet

With four addresses of two cables in one subnet, the kernel routes both links through one interface, and the other cable stays idle without a sign.

| Option | Result |
|---|---|
| Bind each link's sockets to its interface | Not built. The listener must be bound too, or the handshake's reply takes the other cable. Behind a switch, Linux answers ARP on any interface, so packets reach a device whose socket is bound to another, and the link never connects |
| Refuse equal subnets in the wiring file | Prefix lengths are optional there, and host routes make one subnet work |
| Ask the kernel for the source address of each far end | Chosen. The first `up` fails if that address is another cable's, and prints the route that fixes it. Later starts do not check, since an unplugged cable has no route |

Routing rules that depend on the source address are not consulted, so such a host needs the host routes too.
