# One policy for a link's health

## Problem

Seven rules judged a link between hosts, and several overlapped. A connection that delivered nothing was found by its sender after 5 s and by its receiver after 6 s, which needed a bit in each heartbeat.
A path that drops large packets had three probes: one that a session had to pass if its predecessor had been silent, one every 2 s on a held-down link, and one after an epoch.
A stall had two ways into the damper, of which the simulator reached one.

## What is left

| Question | Who measures | Who decides |
|---|---|---|
| Is the neighbor silent? | Frames and heartbeats | `LinkMonitor` |
| What is the link's rate? | The emulated wire, or `RateEstimator` on TCP, [also without a rate](slow-links-without-a-rate.md) | `LinkMonitor` |
| Is it stalled? | That rate, or `ProgressChecker` on TCP | `LinkMonitor`, and then the damper |
| Is the machine short of CPU time? | `StallMonitor` | `LinkMonitor` |
| Does it pass large packets? | Nobody: a connection starts with 16 KiB, and is published only after the digest behind them | |

The last row makes the wrong state impossible, and costs no round trip, since link states wait for that digest anyway. The sender closes a connection that has stopped, so heartbeats no longer say whether the event loop runs.

Real processes in network namespaces pass the same three tests as before: a cable and a host that drop large packets, and a congested uplink.
The merges were made for fewer rules, and no detection time was measured for any of them apart.

## Rejected

None of these was built.

| Option | Why not |
|---|---|
| Find stalls from the samples of `RateEstimator`, and delete `ProgressChecker` | The estimator sees the sum of a link's connections, where heartbeats hide one that has stopped. It does not run on unlimited links. And its median of three calls the recorded trace of a congested uplink (13, 1 and 4 kB/s) a stall |
| Find them from the round trip of probes, which the simulator has | Behind a congested uplink, a healthy connection queues for longer than 5 s |
| `TCP_USER_TIMEOUT` | It also expires while the receiver's window is closed, and such a neighbor is awaited for 30 s |
| Sample the emulated wire like TCP, so that the simulator runs the estimator | Three samples take 240 ms. The wire is measured after 512 bytes, which steps of milliseconds need |

So the three sensors stay outside the simulator, with unit tests on recorded traces. They read counters that only a kernel has.

A link's failure still starts an epoch, for the [reasons given before](membership-deltas.md#a-links-failure-still-starts-an-epoch): without one, each hop would have to keep and replay its messages, which adds a mechanism.
