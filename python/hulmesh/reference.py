"""Network-free NumPy references for the built-in expert and the exact combine.

NumPy has no BF16 or FP8 type, so BF16 values are `uint16` bit patterns, and FP8 and FP4 values and
their one-byte scales are `uint8` bit patterns. Every function reads a `uint16` array as BF16. All
roundings are to nearest even.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

Bf16Array = NDArray[np.uint16]
Fp8Rows = tuple[NDArray[np.uint8], NDArray[np.float32]]
Rows = Bf16Array | tuple[NDArray[np.uint8], NDArray[Any]]

CANONICAL_NAN = 0x7FC0
FP8_BLOCK_SIZE = 128
# The dtypes whose scale is one byte: the values in a byte, and the values of a scale.
BLOCK_LAYOUTS = {"mxfp8": (1, 32), "mxfp4": (2, 32), "nvfp4": (2, 16)}

_MAX_FP8_VALUE = np.float32(448)
_MIN_FP8_BLOCK_MAGNITUDE = np.float32(1e-4)
_MAX_EXPERT_COUNT = 8192
_COUNTER_STRIDE = np.uint32(0x9E3779B9)
# A float64 holds the exact sum of 32 BF16 values whose exponents differ by at most this much.
_MAX_EXACT_EXPONENT_SPAN = 40


def _require_dtype(name: str, values: ArrayLike, dtype: type[np.generic]) -> NDArray[Any]:
    array = np.asarray(values)
    if array.dtype != dtype:
        raise TypeError(f"{name} has dtype {array.dtype}; expected {np.dtype(dtype)}")
    return array


def convert_bf16_to_float(bits: Bf16Array) -> NDArray[np.float32]:
    """Returns the float32 values of BF16 bit patterns."""
    words = _require_dtype("bits", bits, np.uint16).astype(np.uint32)
    return np.asarray(words << np.uint32(16)).view(np.float32)


def _convert_values(name: str, values: ArrayLike) -> NDArray[Any]:
    """Returns `values` as numbers. Raises TypeError for FP8 bit patterns, which lack scales."""
    array = np.asarray(values)
    if array.dtype.kind == "u" and array.dtype.itemsize == 2:
        return convert_bf16_to_float(array.astype(np.uint16, copy=False))
    if array.dtype == np.uint8:
        raise TypeError(f"{name} has dtype uint8, that of FP8 bit patterns; use dequantize_fp8")
    return array


def round_to_bf16(values: ArrayLike) -> Bf16Array:
    """Rounds to BF16 in one step, from float64 too. Every NaN becomes `CANONICAL_NAN`."""
    with np.errstate(over="ignore", invalid="ignore"):
        array = _convert_values("values", values)
        if array.dtype != np.float32:
            array = _round_to_precision(array.astype(np.float64), 8, -133).astype(np.float32)
        words = array.view(np.uint32)
        rounded = (words + np.uint32(0x7FFF) + ((words >> np.uint32(16)) & np.uint32(1))) >> 16
    return np.where(np.isnan(array), CANONICAL_NAN, rounded).astype(np.uint16)


def _round_to_precision(
    values: NDArray[Any], bit_count: int, min_unit_exponent: int
) -> NDArray[Any]:
    unit_exponents = np.maximum(np.frexp(values)[1] - bit_count, min_unit_exponent)
    return np.asarray(np.ldexp(np.rint(np.ldexp(values, -unit_exponents)), unit_exponents))


def _make_fp8_table() -> NDArray[np.float32]:
    exponents, mantissas = np.divmod(np.arange(128), 8)
    magnitudes = np.ldexp(mantissas + 8.0 * (exponents > 0), np.maximum(exponents, 1) - 10)
    magnitudes[-1] = np.nan
    return np.concatenate([magnitudes, -magnitudes]).astype(np.float32)


_FP8_VALUES = _make_fp8_table()
_FP4_VALUES = np.outer([1.0, -1.0], [0, 0.5, 1, 1.5, 2, 3, 4, 6]).astype(np.float32).ravel()
_E8M0_VALUES = np.append(2.0 ** np.arange(-127, 128), np.nan).astype(np.float32)


def identify_rows(rows: Any) -> tuple[str, int]:
    """Returns the dispatch dtype and the hidden size of BF16 rows or a pair `(values, scales)`."""
    if not isinstance(rows, tuple):
        return "bf16", rows.shape[-1]
    values, scales = rows
    if scales.itemsize != 1:
        return "fp8", values.shape[-1]
    for name, (values_per_byte, block_size) in BLOCK_LAYOUTS.items():
        hidden_size = values.shape[-1] * values_per_byte
        if (*scales.shape[:-1], scales.shape[-1] * block_size) == (*values.shape[:-1], hidden_size):
            return name, hidden_size
    raise ValueError(
        f"values of shape {list(values.shape)} have one-byte scales of shape {list(scales.shape)}; "
        "expected a scale for each 32 bytes of a row (mxfp8), 16 (mxfp4) or 8 (nvfp4)"
    )


def _decode_pair(rows: Any) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    """Returns the float32 values, before their scaling, and the float32 scales."""
    dtype, hidden_size = identify_rows((np.asarray(rows[0]), np.asarray(rows[1])))
    if dtype == "fp8":
        values, scales = _validate_fp8_rows(rows)
        return _FP8_VALUES[values], scales
    values = _require_dtype("values", rows[0], np.uint8)
    codes = _require_dtype("scales", rows[1], np.uint8)
    scales = (_FP8_VALUES if dtype == "nvfp4" else _E8M0_VALUES)[codes]
    if dtype == "mxfp8":
        return _FP8_VALUES[values], scales
    halves = np.stack([values & 0xF, values >> 4], axis=-1)
    return _FP4_VALUES[halves.reshape(*values.shape[:-1], hidden_size)], scales


def dequantize_rows(values: NDArray[np.uint8], scales: NDArray[Any]) -> NDArray[np.float32]:
    """Returns the float32 values of rows of any dtype with scales, without NVFP4's global scale."""
    numbers, factors = _decode_pair((values, scales))
    dtype, hidden_size = identify_rows((np.asarray(values), np.asarray(scales)))
    block_size = FP8_BLOCK_SIZE if dtype == "fp8" else BLOCK_LAYOUTS[dtype][1]
    return numbers * np.repeat(factors, block_size, axis=-1)[..., :hidden_size]


def quantize_fp8(values: ArrayLike) -> Fp8Rows:
    """Returns FP8 codes of the shape of `values`, and a float32 scale per 128 elements of a row.

    FP8 e4m3fn has no infinity, so a value that is not finite becomes NaN.
    """
    array = _convert_values("values", values).astype(np.float32, copy=False)
    is_finite = np.isfinite(array)
    magnitudes = np.where(is_finite, np.abs(array), np.float32(0))
    block_starts = np.arange(0, array.shape[-1], FP8_BLOCK_SIZE)
    block_magnitudes = np.maximum.reduceat(magnitudes, block_starts, axis=-1)
    scales = np.maximum(block_magnitudes, _MIN_FP8_BLOCK_MAGNITUDE) / _MAX_FP8_VALUE
    scaled = np.minimum(magnitudes / _expand_scales(scales, array.shape[-1]), _MAX_FP8_VALUE)
    codes = np.searchsorted(_FP8_VALUES[:127], _round_to_precision(scaled, 4, -9))
    return np.where(is_finite, codes + 128 * np.signbit(array), 0x7F).astype(np.uint8), scales


def dequantize_fp8(values: NDArray[np.uint8], scales: NDArray[np.float32]) -> NDArray[np.float32]:
    """Returns the float32 values of FP8 rows."""
    return dequantize_rows(*_validate_fp8_rows((values, scales)))


def _expand_scales(scales: NDArray[np.float32], hidden_size: int) -> NDArray[np.float32]:
    return np.repeat(scales, FP8_BLOCK_SIZE, axis=-1)[..., :hidden_size]


def _validate_fp8_rows(rows: Fp8Rows) -> Fp8Rows:
    values = _require_dtype("FP8 values", rows[0], np.uint8)
    scales = _require_dtype("FP8 scales", rows[1], np.float32)
    expected_shape = (*values.shape[:-1], math.ceil(values.shape[-1] / FP8_BLOCK_SIZE))
    if scales.shape != expected_shape:
        raise ValueError(f"FP8 scales have shape {scales.shape}; expected {expected_shape}")
    return values, scales


def _mix_words(words: NDArray[Any]) -> NDArray[Any]:
    words = (words ^ (words >> 16)) * np.uint32(0x7FEB352D)
    return np.asarray((words ^ (words >> 15)) * np.uint32(0x846CA68B))


def _mix_keys(keys: NDArray[Any]) -> NDArray[Any]:
    keys = (keys ^ (keys >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    keys = (keys ^ (keys >> 27)) * np.uint64(0x94D049BB133111EB)
    return np.asarray(keys ^ (keys >> 31))


def _make_counters(count: int) -> NDArray[Any]:
    return np.arange(count, dtype=np.uint32) * _COUNTER_STRIDE


def _make_gains(keys: NDArray[Any]) -> NDArray[np.float32]:
    return np.asarray((keys >> 40) + 0x3F000000).astype(np.uint32).view(np.float32)


def _hash_rows(*arrays: NDArray[Any]) -> NDArray[Any]:
    parts = [np.ascontiguousarray(array).view(np.uint8) for array in arrays]
    padding_size = -sum(part.shape[-1] for part in parts) % 4
    parts.append(np.zeros((*parts[0].shape[:-1], padding_size), np.uint8))
    words = np.ascontiguousarray(np.concatenate(parts, axis=-1)).view(np.uint32)
    mixed = _mix_words(words + _make_counters(words.shape[-1]))
    return np.asarray(mixed.sum(axis=-1, dtype=np.uint32, keepdims=True))


def run_builtin_expert(layer: int, expert: int, rows: Rows) -> Bf16Array:
    """Returns the BF16 rows that a node computes with `--expert-mode builtin`, bit for bit.

    `rows` is BF16 of shape `[..., hidden]`, or a pair `(values, scales)` of quantized rows.
    """
    with np.errstate(over="ignore", invalid="ignore", under="ignore"):
        if isinstance(rows, tuple):
            values, scales = _decode_pair(rows)
            hidden_size = values.shape[-1]
            hashes = _hash_rows(*rows)
            magnitudes = np.abs(values).max(axis=-1, keepdims=True)
            magnitudes *= np.abs(scales).max(axis=-1, keepdims=True)
        else:
            bits = _require_dtype("rows", rows, np.uint16)
            hidden_size = bits.shape[-1]
            hashes = _hash_rows(bits)
            magnitudes = convert_bf16_to_float((bits & 0x7FFF).max(axis=-1, keepdims=True))
        expert_number = int(layer) * _MAX_EXPERT_COUNT + int(expert) + 1
        expert_key = _mix_keys(np.array([expert_number], np.uint64))
        token_keys = _mix_keys(expert_key + hashes)
        row_scales = magnitudes * (_make_gains(expert_key) * _make_gains(token_keys))
        words = _mix_words(token_keys.astype(np.uint32) + _make_counters(hidden_size)).view(
            np.int32
        )
        integers = (words >> 2) + (words << 8 >> 2) + (words << 16 >> 2) + (words << 24 >> 2)
        outputs = integers.astype(np.float32) * np.float32(2.0**-31) * row_scales
    return round_to_bf16(np.where(np.isfinite(row_scales), outputs, np.float32(np.nan)))


def _add_with_sticky_bit(terms: NDArray[np.float32]) -> float:
    """Returns a float64 that rounds to the same BF16 value as the exact sum of finite `terms`."""
    total = sum(int(math.ldexp(term, 133)) for term in terms.tolist())
    dropped_bit_count = max(total.bit_length() - 32, 0)
    kept, dropped = divmod(total, 1 << dropped_bit_count)
    return math.ldexp(kept | (dropped != 0), dropped_bit_count - 133)


def combine(
    expert_outputs: Bf16Array, topk_weights: ArrayLike, topk_idx: ArrayLike | None = None
) -> Bf16Array:
    """Returns `bf16(exact sum over k of bf16(topk_weights[t, k] * expert_outputs[t, k]))`.

    `expert_outputs` is BF16 of shape `[tokens, top_k, hidden]`. Slots in which `topk_idx` is -1
    are left out, whatever their weights and outputs.
    """
    weights = _convert_values("topk_weights", topk_weights).astype(np.float32, copy=False)
    outputs = convert_bf16_to_float(expert_outputs)
    if outputs.ndim != 3 or outputs.shape[:2] != weights.shape:
        raise ValueError(
            f"expert_outputs has shape {outputs.shape}; expected [tokens, top_k, hidden] for "
            f"topk_weights of shape {weights.shape}"
        )
    with np.errstate(over="ignore", invalid="ignore", under="ignore"):
        term_bits = round_to_bf16(weights[..., None] * outputs)
        if topk_idx is not None:
            term_bits[np.asarray(topk_idx) == -1] = 0
        terms = convert_bf16_to_float(term_bits)
        sums = terms.sum(axis=1, dtype=np.float64) + 0.0  # Adding +0 converts -0 to +0.
    exponents = (term_bits >> 7 & 0xFF).astype(np.int16)
    spans = exponents.max(axis=1) - exponents.min(axis=1, where=terms != 0, initial=0xFF)
    for token, element in np.argwhere((spans > _MAX_EXACT_EXPONENT_SPAN) & np.isfinite(sums)):
        sums[token, element] = _add_with_sticky_bit(terms[token, :, element])
    return round_to_bf16(sums)


def run_exchange(
    x: Rows,
    topk_idx: ArrayLike,
    topk_weights: ArrayLike,
    layer: int = 0,
    expert_fn: Callable[[int, int, Rows], Bf16Array] = run_builtin_expert,
) -> Bf16Array:
    """Returns the output that `Client.exchange` must give for one rank's batch."""
    expert_ids = np.asarray(topk_idx)
    hidden_size = identify_rows(x)[1]
    outputs = np.zeros((*expert_ids.shape, hidden_size), np.uint16)
    for expert in np.unique(expert_ids[expert_ids != -1]).tolist():
        tokens, slots = np.nonzero(expert_ids == expert)
        rows: Rows = (x[0][tokens], x[1][tokens]) if isinstance(x, tuple) else x[tokens]
        outputs[tokens, slots] = expert_fn(layer, expert, rows)
    return combine(outputs, topk_weights, expert_ids)
