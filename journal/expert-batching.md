# Waiting for a batch of expert rows

## Problem

A worker called its experts with whatever had arrived. A real expert reads all its weights whatever the
number of rows, so 256 experts that are called 1,851 to 9,866 times in a step read them 7 to 39 times. An
identity expert has no such cost, and any wait only delays it. The library cannot know which kind it has.

## Options

| Option | Judgement |
|---|---|
| Wait for the step's last row | Not possible. Nobody knows which row is the last without a barrier, and a source sends its next tokens only when earlier ones have returned. |
| A fixed wait, or a parameter | Not built. The right value ranges from 0 to 100 ms with the model and the batch. |
| **Measure the cost, and wait at most for what a second call would repeat** | Chosen |

The client fits `seconds = a * experts + b * rows` to its recent batches. It expects as many rows as the
rank had in the previous step. It waits for the part of `a` that the waiting and the expected rows would pay
twice, and stops when nothing has arrived for a quarter of that time. A wrong expectation therefore costs a
quarter of one call's fixed cost. Single tokens rarely share an expert, so they do not wait.

## Gain

Real processes, `tools/compare_gloo.py --hidden 2048 --intermediate 512 --methods pipelined --layers 4`,
SwiGLU experts, 8 ranks on 8 cores. The two versions ran side by side, once, on a host with a load average
of about 150, so only the counts and the CPU times mean anything. They also differ in two copies of
[shared memory](shared-memory.md), which are worth at most 80 ms of the ranks' time at 512 tokens.

| Tokens a rank | Batches a layer, before | after | CPU of the ranks, ms a layer, before | after |
|---|---|---|---|---|
| 32 | 28 | 9 | 558 | 334 |
| 512 | 67 | 30 | 2,465 | 1,712 |

Eight batches are the minimum. At 512 tokens, a source's window of 1 MiB of results forces at least 16.

## Waking fewer threads

A thread that found rows for several ranks woke another one, even for an expert that takes 5 us. It now does
so only if the same fit predicts 200 us of work. A watchdog starts the rows that wait behind a call which was
predicted to be fast and is not. For `small_decode` on 4x4x4, the client's CPU time for 174 steps fell from
4.2 and 4.4 s to 3.5 and 3.5 s (side by side).

## Batches end at the node

With identity experts the rule above never waits, and a pipelined layer of 32 tokens a rank called each worker ten times. Each call costs two
wake-ups and about 100 us of Python on cold caches. Worse, the ranks drift apart, so each source's replies travel in frames of their own.

| Option | Verdict |
|---|---|
| Each source tells each host how many rows it sends | Added later, for hosts without replicas (below). With replicas, a source knows that only after it has routed its last token. |
| Wait until 85% of the previous step's rows are there | Tried on top of the next row: 25 and 18 batches against 20. The count is noisy, and a layer waits for the host that guesses worst. |
| **Wait for each source that had eight slots in both of the last two cycles** | Chosen. Such a source hardly ever sends nothing, and sparse traffic never waits. It also brings the ranks of separate jobs into step. |
| Also collect for a millisecond while a quarter of the rows is still expected | Tried at 512 tokens: 325 batches in place of 535, and no gain (57 and 63 ms against 51 and 61). Larger batches lose in the cache what they save in calls. |

The node decides, since rows that wait there wake nobody. It ends a batch with a message, and the client groups the rows straight from the ring.

Real processes on 8 cores of a busy host, `tools/compare_gloo.py --hidden 2048 --tokens 32 --methods pipelined`, without compression. Identical runs differed by up to 25%.

| | Layer, ms | CPU of the ranks, ms | Of the cluster | Batches |
|---|---|---|---|---|
| Before | 13.1, 10.8 | 24.5, 19.0 | 53, 41 | 84, 78 |
| Only the node's wait, as a prototype | 10.1, 9.6 | 15.6, 11.9 | 42, 36 | 20, 18 |
| With deferred wake-ups and one copy less | 9.0, 12.2, 8.8 | 13.0, 17.6, 13.9 | 38, 49, 36 | 18, 19, 20 |

I had expected the nodes' time to fall with the calls. Their rounds halved, from 400 to 190 a layer, but they still wrote 560 frames, of which half were not rows.

**The window.** A source's window of 1 MiB holds 73 tokens at hidden size 7168, so each expert read its weights at least seven times for 512 tokens. With workers, the
sources now share 128 MiB if that is more. SwiGLU experts (`--hidden 2048 --intermediate 512 --tokens 512`) then ran in 8 batches a layer, the minimum; it had been 30.

**The quiet period.** Half of all estimates are too high by chance, so some host always waited for rows that never came. One run each of SwiGLU, ms a layer and batches:

| The wait ends after this share of it without a row | 32 tokens | 512 tokens |
|---|---|---|
| 1/4 | 84, 14 | 269, 8 |
| 1/16 | 64, 10 | 299, 15 |

It is now 1/16 if the expected rows are fewer than a third of those that wait, and 1/4 otherwise.

**Merging.** Batches that wait for a busy worker are grouped a second time. That is now done only if the measured cost of a call exceeds that of the copy. For identity
experts at hidden size 7168 and 512 tokens, the ranks' CPU time fell from 550 and 539 ms to 501 and 521.

## Announced counts

A host still could not tell a source's first row from its last. Rows that came just after a batch had ended made a second call, of 2 to 6 ms with real experts.
A source knows its count for every expert that has one replica, so on clusters of up to 64 machines its routes now announce each host's slots.
A waiting thread also wakes when rows arrive; it used to sleep through the whole quiet period.

| Real processes, 8 ranks on 8 cores | Before | After |
|---|---|---|
| Identity experts, hidden size 2048, 32 tokens: batches a layer | 28 to 30 | 10 to 14 |
| The same: ms a layer, two runs | 6.1, 6.6 | 7.3, 5.4 |
| `generate()` with 32 sequences: speed relative to gloo, one run | 0.94 | 1.06 |

The batch count fell, but the times are within the noise of the host.

**Not kept:** waiting for the whole budget while a usual source is missing. SwiGLU at 32 tokens ran at 1.13 and 0.85 times gloo's speed with it, and at 1.01 and 1.14 without.

## The node no longer waits

The node's wait knew nothing of the experts' cost, and each shard knew only its own rows. With cheap experts it kept the worker idle until the dispatch had ended.
After an idle period it could last its full 10 ms. Costly experts were still called 1.3 times a layer with four shards.

Now a shard ends its batch with each round. Sources announce the slots of their whole batch, the requests pass those counts on, and only the client waits, by its measured cost.
That removes `ExpertBatcher` and its delay; the client's estimate has taken over its history of the sources.

Real processes, `tools/compare_gloo.py --methods pipelined`, 8 ranks on 8 cores of a busy host. Layer in ms, and in parentheses the batches of a layer:

| Experts | The node waits | It does not |
|---|---|---|
| Identity, hidden size 2048, 32 tokens, two runs | 5.3, 4.3 (21) | 3.4, 3.9 (138) |
| The same with 512 tokens | 43, 43 (600-810) | 34, 36 (730-860) |
| SwiGLU of 2048 x 512, 32 tokens; the ranks' CPU time | 67 (14); 341 | 60 (12); 263 |
| SwiGLU of 7168 x 128, 32 tokens, four data threads; the ranks' CPU time | 87 (16); 342 | 62 (11); 235 |

The wrong guess had been that a call from Python costs more than waiting does. Seven times as many calls took less CPU time, probably because their rows stay in the cache.
