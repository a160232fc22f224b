"""The summation contract, implemented independently of the product."""

import math

import numpy as np

CANONICAL_NAN = 0x7FC0
BF16_PRECISION = 8
BF16_MIN_QUANTUM_EXPONENT = -133
# Up to 32 terms of 8 significant bits add exactly in float64 if their magnitudes are this close.
MAX_EXACT_MAGNITUDE_RATIO = 2.0**38


def widen_bf16(bits: np.ndarray) -> np.ndarray:
    return (bits.astype(np.uint32) << 16).view(np.float32)


def round_to_bf16(values: np.ndarray) -> np.ndarray:
    """Returns the bit patterns of float32 or float64 `values`, rounded once to nearest even."""
    with np.errstate(over="ignore", invalid="ignore"):
        wide = values.astype(np.float64)
        exponents = np.maximum(np.frexp(wide)[1] - BF16_PRECISION, BF16_MIN_QUANTUM_EXPONENT)
        rounded = np.ldexp(np.rint(np.ldexp(wide, -exponents)), exponents).astype(np.float32)
    return np.where(np.isnan(wide), CANONICAL_NAN, rounded.view(np.uint32) >> 16).astype(np.uint16)


def compute_terms(weights: np.ndarray, outputs: np.ndarray) -> np.ndarray:
    """Returns bf16(weights * outputs), where `outputs` has one more trailing axis."""
    with np.errstate(over="ignore", invalid="ignore"):
        return round_to_bf16(weights[..., None] * widen_bf16(outputs))


def sum_rounding_to_odd(values: list[float]) -> float:
    """Returns a float64 that rounds to the same BF16 value as the exact sum of `values`."""
    total = math.fsum(values)
    residual = math.fsum([*values, -total])
    if residual != 0 and (total / math.ulp(total)) % 2 == 0:
        return math.nextafter(total, math.copysign(math.inf, residual))
    return total


def sum_terms(terms: np.ndarray) -> np.ndarray:
    """Reduces BF16 [tokens, slots, hidden] to the rounded exact sums, BF16 [tokens, hidden]."""
    values = widen_bf16(terms)
    with np.errstate(invalid="ignore"):
        totals = values.sum(axis=1, dtype=np.float64) + 0.0  # Adding +0 turns -0 into +0.
    magnitudes = np.abs(values)
    smallest = np.where(magnitudes > 0, magnitudes, np.inf).min(axis=1).astype(np.float64)
    is_inexact = magnitudes.max(axis=1) > smallest * MAX_EXACT_MAGNITUDE_RATIO
    for token, element in np.argwhere(is_inexact & np.isfinite(totals)):
        totals[token, element] = sum_rounding_to_odd(values[token, :, element].tolist())
    return round_to_bf16(totals)
