"""Makes weighted terms independent of the flush-to-zero mode of the threads that computed them."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from hulmesh.reference import Bf16Array, round_to_bf16

_BF16_MAGNITUDE_MASK = 0x7FFF
_BF16_INFINITY = 0x7F80
_FLOAT_MANTISSA_BIT_COUNT = 23
_FLOAT_SIGN_BIT = np.uint32(1 << 31)
_MIN_NORMAL_FLOAT = 2.0**-126
_MIN_SUBNORMAL_FLOAT = 2.0**-149


def _widen_floats(words: NDArray[np.uint32]) -> NDArray[np.float64]:
    """Takes the bits of float32 values. The processor's conversion may flush subnormal ones."""
    magnitudes = words & ~_FLOAT_SIGN_BIT
    is_subnormal = magnitudes >> _FLOAT_MANTISSA_BIT_COUNT == 0
    values = np.where(is_subnormal, magnitudes * _MIN_SUBNORMAL_FLOAT, magnitudes.view(np.float32))
    return np.where(words == magnitudes, values, -values)


def _narrow_floats(values: NDArray[np.float64]) -> NDArray[np.float32]:
    """The inverse of `_widen_floats`, which rounds to nearest even."""
    floats = values.astype(np.float32)
    words, is_subnormal = floats.view(np.uint32), np.abs(values) < _MIN_NORMAL_FLOAT
    mantissas = np.rint(np.abs(values[is_subnormal]) / _MIN_SUBNORMAL_FLOAT).astype(np.uint32)
    words[is_subnormal] = words[is_subnormal] & _FLOAT_SIGN_BIT | mantissas
    return floats


def restore_flushed_terms(terms: Bf16Array, outputs: Bf16Array, weights: NDArray[Any]) -> None:
    """Recomputes those of `terms`, the products of `outputs` and the column `weights`, that a
    flushed operand or result can have changed: the zeros and the NaNs."""
    magnitudes = terms & np.uint16(_BF16_MAGNITUDE_MASK)
    magnitudes -= np.uint16(1)  # Zero wraps around.
    if magnitudes.max(initial=0) < _BF16_INFINITY:
        return
    has_output = outputs & np.uint16(_BF16_MAGNITUDE_MASK) != 0
    rows, columns = np.nonzero((magnitudes >= _BF16_INFINITY) & has_output)
    with np.errstate(all="ignore"):
        products = _widen_floats(outputs[rows, columns].astype(np.uint32) << np.uint32(16))
        products *= _widen_floats(weights.view(np.uint32)[rows, 0])  # Exact in float64.
        terms[rows, columns] = round_to_bf16(_narrow_floats(products))
