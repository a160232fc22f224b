# Telling a slow machine from a dead one

## Problem

A silent machine must be detected within 1 s, and a busy one must not be evicted. A false suspicion
never changes a result, but a link reset costs a resend of all unfinished tokens, and an eviction
refuses tokens whose experts are alive. Both happened.

## CPU overload

The first rule added 8 times the node's own lateness to the 0.7 s timeout, on the theory that its
neighbors on the same host are as late. On an overloaded host, 512 processes still reset links
in 2 of 10 and 2 of 6 steps (load ratio 1.6-2.2 instead of 1.05), and one run evicted two machines.

The theory was right and the measurement was wrong. Lateness was the time past the node's own
deadline, which is normally a heartbeat 200 ms away. A loaded node wakes for input long before that,
so any delay below 200 ms read as zero. The daemon now reports its oversleep plus the duration of its
round. The timeout grows by 20 times whatever exceeds 30 ms, so normal full load does not slow
detection.

## A blocked disk

On ext4 with a journal, `pwrite` and `open` blocked for about 1 s (`wait_transaction_locked`) with 512
nodes on 8 cores, and gave 13 epochs in 5 steps. The neighbors that did not write at that moment were
not late, so the rule above cannot help.

| Option | Verdict |
|---|---|
| A longer timeout | Gives up the detection time for all faults |
| All file writes on a second thread | Makes confirmation, repair and fetch asynchronous, and copies each row once more; not built |
| Heartbeats from a second thread, only while a disk call blocks (chosen) | The node stays single-threaded: the blocked call cannot return while the heartbeat is written |

Test: real processes, 3x3x3, 6 steps, with a preloaded library that blocks one `pwrite` for 3 s in a
quarter of the processes.

| | Verified | Refused | Lost |
|---|---|---|---|
| Before | 2,900 | 2,180 | 280 |
| After | 6,480 | 0 | 0 |

A paused process stops both threads and is detected as before. A disk that blocks for more than 30 s
counts as failed.

## Heartbeats outside the connection

Both mechanisms above were replaced. Three problems remained with them, on real processes:

- On 8 virtual hosts with unlimited links, 6 links were reset as silent in 6 steps, and the load ratio
  reached 1.64. The network dropped 0.2% of the packets at a round trip of 44 ms, so two retransmission
  timeouts in a row (0.24 s and 0.48 s) exceeded the 0.7 s. No process was late.
- On an overloaded host, detection took 5-11 s, because every timeout grew by 20 times the loop's delay.
- One run at hidden size 7168 and 100 Mbit/s had evicted a live machine. Its log was not kept. The rule
  assumed that a late machine has late neighbors, and the disk watcher covered only disk calls, so any
  other stall of one process for 0.7 s was enough. That fits, but it is not confirmed.

| Option | Verdict |
|---|---|
| Read the peer's acknowledgements from `TCP_INFO` | The kernel of a paused process still sends them |
| Cap the retransmission timeout | Needs Linux 6.15, and does nothing for a late process |
| A second TCP connection for heartbeats | Has the same backoff |
| UDP heartbeats from a thread that does nothing else (chosen) | One mechanism for the network, the CPU and the disk |

The thread needs microseconds of CPU, so the scheduler runs it promptly where a loaded event loop waits
for hundreds of milliseconds. With 512 nodes and 32 busy loops on 8 cores, it was more than 100 ms late
twice in two runs, by 117 ms at most. The receiver limits how long heartbeats excuse a silent connection
(30 s), so a hung loop or disk still leads to an eviction.

Sending to all six neighbors would wake an idle cluster of 512 about 30,000 more times a second, so a
local neighbor gets a datagram only while the link's frame is overdue.

| Case | Before | After |
|---|---|---|
| 8 hosts, unlimited links: silent links, epochs, largest load ratio | 6, 7, 1.64 | 0, 1, 1.05 |
| One of 8 hosts capped at 500 Mbit/s: the same | 38, 39, 2.16 | 0, 7, 1.51 |
| The same: slowest step (the cap alone needs about 7.2 s) | 11.4 s | 7.6 s |
| Detection of a pause, 512 nodes and 32 busy loops on 8 cores | Not measured here | 0.8-1.1 s |
| The blocked `pwrite` above: refused and lost tokens | 0 | 0 |

### A suspicion needs a second look

A loop that is descheduled between reading its sockets and checking its timers sees old timestamps.
So the first check after 0.6 s only starts a suspicion, and a check 0.1 s later confirms it.

The first version still reset several live links in at least two of four overloaded runs. The guess was that
virtual CPUs had stalled the heartbeat threads, but their logged delays refuted it. The victims were
mostly ports 0 to 2 of one machine, the first that a round reads: a loop that was descheduled in the
middle of two consecutive rounds confirmed a suspicion although it had received data in between.
Input now ends the suspicion.

## The cost of the heartbeat thread

The thread woke every 100 ms in each node, also with nothing to send. That was a third of the CPU time of
an idle cluster, which had grown from 0.57 to 1.06 cores for 512 machines. The thread now sleeps on a
`timerfd`, and the event loop postpones that timer while frames flow to all neighbors. A heartbeat frame may
also leave up to 100 ms early instead of 50, so that a neighbor's frame triggers it and idle nodes share
their wake-ups. The figures of the two parts by themselves were not kept; docs/performance.md has the result.

## Heartbeats on a saturated network

Two 8-core hosts with unlimited links saturate the tunnel between them. On the worst pair, at 1,000-2,000
retransmission timeouts a step, links were reset again and the load ratio rose with them. One cause was
the kernel ([packet-loss.md](packet-loss.md)). In the other, the log said "silent" and no thread was that
late: the network had presumably dropped all seven datagrams of a timeout.

512 machines, `reference`, 4 steps a run, alternating on that pair:

| Interval between hosts | Runs with a reset | Largest load ratio of each run | Idle CPU of one of 8 hosts, with its tunnel |
|---|---|---|---|
| 100 ms (kept) | 4 of 4 | 1.46, 1.47, 1.94, 1.28 | 0.45-0.67 cores |
| 25 ms | 0 of 4 | 1.04, 1.04, 1.05, 1.05 | 1.23-1.63 cores |

Throughput was 1.1-1.4 GB/s against 1.2-1.6. But 25 ms costs every cluster most of a core a host, and on
8 hosts at 20 Mbit/s it was slower in all six pairs of runs, by 2-30%.

`experiments/stalled_heartbeats.patch` sends every 20 ms only while a link's frames are overdue. By the
time it ran, that pair was about 1.6 times as fast, and the plain code had no reset in 16 runs on four pairs of
hosts. The patch had resets in one of its 16, 103 of them, and its throughput was 7% lower on average
(from 13% higher to 24% lower). With a cost and no demonstrated gain, it was not adopted. A reset costs time
only, and a link rate that the network carries avoids it.

## Detecting a power loss sooner

A step in which a host lost power took 0.8 s longer, nearly all of it the timeout of 0.7 s. Between hosts, heartbeats are periodic, so their lateness is a measure of
everything that causes a false suspicion: loss, queues and the scheduling of both ends. Each heartbeat now announces its period, and the timeout is 5 periods plus 8 times
the recent lateness above 10 ms, but never more than before. The period is 40 ms only until 10 s after a step, since 25 ms all the time had cost most of a core a host.

Real processes, 64 network namespaces, one node paused during the combine phase (`experiments/host_faults.py`), three alternating runs. Normal steps took 0.45-0.50 s.

| Timeout | The step of the pause, s |
|---|---|
| Fixed | 1.20, 1.23, 1.19 |
| From the period | 0.72, 0.72, 0.78 |

Links within a host keep the long timeout. A host cannot lose the power of one of its nodes, and periodic datagrams would be about 77,000 more wake-ups a second at 512 machines.
The price between hosts: a stall of 0.25 s that follows punctual heartbeats now evicts a live machine, where it took 0.7 s.

## A short timeout needs all neighbors

That price was too high, and it was paid link by link: on a saturated network, five lost datagrams reset a link. But one silent link is no sign of a power loss.
The short timeout is only of use when all paths to a machine fall silent together, and the link states can tell that.

| Option | Verdict |
|---|---|
| A longer short timeout for each link | Outlasts the stall, but a congested link is still reset twice as early as it once was |
| The long timeout while the peer's kernel still acknowledges TCP segments | Excuses a stalled process, but not a stalled virtual machine or switch. Not built. |
| Reroute after 0.1 s, evict after 0.7 s | The step cannot commit without the silent rank until it is evicted, so the 0.7 s remain. Not built. |
| **Flood a suspicion; close the link early only if no unsuspected path leads to the neighbor** | Chosen |

A link is suspected 60 ms before its short timeout, which is the heartbeat interval plus 260 ms, or six times the recent lateness. At the timeout the node searches the
graph without suspected links. If the neighbor is outside its component, and that component has a quorum, it closes the link. The same rule covers one machine, a host
with many, and a slab, whose links then all close together and give one epoch. One byte from the machine to any neighbor ends it.

A single link now has the long timeout again. It is no longer capped at 0.7 s either, but grows to eight times the recent lateness of its heartbeats, up to 3.2 s.
A saturated network loses a few heartbeats long before it loses all of a timeout, and so lengthens its own timeouts.

64 real hosts of one core with a round trip of 3 ms a hop, commit `f2c5c0f`, `reference` at 50 Mbit/s, one run each:

| Case | Result |
|---|---|
| A node is stopped for 0.25 s during steps, six times | No new epoch; the slowest step took 1.00 s for 0.81 |
| A node is paused in the combine phase, three times (two replicas) | Steps of 0.76, 0.78 and 0.75 s for 0.55 |
| All 384 links filled for 2 s, at 6 to 467 Mbit/s each; then six steps on unlimited links | No new epoch |

The step costs less than the timeout, because the other tokens finish meanwhile. The margin is thin by construction: a stall of 0.31 s evicts. Nothing can do better at a
cost of 0.35 s, since a stall and a power loss look the same until the stall ends.

## A node's own delay says little about its neighbors

A node added four times the recent delay of its own heartbeat thread to all link timeouts, for several seconds. A pause looks like such a delay. One link keeps a machine in the component,
so a neighbor that had been paused kept a silent root in office. Between hosts there was a second path: the heartbeats that queued during the pause counted as late, which gave a timeout of up to 3.2 s.

| Option | Verdict |
|---|---|
| Let a candidate ignore an unconfirmed link after 1 s, as a root does | At best 1.7 s, and a further rule. Not built |
| Count only the wait for a CPU, from `schedstat` | A neighbor that was once starved still delays the detection. Not built |
| Delete the allowance, with nothing in its place | After a stall of a whole host, the first node to resume would close its links in 0.1 s. Not built |
| **The delay counts neither as silence nor as lateness, and has no later effect** | Chosen |

The allowance had become redundant: within a host, the node asks the kernel whether the neighbor waits for a CPU ([NW8](bugs/NW8-overload-evicts-live-machine.md)), and between hosts it measures the neighbor's lateness.
Clients' timeouts keep it. A late event loop whose heartbeat thread is punctual still counts as lateness of the neighbors on other hosts.

64 real processes on four cores of a loaded host, `scripts/measure 'tail/decode/pause*after_neighbor*/2'`, one run each. A paused root alone took 761 ms.

| Longest step of the dependent job, ms | Before | After |
|---|---|---|
| A machine, after a neighbor's pause of 0.5 s | 1,965 | 758 |
| The root, after 0.5 s | 1,868 | 760 |
| The root, after 2.5 s | 4,569 | 754 |

Twelve nodes in three network namespaces shared two cores with 64 busy loops for 15 s. No epoch began, at a round trip of 1 ms or of 300 ms (one run each, with `SCHED_FIFO` permitted).
