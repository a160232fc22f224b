"""Prints the bits per element of exact encodings of partial sums; see journal/exact-sums.md.

Usage: PYTHONPATH=build/python python3 experiments/sum_encodings.py
"""

import numpy as np
from numpy.typing import NDArray

from hulmesh import reference

TOKEN_COUNT = 400
HIDDEN_SIZE = 1024
TERM_COUNTS = (2, 4, 8)


def draw_sums(source: str, term_count: int) -> NDArray[np.float64]:
    """Returns exact sums of shape [tokens, hidden]."""
    random = np.random.default_rng(0)
    shape = (TOKEN_COUNT, HIDDEN_SIZE)
    rows = reference.quantize_fp8(random.standard_normal(shape))
    sums = np.zeros(shape)
    for _ in range(term_count):
        if source == "builtin":
            experts = random.integers(256, size=TOKEN_COUNT)
            bits = [
                reference.run_builtin_expert(0, expert, (values, scales))
                for expert, values, scales in zip(experts, *rows, strict=True)
            ]
            outputs = reference.convert_bf16_to_float(np.array(bits)).astype(np.float64)
        else:
            outputs = random.standard_t(3 if source == "heavy-tailed" else 1000, shape)
            outputs *= 2 ** random.uniform(-1, 1, (2, TOKEN_COUNT, 1)).sum(axis=0)
        terms = reference.round_to_bf16(random.lognormal(-2, 0.5, (TOKEN_COUNT, 1)) * outputs)
        sums += reference.convert_bf16_to_float(terms)
    return sums


def measure_width(sums: NDArray[np.float64], block_size: int) -> float:
    """Returns the mean width of two's complement integers that share a unit in each block."""
    fractions, exponents = np.frexp(sums.reshape(-1, block_size))
    integers = np.ldexp(fractions, 53).astype(np.int64)
    lowest = exponents - 54 + np.frexp((integers & -integers).astype(np.float64))[1]
    highest = exponents.max(axis=1, where=integers != 0, initial=-999)
    widths = highest - lowest.min(axis=1, where=integers != 0, initial=999) + 1
    return float(np.maximum(widths, 0).mean())


def print_encoding_sizes() -> None:
    for source in ("builtin", "Gaussian", "heavy-tailed"):
        all_sums = [draw_sums(source, term_count) for term_count in TERM_COUNTS]
        print(f"{source} outputs, {TERM_COUNTS} terms")
        for block_size, header_bits in [(1, 0), (8, 8), (16, 8), (16, 16), (32, 8), (1024, 16)]:
            sizes = [measure_width(x, block_size) + header_bits / block_size for x in all_sums]
            print(f"  block {block_size:4}, header {header_bits:2} bits:", np.round(sizes, 2))
        inexact = [100 * np.mean(sums.astype(np.float32) != sums) for sums in all_sums]
        print("  percent not representable in float32:", np.round(inexact, 4))


if __name__ == "__main__":
    print_encoding_sizes()
