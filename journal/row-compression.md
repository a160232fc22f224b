# Lossless row compression

## Problem

Under skew, the links out of a hot expert's host decide the step, and 95% of their records are single
BF16 terms. The ideal switch carries the same rows, so no routing can get below a time ratio of about 1.
The exponent of a real activation has about 2.5 bits of entropy in its 8.

## Options

Sizes and times are from a prototype, on rows of 1,024 values in the cache of one Zen 5 core.

| Codec for a term | Bits a value | Encode + decode, ns |
|---|---|---|
| A 4-bit window of exponents, with escapes | 12.01 | 127 + 119 |
| A 3-bit window | 11.23 | 128 + 125 |
| A base exponent for each block of 16 to 128 (sizes computed, not built) | 11.21 to 11.82 | |
| Ranks in three levels of 2 bits | 10.74 | 165 + 130 |
| Ranks in four levels of 2 bits (kept) | 10.70 | 176 + 141 |
| Six levels that approximate a Huffman code | 10.68 | 219 + 195 |
| huff0 on the ranks, with a static table | 10.89 | 813 + 894 |
| rANS on the ranks | 10.82 | 3,028 + 4,328 |
| zstd level 1 on the row | 12.82 | 10,819 + 3,984 |
| LZ4 on the row | 16.07 | 740 + 49 |

The entropy is 10.50. A step has 3.2 million encodes and decodes, so every library would cost more CPU
time than it saves in transport. The fourth level gains little on Gaussian rows, but 0.12 to 0.15 bit on
heavy-tailed rows and on a real residual stream. Rows of three real models gave 10.7 to 11.3 bits.

## What each kind of row gains

From the planner of commit fbe2bc7 with the prototype's sizes: seconds of the busiest link at 50 Mbit/s.

| Encoded | `reference` | `balanced` |
|---|---|---|
| Nothing | 1.076 | 0.444 |
| Terms and backups | 0.732 | 0.388 |
| and FP8 tokens (kept) | 0.734 | 0.367 |
| and partial sums | 0.731 | 0.355 |

Partial sums keep their format. The candidate was 9 to 10% smaller and took 3% off `balanced`, but a merge
took up to twice as long without AVX-512 VBMI2, and `balanced` is limited by the CPUs.

With the product's code, the first `reference` step takes 0.737 s in the simulator, a time ratio of 0.67.
That simulation charged no CPU time. [The limits of the data plane](data-plane-limits.md) has the real processes.

## From the prototype to the product

- The prototype marked a plain row with a byte. The size alone says it, so no row grows, and
  `--compression off` needs no second record type.
- The prototype needed 64 readable bytes after its input, which a view into a frame does not promise.
  Putting the mantissas last makes every overrun of a vector end inside the segment.
- Rows of any size are segments of up to 1,024 values with their own center.
- A dispatch record found its row by subtracting a fixed size. The route's size now shares 32 bits with the
  token index, so the header did not grow.
- A term that is added where it is computed is never encoded. That is 30% of the terms of `reference`.

The product's kernels take [271 + 197 ns](figures-0.2.0.md#row-compression), measured on a busy host. They are
2.9% of the nodes' profile in `reference`.
