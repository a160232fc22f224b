# Flow control of copies

## Problem

A holder wrote rows at the link's speed into an unbounded queue, so a disk stall of 3 s made it buffer a whole copy of 270 MiB (ST403). A source queued all rows for a new holder at once, which raised its peak
from 515 to 825 MiB (ST402). A holder without a file waited for one on its event loop, for 2 s or without a limit (ST405). In all three, rows had no place to wait, although the source keeps them until the outcome.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| The holder refuses the copy above a bound | A disk that is only slower than the link would refuse every large copy, and with two machines no step would commit |
| The holder stops reading the link | It stops tokens and control messages too, and can deadlock a ring |
| A window for each backup | 128 pipelined calls are 128 windows |
| A shared window that a confirmation frees | Later calls wait for their sync, so they could hold the window against the oldest |
| **A window for each source and holder, with credit while the disk has no backlog** | Chosen. Credit depends only on the disk, so no call waits for another |

The window is 16 MiB, credit comes for each 2 MiB, and a backlog begins at 8 MiB. These were not tuned. A copy of under 16 MiB on a healthy disk is never delayed, and the window permits 14 MiB for each round trip:
7 GB/s at 2 ms, and 70 MB/s at 200 ms. The source's own disk needs no credit, since the source sees that backlog itself.

A copy that needs a new file holds its rows in memory, and counts as a backlog. So the same windows bound it, for backups and repairs alike.

## What went wrong on the way

- A slow holder used to be found by its seal's wait for a sync. Behind a closed window no sync begins, so the seal now overtakes the waiting rows, and the holder reports the time of backlog since then. The whole time since the seal would blame the disk for a slow link.
- A holder delays its sync by up to 250 ms for its other copies of the call. Once those could wait for a file, a stalled holder of many ranks was replaced after 450 ms instead of 200. It no longer waits for them.
- A disk that stalled before its first file had neither a sync nor a backlog, and did not count as stalled. The allocation counts now.
- Credit went to the oldest backup, so [a large step blocked other jobs](bugs/ST565-large-backup-blocks-small-job.md). The jobs take turns now.

## Results

Real processes, on a machine with a load average of about 190 on 32 cores; one run each.

| Case | Before | After |
|---|---|---|
| A holder with 100 MiB to spare, and a stall of 3 s | It exits | The step is acknowledged |
| A source with 660 MiB to spare, and its holder is killed | It exits | It keeps running |
| One stalled disk and one late sync: longest time without a commit | 30.7 s | 1.2 s |

A step of 10,000 tokens (137 MiB a copy) on two machines that share a disk, with unlimited links, took the times below. They are the medians of three alternating runs, at a load average of about 130. The later
build also has the other fixes of this release, and the difference is close to the noise.

| Data threads | 0.5.0 | With flow control |
|---|---|---|
| 1 | 372, 342 and 318 ms | 403, 345 and 372 ms |
| 2 | 203, 161 and 177 ms | 211, 162 and 207 ms |

## Relays

The windows follow the holder's disk, so a relay at a slow link queued one for each source and holder, and [could exit](bugs/NW567-relayed-backups-kill-relay.md). Only the last option was built.

| Option | Verdict |
|---|---|
| The relay stops reading the link | It stops control messages too, and can deadlock a ring |
| A smaller window | It bounds nothing for many sources |
| The relay drops rows and tells the source | The source would repeat them at once, so it needs a timer. Its smaller window would also need credit in smaller units from the holder |
| The holder sends its bitmap, as after a discard | The source would repeat the rows in flight too, on the slow link |
| **The relay forwards the row's head, and the holder withholds its credit** | Chosen |

The head waits in the queue that was full, so the repetition follows that queue's pace without a timer. The holder knows the reduced window, and returns credit for each eighth of it.
It returns one withheld byte for each eight that arrive; that was not tuned. The source's window has no new state.

A source stores each row's paths beside it. Rows that had waited used to take the shortest path, so a copy of 70 MiB on links of 50 Mbit/s took 11.1 s instead of 7.2 s.

## Limits

- The windows start anew in each epoch, so a disk that stays stalled, and that sources must still use, can receive one more from each.
- A block that has waited for the local disk, and was sent meanwhile, is copied into the log.
- At a link latency of 25 ms, a step with a copy of 56 MiB takes [0.70 s instead of 0.60](send-window.md#results).
