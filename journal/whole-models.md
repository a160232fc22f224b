# Whole Transformers models

## The problem

With glue code, every process held all weights, and `generate()` failed when ranks produced different lengths, since one job needs
the same calls on all ranks.

## Ranks that finish at different times

| Option | Verdict |
|---|---|
| One job, in which a finished rank takes empty steps in the background | Not built. Idle ranks would spin through empty passes, or a rank that starts would wait for an open one. A slow prefill delays everyone. |
| One job with two calls, and equal numbers of passes | Built, as `lockstep=True`; training needs it anyway |
| A job for each process, with experts served in the background | The default. No rank waits for another, and replicas replace a dead worker within the step. |

A process that has finished must go on serving. Its exit waits in one empty step of a job of all ranks, which dead ranks do not hold up.

`tools/compare_generate.py --layers 4 --rounds 1`, real processes, hidden size 1024, 256 experts of width 128. Other programs kept all
32 cores busy, so wall times varied threefold between runs and only CPU times are given: milliseconds of a forward pass, for the 8
ranks plus the cluster, from one run.

| Sequences a rank | The faster gloo variant | Default | Lockstep |
|---|---|---|---|
| 1 | 391 + 11 | 296 + 173 | 283 + 120 |
| 32 | 813 + 33 | 1,643 + 490 | 649 + 261 |
| 512 | 3,099 + 47 | 4,472 + 1,483 | 4,173 + 1,517 |

I had expected requests to collect while a process computes its attention, so that independent jobs would batch by themselves. At 32
sequences the ranks need 2.5 times the CPU time of lockstep; the likely cause is that an expert runs once for each source, on about one
row. Neither mode needs less CPU time than gloo, and the difference is about the cluster's own: forwarding and two synced copies.

## Against gloo, after batching at the node

The ranks now [batch at the node](expert-batching.md), which also brings separate jobs into step, and the experts write their outputs in place. The baseline gained a variant, `gloo_group`.
`tools/compare_generate.py --layers 4 --rounds 2`, real processes on 8 cores; milliseconds of a forward pass:

| Sequences a rank | The faster gloo variant | Default | Lockstep | CPU time: gloo | Default: ranks + cluster |
|---|---|---|---|---|---|
| 1 | 74.5 | 71.6 | 67.4 | 348 | 286 + 152 |
| 32 | 134 | 140 | 138 | 722 | 523 + 239 |
| 512 | 529 | 563 | 789 | 3,208 | 2,529 + 1,240 |

The ranks now need less CPU time than gloo's, but the cluster's own time cancels that on the same cores. The model's computation and the slowest rank decide
most of a pass, and the wait for the commit at its end takes 6 to 12 ms. The target of 1.3 times gloo's speed for one sequence is missed. Why lockstep is slow
with 512 sequences is not established. Polling nodes took cores from real experts (0.62 times gloo's speed) until they stopped polling beside batches of 500 us or more.

## A thread for each core

The first run took 8,870 ms of the ranks' CPU time for one sequence, against 314 afterwards. `torch.set_num_threads(1)` reaches a new
thread only at its first parallel loop, and a BF16 matrix product is not one, so each expert thread started 32 spinning OpenMP threads.
A call of `torch.get_num_threads()` on that thread applies the setting. Any worker with `tensors=True` had this fault.

## Loading only a rank's experts

`from_pretrained` joins the experts of a layer into one tensor, and so reads all of them. Loading every other weight by hand would repeat
Transformers' renaming, tying and buffers. A subclass that deletes the experts' parameters in its constructor lets `from_pretrained` do
the rest, and single experts are read as slices of the safetensors files.

The default `model_id` hashes one row of each expert. The configuration or the routers would miss a checkpoint whose experts alone were
fine-tuned, and a hash of all weights would make every process read them all.
