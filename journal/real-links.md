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
| **Acknowledged bytes while a backlog lasts, the best of three samples** | Chosen, also under the emulated wire. Recovery is found by probes, and a new connection forgets everything. |

Real processes on `tbf` corrected two guesses:

- Samples of 80 ms are too coarse at low rates. A link at 0.3 Mbit/s read 0.145 instead of 0.1, since one acknowledgement covers several
  segments and the estimate is a maximum. A sample now also needs ten segments.
- A healthy link of 3 Mbit/s read 0.84 with traffic in both directions, under the limit of 0.85. Headers and the other direction's
  acknowledgements take about 9% at an MTU of 1,500. They are now counted, and the limit on real networks is 0.75.

## Finding a miswired cable

The handshake already names both ends, but it never runs: each cable has its own subnet, so nothing answers on a wrong one. A port without
a connection therefore broadcasts its identity on its interface. IPv6 link-local multicast would avoid reverse-path filters but needs IPv6, and LLDP needs
raw sockets. With a strict `rp_filter`, the broadcasts are dropped and the link is only reported as missing.

## The test bed

`tools/real_links.py` turns ARP off and gives both ends of a cable one MAC address, because the kernel's neighbor table is shared by all
namespaces and holds 1,024 entries by default. It limits segmentation offload to one segment, or the counters would miss the headers.
One client drives all machines through their Unix sockets, which network namespaces do not separate.
