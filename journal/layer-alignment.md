# Bringing separate jobs to the same layer

## Where the time of a layer went

Real processes: three vLLM engines with two replicas of Granite 3.1 1B-A400M and one thread each, on a host with a load of 65 to 130. Timers around the Python functions gave these milliseconds a layer and engine.
The wall times include waits for a CPU.

| | Plain, 1 request | Plug-in | Plain, 8 requests | Plug-in |
|---|---|---|---|---|
| Attention, router and sampling, CPU | 2.3 | 2.5 | 2.3 | 3.0 |
| vLLM's expert kernel, CPU | 2.5 | 2.3 | 5.3 | 8.0 |
| Hulmesh's Python around that kernel, CPU | | 1.0 | | 1.2 |
| The client's call, CPU | | 0.5 | | 0.6 |
| Waiting | 0.1 | 10 | 0.2 | 9.6 |
| Calls of the kernel | 1 | 2.6 | 1 | 2.2 |

The limit is the plain engine's CPU time or less: the kernel is bound by reading weights, 0.3 ms an expert, and engines at one layer would share each read.

I had expected the Python to be the largest part. Its largest piece, eight PyTorch calls that built the kernel's indexes on cold caches, fell from 0.59 to 0.27 ms a layer with three.
But the engines were at different layers, and stayed there, because each worker waited for one call of every source. So each read the weights by itself, and each reply waited for two unrelated layers.
A barrier in shared memory, as an oracle, showed what was possible:

| Barrier | Tokens a second, 1 request | 8 requests | Kernel's CPU ms, 8 requests |
|---|---|---|---|
| None | 9.0 | 25 | 8.2 |
| At layer 0 | 8.9 | 52 | 5.1 |
| At each layer | 17.3 | 67 | 5.0 |

## Options

| Option | Verdict |
|---|---|
| A process group or a job of all engines | It brings back dummy batches and common failures. |
| The worker holds a request until its own engine reaches that layer | No timer, but a batch with a held layer and a lagging one deadlocks, and a prefill would set every engine's pace. |
| An engine delays its own submission | It sees other engines' layers but not their identities, so it cannot tell whom it still awaits. |
| **A batch has one layer, the rear job first; a job that is ahead waits for at most the cost that a shared call saves** | Chosen. It reuses the measured cost of [a call](expert-batching.md), and one job alone is not affected. |

The rear layer is the one from which the others are nearest on the cycle, so all hosts agree without a message. A request is passed over at most twice, and neither high-priority jobs nor those whose rows need several turns take part ([NW300](bugs/NW300-turn-limit-disables-the-layer-order.md)).

## Each part's gain

`experiments/sleeping_engines.py 3 2 1 8 32` has real clients and nodes, and sleeps for the times above. Milliseconds a pass, one run each at a load of 130 to 240; in brackets, the experts that a layer reads.

| | 1 token | 8 tokens | 32 tokens |
|---|---|---|---|
| Before | 231-255 | 520-554 (46) | 700-765 (64) |
| One layer a batch, rear first | 210 | 448 (40) | 471 (43) |
| And the rear job does not wait | 209-219 | 399-437 (35-39) | 422-492 (36-45) |
| And a job that is ahead waits, with the usual quiet period | 222 | 387 (32) | 378 (31) |
| **And for the whole saving** (four runs of the final code) | 224-261 | 333-426 (23) | 360-556 (24-29) |
| Twice that wait, or six skips | 218-220 | 319-322 (22) | 340-388 (24) |

Eight engines with one replica went from 318 to 248 ms at one token, and from 560 to 346 ms at eight. The longest pass is the first, in which the engines meet: up to 872 ms there, against 602.

## Real engines on an idle host

Three engines with two replicas, their HTTP servers and the cluster on four cores of an AMD EPYC without BF16 instructions; `tools/measure_serving.py --prompt-tokens 4 --requests 1`. Tokens a second in three alternating runs:

| Requests an engine | Plain | Without the layer order | With it |
|---|---|---|---|
| 1 | 30.1, 32.0, 30.9 | 11.8, 10.7, 9.8 | 9.9, 13.8, 10.7 |
| 8 | 57.0, 59.0, 56.8 | 21.9, 21.5, 20.9 | 26.0, 22.6, 23.1 |
| 32 | 64.7, 64.0, 62.8 | Over the limit of 45 s, three times | 40.7, 37.8, 37.7 |

The gain is 11% at eight requests, not the 50% of the sleeping engines, and p99 between tokens did not fall (1,187-1,311 ms before, 1,242-1,291 after).
On this CPU, plain vLLM gains little from larger batches, so rows and not weights seem to bound the kernel, and a shared call saves little. The oracle ran on a CPU with BF16 instructions, where the final code has not been timed with vLLM.

**What stands in the way.** The plug-in reaches 35-60% of plain vLLM. With one request, a layer takes 10 ms against 3.7, of which about 1.2 are Hulmesh's CPU time. An engine runs either its attention or others' experts, so each layer
probably waits for the slowest of three such queues. Rows of one token share too few experts to be worth a wait, so the policy does not align those engines; the oracle's barrier at each layer doubled their speed.
The next step is to repeat the first table on an idle host, and then to let an engine serve waiting rows before its own attention.

## `parallelize`

`tools/compare_generate.py --layers 4 --sequences 1 --rounds 2` on eight cores of the same host, **without the layer order**, in two runs. The other runs, and those with 32 sequences, exceeded the time limit.

| | Milliseconds a pass | Overhead, as a share of that of Transformers | Of that of the fastest gloo variant |
|---|---|---|---|
| Plain | 17.8, 21.6 | | |
| Transformers' expert parallelism on gloo | 85.2, 81.5 | | |
| The fastest all-to-all on gloo | 39.8, 38.3 | | |
| `parallelize` | 39.7, 41.8 | 0.33, 0.34 | 1.00, 1.21 |
| `lockstep=True` | 38.4, 40.6 | 0.31, 0.32 | 0.94, 1.14 |
| `durable=False` | 28.2, 29.8 | 0.15, 0.14 | 0.47, 0.49 |

The commit at the end of each pass, and the copies, were half of the overhead. On the busy host, a layer of `durable=False` took 0.5 ms of CPU time in the caller, and 2.5 ms in 4.6 calls of the experts, of which 2.1 ms were in their function.
No other form of the matrix product was faster for 1 to 8 rows: `mv`, or swapped operands.
