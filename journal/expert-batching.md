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
