# Sums in one pass

## Problem

On fast links the CPUs limit a step. At hidden size 7168, [sums](exact-sums.md) took a fifth of the nodes' time, and the built-in expert as much.
A merge passed over a float32 row of 28 KB once for each input and twice more, and [packed](sum-kernels.md) each block with up to 27 KB of tables. Neither fits
beside the other in a first-level cache of 32 KB. With AVX2, a block also needed twelve permutations across lanes.

## Options

Only the last was built. The other figures are counts of vector instructions, or from the earlier prototype.

| Option | Verdict |
|---|---|
| Plain float32 or 24-bit sums on fast links | They add 20 to 35% to the link bytes, and a byte costs about 0.5 ns in sockets and copies. That is what packing cost |
| Byte shuffles in place of the word permutations | Packing takes 6 instructions for 11, but only with AVX-512 VBMI. The tables stay |
| Byte planes, and `pext` for the remaining bits | Microcoded before Zen 3, and absent on ARM |
| A minimum width of 16 bits | The cheapest, but sums of two terms grow by about 4% on links that limit a step |
| The processor's inexact flag in place of the check of each addition | One instruction for seven. An emulator that ignores the flag would give wrong answers silently |
| **A block in each vector lane, with integer additions** | Kept |

With a block in each lane, ranges, headers and shifts are vertical operations. A width is a sum of 16, 8, 4, 2 and 1, so five rounds of halving
split the integers into fields, and a field is stored for the lanes that have it with one permutation. The earlier journal entry dismissed this format because AVX2
has no compress instruction. That was wrong: a table of 2 KB gives the permutation, and all rows of a field share it.

The inputs' exponents bound the sum before any addition, so integers in a common unit need no check. An element must now be 2^-21 of its block's largest
to be an exception, where before its own terms had to be 2^16 apart.

The built-in expert now rounds, weights and rounds again in registers. Veltkamp's splitting rounds in three float instructions instead of five integer ones. It equals
rounding to nearest even for every positive float32 from 2^-121 to 2^95, checked exhaustively; other scales take the two passes, which the checker always uses.

## Gain

Microseconds of `numeric_benchmark` at hidden size 7168. The quiet host has 32 EPYC vCPUs with AVX2, and its figures are medians of three alternating runs. The Zen 4 host was
overloaded, and its figures are the best of 15 short runs.

| | Quiet, AVX2 | Zen 4, AVX2 | Zen 4, AVX-512 |
|---|---|---|---|
| Merge two terms | | 10.2 to 6.5 | 6.9 to 4.2 |
| Merge a term and a sum of 3 | 10.1 to 6.0 | 14.2 to 8.2 | 9.6 to 5.0 |
| Merge two sums of 4 | | 17.2 to 9.8 | 12.7 to 5.7 |
| Round a term and two sums | 9.0 to 7.2 | 14.6 to 10.3 | 10.5 to 6.0 |
| Built-in expert and term | 3.9 afterwards | 6.5 to 4.8 | 4.6 to 3.4 |

Hidden size 1024 gains 1.2 to 2 times. A row of 128 pays for a whole tile, and takes up to 0.14 us longer. Sums grew by 0.03 bit an element, the tile's exponent.

Real processes on the quiet host, with 2x2x2, 2,048 tokens, unlimited links and four data threads; three alternating runs of 5 steps:

| | Node CPU time a token, us | Median step, ms |
|---|---|---|
| Before | 287-289 | 184-216 |
| These kernels | 258-269 | 183-217 |
| Also [plain rows on links](row-compression.md#fast-links) | 246-250 | 178-207 |

The step did not follow the CPU time: its 320 MB of copies need 120 to 180 ms of that host's [disk](baselines.md). The CPU time includes polling and the first step's page faults,
with all 32 vCPUs busy.

## Roofline

With AVX2, merging a term and a sum needs about 30 vector instructions for 8 values, and the expert with its term 29. At four instructions a cycle, each is 0.9 cycles a value.
They take 0.84 and 0.55 ns, or 2.5 and 1.6 cycles if the clock is 3 GHz; the virtual machine has no cycle counter. The merge's profile is flat: loads, stores and
the scalar work for a tile's offsets double its instructions. A token has 8 terms, about 3 merges and one rounding, so its arithmetic is now about 55 us, over a floor of 25.

## What failed, and what was left

- The first version was slower than the old one with AVX2. Highway 1.0.3's `Compress` copies its table to the stack in each call, and reading two bytes of a one-byte mask stalled.
- Rows that were not in the cache gained little at first. The change that added prefetching took two sums of 4 from 10.1 to 5.7 us on the overloaded host.
- `-O3`, and loading constants from memory, changed nothing beyond the noise.
- The hash is still a pass of its own. XXH3 reads the encoded sum from the cache, and fusing it would take a copy of its internals.
- Compressed terms are still decoded into a buffer first, since fast links now carry plain ones.
