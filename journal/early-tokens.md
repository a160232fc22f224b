# Early tokens and the epoch between two steps

## Problem

After the planner began to send 6% of a batch before the first guidance, in place of 3%, the simulator
test of a slow link failed: the step after the fault had a load ratio of 1.205, above the promised 1.2.

The first guess was the new price update. But `hulmesh plan`, which has prices and no epochs, gave that
step the same dispatch ratio as its neighbors (1.098), while the simulator counted 14.79 links a token
against 14.41. The event log showed the cause. A link below 25% of its rate needs a new epoch, which the
root writes between two steps. The next step was submitted 2.4 ms before that epoch, so its early tokens
were sent, voided and sent again.

## Options

Simulator, `--torus 4x4x4 --experts 32 --hidden 256 --tokens 128 --link-rate 5Mbit`, with one link slowed to
10% in step 1. Without a fault, step 2 has 1.154.

| Option | Load ratio of step 2 |
|---|---|
| 6% early tokens | 1.198-1.207 (seeds 1-5) |
| The previous planner, with 3% | 1.192 (seed 1). It has the same waste, at half the size. |
| Hold the early tokens while the link states differ from the epoch (chosen) | 1.175-1.188 (seeds 1-5) |

Each machine has the flooded link states, so it needs no message to know that an epoch is due. A wrong
guess only delays the early tokens until the first guidance. An epoch for a new placement is not
predicted, and still voids them.

## The rest of a slow link's load was link states

With 18 tokens a machine at 1.56 Mbit/s, a link at 10% still had load ratios of 3.0 and 1.9 in the two steps
after the fault (simulator). The guess was a link reset, but the log showed none. The link carried no sums
and 63 KB of other bytes, equal in both directions, which points to a flood. Each epoch changes
`under_replicated_count` twice on every machine, and 512 link states are 36 KB.

Delaying the count would let `status` show zero just after a crash, so it is published as before. A change
of the count alone now waits at slow links outside the spanning tree. The two steps have 1.7 and 1.2; what
remains is mostly the epoch's announcement and the probes. On real processes at 25 Mbit/s, the step after a
hot link fell to 1% had 1.05 (one run), where the fault table had 1.47 to 1.64.
