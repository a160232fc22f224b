# MXFP8, MXFP4 and NVFP4 rows

## Problem

Serving engines quantize tokens to 4 bits, or to FP8 with a scale for every 32 values. A router that takes only BF16 and one FP8 layout makes them send up to twice the bytes.

## Sources of the layouts

| Fact | Checked in |
|---|---|
| E2M1's eight magnitudes; the first value is the lower half of a byte | PyTorch's `Float4_e2m1fn_x2.h`, which cites the OCP MX specification 1.0; vLLM's `nvfp4_emulation_utils.py` |
| E8M0 is 2^(code - 127), and 255 is NaN | PyTorch's `Float8_e8m0fnu.h` |
| NVFP4 has an E4M3 scale for 16 values, and a float32 for the tensor | That file of vLLM; NVIDIA's cuTile tutorial on NVFP4 |

The specification itself was not opened, and no GPU kernel has read these rows.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How Python names the type | The pair's shapes: a one-byte scale covers 32, 16 or 8 bytes of values | A `dtype=` argument, which can disagree with the arrays, and which expert functions would need too |
| A shorter last block | Refused, so that the shapes are never ambiguous | Allowing it, as for FP8 |
| NVFP4's global scale | Not carried. It belongs to a tensor, and an expert's batch mixes the tokens of many | Four more bytes a row, in a layout that no kernel reads |
| Swizzled scales | Not accepted: they interleave 128 rows, and each token travels alone | |
| Compression | MXFP8 like FP8; none for 4 bits | |

No alternative was built, and no step time was measured for these types. Their gain is in bytes: a row of 7,168 values has 3,808 in MXFP4 and 4,032 in NVFP4, against 7,392 in FP8. Results stay BF16.
