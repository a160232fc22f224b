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
