# Hedging around unresponsive links

## Problem

A pause or a cut link stalled a decode step of 2.5 ms for 715 ms, although each expert had another replica. A pause below the detection time was waited out:
500 ms of each second halved the throughput. A shorter timeout would evict healthy machines, so the fast reaction must be one that costs little when it is wrong.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who notices? | The source, by a timer for each token | Not built. It does not know what to avoid: a tree has 19 links. And under overload all tokens are overdue |
| | Periodic fast heartbeats | Not built. They would wake each idle process 600 times a second |
| | **A machine that waits probes its silent links, and floods the result** | Chosen. An attempt that crosses such a link is overdue by then, so tokens need no timers |
| What is avoided? | Only the link | Not built. A paused host has six, and each would cost another timeout |
| | **The link, and the machine behind it** | Chosen. After a cut, two healthy machines are avoided until the epoch |
| How does the acknowledgement get around it? | An epoch that makes the suspect a leaf of the spanning tree | Not built. It would restart two-call steps, and write to etcd, on a suspicion of 20 ms |
| | **Another holder; reports and outcomes stay on the tree** | Chosen, and incomplete; see below |

The timeout must follow the load of the host, but not the fault: the largest recent round trip would be that of the last pause. So it takes the machine's own lateness,
the peak of the *second* slowest neighbor, and the smaller of the link's last two round trips, for a link that is simply long. A link is probed again when it recovers,
so that repeated pauses never supply both.

A report costs a flood, and the machines of an overloaded cluster would all send some. Each machine sees every report, so all charge them to the same budget without a further message.

## Gain

Simulator, `hedging_test.cc`: 4x4x4 at 50 Mbit/s, six ranks beside the faulty machine, each step acknowledged before the next. The longest time between two commits, in ms,
with built-in experts and with workers. A healthy step takes 9 ms, and 13 at most.

| Fault | Local repair alone | With hedging |
|---|---|---|
| A pause until the eviction | 735; 736 | 23; 27 |
| Three pauses of 500 ms | 506; 507 | 31; 34 |
| A cut link to the only replica | 712; 718 | 31; 28 |
| A link that is cut in one direction | 729; 731 | 39; 27 |

## Cost without faults

The same job for 10 s, with scheduling delays that stand for saturated CPUs. Control bytes per step; a step has about 70,000 bytes in all, or 90,000 in the last row.

| Largest scheduling delay | Step | No probes | First version | Final |
|---|---|---|---|---|
| 0.1 ms | 9 ms | 13,099 | 13,193 | 13,191 |
| 5 ms | 66 ms | 16,156 | 20,011 | 16,382 |
| 30 ms | 320 ms | 32,735 | 35,072 | 31,636 |

**What failed.** The first version probed after half a timeout of silence, and I expected false reports to be its cost. But a rank that waits 66 ms for each small step has
six silent links all that time, and their probes alone are about the 5% that it added. A link may now be silent for a recent step's time, up to 200 ms. That also keeps the probes out of long steps.

## What still waits for the epoch

- A rank of the job on the silent machine, an only replica there, and the root.
- A machine or link between a rank and the root in the spanning tree, since reports and outcomes have no second path. Early outputs continue, up to the client's window.
- A step that is held for its prices, whose waves use that tree.
- A backup row that was on its way through the suspect to a holder that is not behind it, and a holder's reply that returns through it.
- Two-call steps.
