# TCP under packet loss between hosts

All runs: real processes on virtual machines of 8 cores, at an MTU of 60,000 bytes.

## Problem

With 50 ms of delay and 5% loss on one of 16 hosts, 1,000 machines at full load once went 34 s without an
acknowledgement, where 6 s is normal. The host is rightly not evicted, since its heartbeats arrive, so every step
waits for its unluckiest connection. Two properties of TCP were suspected: Reno takes each loss for congestion,
and the retransmission timeout doubles up to 120 s.

## Decision

Links between hosts request BBR if they have a link rate, and all TCP sockets cap the retransmission timeout at
1 s (`TCP_RTO_MAX_MS`, Linux 6.15). The figures of the first comparison were not kept, so it was repeated, with a
preloaded library that overrides the two options. One host had the delay and the loss throughout; three runs each, in rotation.

| Variant | 16 hosts, the checker's load for 42 s: calls completed on three hosts; longest interval, s | 8 hosts, `reference`: steps, s |
|---|---|---|
| Reno, no cap | 41; 12 | 7.4-8.5 |
| Reno, cap | 43; 8 | 7.4-8.8 |
| BBR, no cap | 39; 11 | 7.3-7.9 |
| BBR, cap (chosen) | 45; 7 | 7.3-8.4 |

The stall of 34 s did not recur in any variant, so its cause is not proven. The cap shortens the tail. BBR by itself
shows no gain here; at this MTU even Reno's smallest window nearly carries a link. The fault schedule that had
shown the stall gave 10.7 s on the final code.

BBR's cost elsewhere, against Reno:

| Case | BBR | Reno |
|---|---|---|
| 512 machines, 32 hosts, 50 Mbit/s: `time_ratio` p50 | 1.60, 1.38, 1.52 | 1.42, 1.20, 1.61 |
| 8 hosts, 25 Mbit/s, 80 Mbit/s between two of them: steps after the first, s | 3.9-5.5 | 3.6-4.9 |
| The same with one host capped at 500 Mbit/s | 5.4-8.7 | 6.2-9.5 |
| Unlimited links on 4 hosts: GB/s of one | 0.65 | 0.74, 0.74 |

The differences are about as large as the noise. Unlimited links, which saturate the network, keep Reno. BBR should be
compared again at an MTU of 1,500 bytes, where it is expected to matter, and removed if it does not.

## BBR behind a congested uplink

Eighteen links share 5 Mbit/s ([NW51](bugs/NW51-congested-uplink-holds-links-down.md)). Real processes in network namespaces on a loaded host; one step, with no epoch for a rate.

| Variant | Epochs in each run | Whole run, s |
|---|---|---|
| BBR | 4, 10 | 34, 40 |
| Reno | 0, 0, 0, 0, 0, 2 | 24 to 28 |
| Reno during a slow backlog | 0, 2, 2 | 23 to 32 |
| The same, until the next probe | 0, 0, 0, 2 | 24 to 31 |
| The same, and no hold-down while over a third of the host's other links are slow | 0, 0, 0, 0, 0, 2 |  |
| The same, and a hold-down that is not yet in an epoch is withdrawn then (chosen) | 0 in twelve runs | |

BBR stays for paths with random loss, and for the probes, which would otherwise never see such a path recover. Even with Reno, one connection stalls now and then, so the stall needs the evidence of the others.
That evidence came too late at first, since a sample needed ten segments. It now ends after 1 s with any progress, and can still come 2 s after the stall.

## The cap also shortened the kernel's retries

Two hosts with unlimited links then had link resets, and `TCPAbortOnTimeout` rose. Linux derives the time after which
it aborts a connection from `tcp_retries2` and the largest retransmission timeout. On loopback, with a socket filter that
drops everything:

| Options | Aborted after |
|---|---|
| None | More than 75 s |
| The cap | 15.0 s |
| The cap and `TCP_USER_TIMEOUT` of 60 s (chosen) | 60.4 s |

The link monitor's 30 s are thus the limit again. The guess that this explained all resets was wrong: the aborts ended, but
lost heartbeats remained ([false-suspicions.md](false-suspicions.md#heartbeats-on-a-saturated-network)).

## Errors of accept and socket

accept(2) also reports a new connection's network error, and both calls can fail for lack of memory or descriptors. Each of
these ended the node. The connector now logs them and tries again.
