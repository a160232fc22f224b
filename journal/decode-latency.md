# Decode latency

## Problem

A pipelined pass of 58 layers took 55 ms with one token on each of 8 machines (`short/decode_8`), and 156 ms with 4 tokens on each of 16 (`short/decode_16`).
The targets are 20 and 68 ms. All figures are from real processes with hidden size 7168, unlimited links and a worker. "Quiet" is 32 idle EPYC vCPUs.

## The floor

| A layer, ms | `decode_8` | `decode_16` |
|---|---|---|
| `experiments/hop_floor.cc` with records of 11,000 bytes: polling, no arithmetic, no client (busy host, p50) | 0.19 | 0.70 |
| MPI over TCP, which has one hop and stores nothing (quiet) | 0.29 | 1.12 |
| The product (quiet) | 0.83 | 2.6 |
| The target, less 5 ms a pass for the last sync and commit | 0.26 | 1.09 |

So `decode_8` would have 70 us beyond the bare sockets for the client, the experts, three merges and the backup.

## One layer of `decode_8`

Each thread wrote timestamps into shared memory. Medians on the quiet host, in us:

| Part | Time | In a layer's chain |
|---|---|---|
| `Submit` for 8 ranks | 24 | Once |
| The node opens the source, routes its token and sends it | 35 | Once |
| A read with its checksum; decoding and requesting an expert; a write | 7; 6; 6 | Three times |
| The worker reads a batch; computes it; writes its terms | 4; 10; 6 | Once |
| A read; a merge; a write | 7; 9; 6 | Three times |
| Rounding; storing and sending the backup; polling all parts of the node | 13; 27; 8 | Once |
| The holder stores that backup, and polls all parts | 25 | Beside it |

The chain adds up to 280 us. The rest is queueing: each node has about 350 us of work a layer, and a token waits for the others at each of its six hops.
The node's three other CPUs were idle. In `decode_16` a node has 1.5 ms of work, of which copies take 370 us, sums 250, the codec 150 and page faults 90. Planning a token takes under 10 us.

## Each change by itself

Pass p50 in ms on the quiet host, two runs each. The rows after the fifth are without splices.

| Change | `decode_8` | `decode_16` | Kept |
|---|---|---|---|
| None | 53, 57 | 148, 164 | |
| Tokens are written before the node polls its other parts, results reach the client before they are stored, and the caller polls | 54, 53 | 148, 161 | Only that a polling client gets its results before the seal |
| The same with a caller that sleeps | 56, 53 | | |
| No non-temporal stores | 57, 50 | 159, 162 | No |
| No splices | 52, 50 | 156, 150 | No |
| No compression | 51, 51 | 147, 149 | No |
| Results and backups are stored only once the node has no open token | 52, 49 | 148, 147 | No |
| Shortest paths; smallest trees | 48, 52; 51, 54 | Not run; 160, 171 | No |
| 20 `pause` instructions before each yield | 49, 49 | 158, 154 | No |
| 15 I/O threads in the client instead of 8, without home CPUs | | 171, 152 | |
| The node and its worker's thread on one CPU | 51, 49 | 136, 133 | |
| **The two on adjacent CPUs** | 43, 46 | 130, 127 | Yes |
| Tokens on one polling plane; on two | 50, 48; 46, 44 | Not run; 145, 137 | |
| **On four polling planes** | 42, 42 | | Yes |

| 2x2x2 with more tokens | 4 | 16 | 32 |
|---|---|---|---|
| Before: inline up to 18 tokens, else on sleeping planes | 112, 115 | 470, 467 | 486, 480 |
| **On polling planes** | 82, 82 | 219, 231 (also with the next row) | 454, 448 |
| and no delay in `ExpertBatcher` | | | 415, 428 |

**The wrong guess** was that wake-ups and the order of work within a round were the limit. Reordering took about 100 us off the chain of a traced layer, and nothing measurable off the pass.
What counts is the work of the busiest thread, and whether a row stays in one cache: a term that the worker writes takes 2 us if the node ran on the same CPU, and 7 to 10 otherwise.

## The design

1. A node's threads share one polling deadline, so the planes are awake for as long as the node's thread is.
2. While they poll, every batch goes to the planes. That also leaves the log, reports and commits to a thread that no token passes, except as a worker's reply.
3. If the threads of all nodes and their clients fill the host, each gets a home CPU in its node's block. A client has an I/O thread for each rank that has data threads.
4. All of a node's threads stop polling in a large step, and while the worker computes. They resume 50 ms later; it was 1 s after a batching delay, which slowed the small passes after a large one.

## Beside other programs

The first version was 3 to 6 times as slow as before on a host with a load average of 45. With a poller on every CPU, one busy program always stalls some thread,
and so each layer, yet no thread loses the third of its time that suspends its polling.

| Rule for returning to one polling thread without a home CPU | Result on that host |
|---|---|
| Each node counts the stalls of its threads | 100 ms a pass against 62. The likely cause: a node without stalls kept sending its tokens to the others' sleeping planes |
| **The nodes of a host count together**, in a page that they share since their fork | Within the noise of the old version |

A stall counts only if input has waited for it, so a caller that computes between passes causes none. A node that is started alone has its own count.

## Python

In a loop with warm caches, the checks of a call took 15 us, of which 4 searched three CPU tensors for a GPU. Ordinary tensors now skip that search.
An expert's output was passed to a function that pybind11 created for each call; it is now returned.
