# The simulator's time against real processes

## Problem

`simulate` had agreed with real processes at one rate only. The other comparisons had run on an overloaded host, where 64 nodes waited for CPUs, which the simulator does
not model ([simulator-findings.md](simulator-findings.md#a-true-wire)). So the first change was to the experiment: `experiments/wire_model.py` on a torus with a core for each node.

## What was wrong

3x2x1, `reference` with 48 experts and 2,000 tokens a machine, on 8 cores of its own. The figures are the error of the simulator's median step against the median of three runs of `bench`.

| Model | 100 Mbit/s | 400 | 800 | 1,600 |
|---|---|---|---|---|
| Ideal machines, the default | -3% | -8% | -18% | -55% |
| A record takes the nodes' CPU time over their records, 6.2 us | +3% | +21% | Not run | +27% |
| The same, and a wire keeps sending while its node works | -2% | -6% | Not run | +30% |
| **The same, and the record time is fitted to one run on unlimited links, 4.1 us** | Not run | -7% | -11% | -10% |

- A simulated interface queued 10 us, so it idled while its node filled the five other ports. A real one has milliseconds in the kernel. It now queues two rounds of
  the node, and the node reads its input between two frames of a port. With ideal machines nothing changes.
- A process's CPU time is the wrong measure for `--record-time`. It includes the disk's thread and polling, neither of which holds up a record.

One number for all records is crude: a source pays more than a relay. It is enough here because the fit and the prediction use the same workload.

## Result

3x3x3 with 54 experts and 500 tokens on a quiet host of 32 cores, commit `8574931`. The fit gave `--record-time 3.79us --commit-latency 2479us`.

| Rate | `bench`, three runs, s | `simulate` | With the fit |
|---|---|---|---|
| 50 Mbit/s | 0.527, 0.522, 0.529 | 0% | +1% |
| 200 Mbit/s | 0.135, 0.135, 0.136 | -1% | 0% |
| 800 Mbit/s | 0.068, 0.062, 0.063 | -12% | +10% |

Nodes that share CPUs are still not modeled, nor the time of planning.
