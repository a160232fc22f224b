# Why a job's first passes are slower than in 0.5.0

## Problem

The slowest pass of four small cases [became 13% to 37% longer](costs-of-the-0.6.0-fixes.md#after-the-work-on-routing-and-speed). This is traced only in part, and not fixed.

## Which pass

`bench --pipelined --expert-mode client --optimize 0` on real processes and 32 idle EPYC vCPUs, alternating three times. A pass is the sum of its layers' times and its last commit, in ms.

| Case | Commit | First pass | Second | Third |
|---|---|---|---|---|
| 2x2x2, 58 layers, 1 token, hidden size 7168, unlimited links | 83f5a19d | 137, 55, 63 | 47, 95, 83 | 38, 43, 45 |
| | 304bfea1 | 50, 56, 58 | 102, 116, 98 | 42, 37, 52 |
| 4x2x2, 4 tokens, otherwise the same | 83f5a19d | 234, 233, 223 | 152, 147, 151 | 137, 151, 127 |
| | 304bfea1 | 208, 216, 252 | 140, 134, 147 | 120, 125, 133 |
| The same with one data thread | 304bfea1 | 179, 166, 201 | 146, 145, 149 | 139, 147, 150 |
| 512 machines, 8 layers, 4 tokens | 83f5a19d | 581, 652, 696 | 594, 644, 599 | 564, 639, 650 |
| | 304bfea1 | 955, 735, 729 | 561, 557, 540 | 393, 440, 426 |
| The same with `--policy ecmp` | 83f5a19d | 635, 778, 753 | 620, 612, 636 | 587, 614, 661 |
| | 304bfea1 | 1332, 1433, 1242 | 560, 509, 567 | 437, 398, 380 |

Later passes stay at the level of the third. So these are costs of a cluster's first second, and there are two.

- **With data threads, 10 to 20 consecutive layers take up to 12 ms instead of under 1, once.** In another series, 0.5.0 had 36 to 42 ms for the second pass on 2x2x2, against 61 to 99. It came with the fixes up to 83f5a19d, and also occurs without syncs and in non-durable jobs.
- **With 16 nodes a CPU, the first pass takes up to twice as long.** It came with the [faster polling](time-small-steps.md#two-causes) or the changes beside it. The fix of [NW900](bugs/NW900-polling-beside-busy-programs.md) did not remove it: in the only quiet pair of a later series, the first pass took 863 ms against 726 in 0.5.0, and 1057 against 669 with `ecmp`.

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| The root solves the unpriced layers | One token on unlimited links uses no prices, and `ecmp` is the worst case on 512 machines |
| The reserve of huge pages is filled later, or is missed | Both versions fill 456 regions before the first step, and the data threads have the same page faults in each pass |
| The measurements of free memory | There are six times as many, but each file takes 0.3 ms, and they recur in the later passes |
| System calls that only the second pass makes | The counts of the second and third pass are alike |

The next step is a scheduler trace of those layers on idle cores. The counts above came from a loaded host, where the delay does not show.
