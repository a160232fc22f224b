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

## Fast links

Real processes on 32 quiet EPYC vCPUs with AVX2, at hidden size 7168; three runs, in each of which the two variants alternate. Stored rows are compressed in both.

| Case | Compressed: ms; CPU us a token | Plain |
|---|---|---|
| 2x2x2, 2,048 tokens, unlimited | 183-217; 258-269 | 178-207; 246-250 |
| The same with client experts | 334-349; 362-368 | 314-359; 339-366 |
| A pass of 58 layers, 4x4x1, 4 tokens | 158-163; 597-620 | 149-151; 556-562 |
| 8x1x1, 1,024 tokens, 10 Gbit/s | 107-121; 294-301 | 100-125; 283-293 |
| 4x4x4, 128 tokens, unlimited | 143-152; 555-574 | 149-155; 544-560 |
| 8x8x8, 32 tokens, unlimited | 529-579; 976-1,029 | 553-601; 984-1,057 |

I expected plain rows to save the codec's whole share, a tenth of the CPU time. They save half of it, because the sockets carry 11% more bytes. With more hops that cancels the gain, and on 512
machines compression wins. The boundary of 256 machines lies between the last two rows, and was not measured.

On 2x2x2, compression removes 12 kB of a token's link bytes for 12 to 17 us: near 10 Gbit/s for each thread. So rows stay plain where a machine's links together are faster than that.
The ring above keeps compression, which costs it nothing measurable. Tokens and terms have about the same ratio, so one rule serves both.

A decision from the queues' depth at run time was not built. Record sizes feed the link prices and the bounds, which a rule from the settings keeps the same on all machines and in the planner.
