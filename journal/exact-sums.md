# Exact sums: encoding and kernels

[Sums in one pass](sum-tiles.md) have replaced the arithmetic and the bit order below. The sizes still hold.

## Problem

A reference step has 1.2 million expert calls, about 1 million merges and 150,000 final roundings. At 50 Mbit/s
the step lasts about a second, so the host has 32 core-seconds, half of which go to sockets. More than half of the
tree edges carry a partial sum, so its size sets the load of most links. The sums must be exact for any input.

## Size

Bits an element for 2, 4 and 8 terms, from `experiments/sum_encodings.py`. These are computed widths; the real
encoder gives 16.34, 18.20 and 19.8 for the chosen format.

| Encoding | Built-in expert | Gaussian | Student-t, 3 degrees |
|---|---|---|---|
| float32, plus exceptions (0.001% to 0.03% of elements) | 32 | 32 | 32 |
| One width for the row | 22.6, 24.4, 26.1 | 22.8, 24.5, 26.2 | 24.7, 26.3, 28.0 |
| Blocks of 32, 1-byte header | 17.3, 19.1, 20.8 | 17.4, 19.2, 20.9 | 18.3, 20.1, 21.7 |
| Blocks of 16, 2-byte header | 16.9, 18.7, 20.3 | 17.0, 18.7, 20.4 | 17.7, 19.5, 21.1 |
| **Blocks of 16, 1-byte header** | 16.4, 18.2, 19.8 | 16.5, 18.2, 19.9 | 17.2, 19.0, 20.6 |
| Blocks of 8, 1-byte header | 15.6, 17.4, 19.1 | 15.7, 17.5, 19.2 | 16.3, 18.1, 19.7 |
| Significant bits alone, without exponent or length | 9.8, 11.5, 13.1 | 9.9, 11.6, 13.2 | 10.0, 11.9, 13.5 |

- A header fits in one byte because it stores the block's exponent as a 3-bit offset from the row's. That gains 0.5 bit.
- Blocks of 8 gain another 0.7 bit, 4% of a sum. Not built: a block of 16 is one AVX-512 vector with one table
  lookup, and the links that limit a skewed step leave hot hosts and carry single terms. It is the next thing to try for
  volume-limited steps, where it would save roughly 1.5% of all bytes.
- Single terms stay plain BF16. Their exponents would compress, but a switch could do the same, so the gain would say
  nothing about routing.
- The built-in expert is within 0.12 bit of true Gaussian outputs. A sum of four random bytes would have been cheaper
  noise, but it has no values near zero, and those decide a block's width. The expert therefore adds four 30-bit values.

## Arithmetic

Options considered: align each input block to a common integer unit, which needs a range reduction before and after the
addition; add in float64, which doubles the vector work; or add in float32 and verify. The last was built. `s = a + b` is
exact if and only if `s - a == b` and `s - b == a`. A lane that fails becomes NaN, which persists through later additions
at no cost, and NaN, infinity and overflow take the same path. Only those elements are added again as 320-bit integers.
There is no separate format for hostile blocks. The slow path is about 1% of the time of a merge of two sums of 4.

## Speed

Nanoseconds at hidden size 1024, best to worst of five alternating runs of `numeric_benchmark` on a loaded host.

| Version | Two terms | Term and sum of 3 | Two sums of 4 | Round 3 inputs |
|---|---|---|---|---|
| First SIMD version (commit 0ae3f7c) | 701-1,113 | 841-1,345 | 1,017-1,653 | 683-1,121 |
| Permutation indexes, shifts and masks from a table per width | 623-1,100 | 772-1,350 | 917-1,691 | 606-1,209 |
| Also one shuffle tree for the ranges of 16 blocks, and the lowest set bit by a float subtraction | 517-865 | 638-1,121 | 824-1,330 | 613-1,107 |

The built-in expert with its term takes 300-450 ns. Replacing its variable shifts by constant ones gained 4%.

At the best figures a step needs about 1.1 core-seconds for all of this, and 1.9 at the worst: 3% to 6% of the host. The
profile of a merge is flat, split evenly between unpacking and packing, so the work stopped here.

Targets with 4 lanes or fewer (SSE4, NEON) pack bits with scalar code, because 4 integers of odd width do not end on a
byte boundary. They are tested on x86 but not tuned.
