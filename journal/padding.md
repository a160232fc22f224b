# Padding

## Problem

Engines pad their batches with tokens whose expert ids are all -1. On 4x4x1 with 4 recorded tokens a machine in 128 rows of 7,168 values, a pass of 48 layers took 0.28 s, against 0.11 s without the padding.
All figures are from real processes on 32 idle EPYC vCPUs, at 10 Gbit/s, with every token verified.

Padding already had no row on a link, on a disk or in a digest. From the code, it cost this in each layer:

| Cost | For 16 ranks |
|---|---|
| The caller's thread wrote the zeros of all outputs before it submitted | 28 MB |
| Its rows crossed the client's ring, and the node copied them | 15 MB, twice |
| The batch counted as 128 tokens in the client's window, for the delay of its commit, and for the choice of its shards | A window of 24 calls, and no delayed commits |
| `submit` in Python copied its rows | 15 or 28 MB |

The benchmark's client adds nothing of its own to the timed part: it prepares and checks outside it. But it has all 16 ranks, so one process writes all the zeros.

## Options

| Step | Padded pass p50, ms | Unpadded, in the same run | Ratio |
|---|---|---|---|
| Before, in earlier runs | 280-290 | 110 | 2.6 |
| No row for padding in `TokenRows`, and it counts in none of those three. Each rank's I/O thread writes its zeros after its upload | 140 | 107 | 1.31 |
| **The caller writes the zeros in chunks of 128 KiB after it has submitted, and polling threads without input take chunks too** | 121 | 110 | 1.10 |

The last row is one run of 8 passes with the spans of [the decode study](decode-handoffs.md). Switches that were drawn anew for each of 46 passes gave these changes of the pass, with a standard error of 1%:

| Variant | Change |
|---|---|
| The caller alone writes the zeros | +46% |
| `memset` instead of non-temporal stores | +1% |
| A part that is zero already is only read | 0%. It was on in the last row above, and was not kept |

**The wrong guess** was that an I/O thread is idle between its upload and its first request. The busiest rank's thread is on the layer's critical path, and 1.8 MB of zeros delayed it and the data thread on its CPU.

Fresh pages of zeros would cost no write, but only for outputs that the library allocates, and the caller would pay a page fault for each page that it reads. That was not built.

From Python (`experiments/python_calls.py`), with built-in experts and the second row's version, `submit` and `get_outputs` took 535 us against 477 without padding for one rank, and 2,653 against 1,885 for 16.

## What remains

- The outputs must have the zeros, which is most of the remaining 10%.
- The expert ids and weights of padding still reach the node. They were at first [not admitted](bugs/JB843-padded-batches-kill-their-node.md).
- A discarded dispatch copies its unsent rows with the padding between them.
- `token_count` in results and statuses still includes padding, and the stored format is unchanged.
