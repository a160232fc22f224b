# The instructions of a merge

[Sums in one pass](sum-tiles.md) have replaced these kernels.

## Problem

Merging [partial sums](exact-sums.md) took 2 of the 29 CPU seconds of a `reference` step, and 3 of 22 at hidden size 7168 on 4x4x8. Packing a
block of 16 values took 65 instructions, 40 of them scalar, and unpacking one took 55.

## Options

Two builds of `numeric_benchmark` shared one busy Zen 5 core, twice. CPU nanoseconds at hidden size 1024:

| | Two terms | A term and a sum of 3 | The same with AVX2 |
|---|---|---|---|
| Scalar headers | 1,173; 1,128 | 1,551; 1,421 | 2,423; 2,390 |
| Headers computed with vectors, and decoded by a table (kept) | 1,049; 977 | 1,364; 1,206 | 2,195; 2,276 |

The bytes are the same. The guess was a factor of two, as in the instruction count. What remains is the latency of four dependent
permutations and their eleven table loads.

A format with one block in each vector lane would need no tables. It was not built: it needs an instruction that AVX2 lacks, and its estimated gain is 2% of a step.
