"""Checks hulmesh.reference against the C++ kernels and against rational arithmetic."""

import bisect
import subprocess
from fractions import Fraction
from pathlib import Path

import numpy as np
import pytest

from hulmesh import reference


def make_rows(hidden_size):
    """Returns Gaussian rows at every float32 scale, then rows with zeros and non-finite values."""
    random = np.random.default_rng(hidden_size)
    scales = 2.0 ** np.arange(-150, 126, 5)[:, None]
    rows = (random.standard_normal((len(scales), hidden_size)) * scales).astype(np.float32)
    special_rows = random.standard_normal((5, hidden_size)).astype(np.float32)
    special_rows[:4, -1] = [np.nan, np.inf, -np.inf, 3e38]
    special_rows[4] = -0.0
    return np.concatenate([rows, special_rows])


@pytest.mark.parametrize("dtype", ["bf16", "fp8"])
@pytest.mark.parametrize("hidden_size", [1, 7, 129, 1024, 2880])
def test_quantization_and_builtin_expert_match_cpp_bits(hulmesh_path, dtype, hidden_size):
    values = make_rows(hidden_size)
    rows = reference.quantize_fp8(values) if dtype == "fp8" else reference.round_to_bf16(values)
    arrays = [*(rows if dtype == "fp8" else [rows]), reference.run_builtin_expert(57, 200, rows)]
    expected = np.concatenate([array.view(np.uint8) for array in arrays], axis=1)
    command = [Path(hulmesh_path).with_name("expert_filter"), dtype, str(hidden_size), "57", "200"]
    output = subprocess.run(command, input=values.tobytes(), capture_output=True, check=True).stdout
    np.testing.assert_array_equal(np.frombuffer(output, np.uint8).reshape(expected.shape), expected)


def run_expert_filter(hulmesh_path, dtype, values):
    """Returns the pair that the C++ quantizer gives for `values`, and the C++ expert's output."""
    hidden_size = values.shape[1]
    command = [Path(hulmesh_path).with_name("expert_filter"), dtype, str(hidden_size), "57", "200"]
    output = subprocess.run(command, input=values.tobytes(), capture_output=True, check=True).stdout
    ends = np.cumsum([hidden_size // count for count in reference.BLOCK_LAYOUTS[dtype]])
    codes, scales, bits = np.split(
        np.frombuffer(output, np.uint8).reshape(len(values), -1), ends, 1
    )
    return (codes, scales), bits.copy().view(np.uint16)


@pytest.mark.parametrize("dtype", reference.BLOCK_LAYOUTS)
@pytest.mark.parametrize("hidden_size", [32, 2880])
def test_block_scaled_rows_match_cpp_bits(hulmesh_path, dtype, hidden_size):
    rows, expected = run_expert_filter(hulmesh_path, dtype, make_rows(hidden_size))
    assert reference.identify_rows(rows) == (dtype, hidden_size)
    np.testing.assert_array_equal(reference.run_builtin_expert(57, 200, rows), expected)


@pytest.mark.parametrize(
    ("dtype", "first_bytes", "scale_codes"),
    [
        ("mxfp8", [0x78, 0xE8], [123]),
        ("mxfp4", [0xA6, 0x05], [129]),
        ("nvfp4", [0xB7, 0x06], [0x43, 0]),
    ],
)
def test_block_scaled_rows_have_the_published_layout(hulmesh_path, dtype, first_bytes, scale_codes):
    """The bytes follow from the formats' definitions: NVFP4's scale of 16 / 6 rounds to 2.75."""
    values = np.zeros((1, 32), np.float32)
    values[0, :3] = 16, -4, 12
    (codes, scales), _ = run_expert_filter(hulmesh_path, dtype, values)
    assert (codes[0, :2].tolist(), scales[0].tolist()) == (first_bytes, scale_codes)
    expected = [16.5, -4.125, 11] if dtype == "nvfp4" else [16, -4, 12]
    assert reference.dequantize_rows(codes, scales)[0].tolist() == expected + [0] * 29


def test_builtin_expert_accepts_empty_single_and_strided_rows():
    rows = reference.round_to_bf16(make_rows(9))
    expected = reference.run_builtin_expert(1, 2, rows)
    assert reference.run_builtin_expert(1, 2, rows[:0]).shape == (0, 9)
    np.testing.assert_array_equal(reference.run_builtin_expert(1, 2, rows[30]), expected[30])
    np.testing.assert_array_equal(
        reference.run_builtin_expert(1, 2, np.asfortranarray(rows)), expected
    )


def test_builtin_expert_rejects_float_rows_and_mismatched_scales():
    with pytest.raises(TypeError, match="rows has dtype float32"):
        reference.run_builtin_expert(0, 0, np.zeros((1, 8), np.float32))
    with pytest.raises(ValueError, match=r"expected \(1, 2\)"):
        reference.run_builtin_expert(
            0, 0, (np.zeros((1, 129), np.uint8), np.zeros((1, 1), np.float32))
        )


def test_fp8_round_trip_has_relative_error_of_half_a_unit():
    values = np.random.default_rng(0).uniform(0.1, 3, (4, 300)).astype(np.float32)
    restored = reference.dequantize_fp8(*reference.quantize_fp8(values))
    np.testing.assert_allclose(restored, values, rtol=2**-4)


def test_combine_matches_rational_sum_for_hostile_terms():
    finite_values = reference.convert_bf16_to_float(np.arange(0x7F80, dtype=np.uint16)).tolist()
    grid = [Fraction(value) for value in [*finite_values, 2.0**128]]
    random = np.random.default_rng(0)
    bits = random.integers(0, 0x7F80, (400, 5, 4), np.uint16)
    bits[:, 1] = np.maximum(bits[:, 0] & 0x7F80, 0x0480) - 0x0400  # A tie for the first term.
    bits[:, 2] //= 3
    bits[:, :4] |= random.integers(0, 2, (400, 4, 4), np.uint16) << 15
    bits[:, 4] = bits[:, 3] ^ 0x8000
    result = reference.combine(bits, np.ones((400, 5)))
    for token, element in np.ndindex(result.shape):
        terms = reference.convert_bf16_to_float(bits[token, :, element]).tolist()
        total = sum(map(Fraction, terms))
        below = bisect.bisect_right(grid, abs(total)) - 1
        candidates = range(below, min(below + 2, len(grid)))
        expected = min((abs(grid[code] - abs(total)), code % 2, code) for code in candidates)[-1]
        assert result[token, element] == expected + 0x8000 * (total < 0), terms


@pytest.mark.parametrize(
    ("terms", "expected"),
    [
        ([0x3F80, 0x3B80, 0x3080], 0x3F81),
        ([0x3F80, 0x3B80, 0x0D80], 0x3F81),
        ([0x7F7F, 0x7F7F, 0xFF7F], 0x7F7F),
        ([0x8000, 0x8000], 0),
        ([0x7F80, 0x0001], 0x7F80),
        ([0x7F80, 0xFF80], 0x7FC0),
        ([0xFFFF], 0x7FC0),
    ],
)
def test_combine_handles_known_hard_cases(terms, expected):
    outputs = np.array(terms, np.uint16).reshape(1, -1, 1)
    assert reference.combine(outputs, np.ones((1, len(terms)))).item() == expected


def test_exchange_ignores_unused_slots_with_nan_weights():
    x = reference.round_to_bf16(np.random.default_rng(0).standard_normal((2, 16)))
    output = reference.run_exchange(x, [[-1, 3], [-1, -1]], [[np.nan, 1], [np.nan, 1]], layer=2)
    np.testing.assert_array_equal(output[0], reference.run_builtin_expert(2, 3, x[0]))
    assert not output[1].any()


def test_bf16_bit_patterns_are_read_as_their_values():
    bits = reference.round_to_bf16(make_rows(9))
    values = reference.convert_bf16_to_float(bits)
    np.testing.assert_array_equal(reference.round_to_bf16(bits), bits)
    for actual, expected in zip(*map(reference.quantize_fp8, (bits, values)), strict=True):
        np.testing.assert_array_equal(actual, expected)
    ones = reference.round_to_bf16(np.ones((1, 1, 1)))
    np.testing.assert_array_equal(reference.combine(ones, ones[0]), ones[0])


@pytest.mark.parametrize("convert", [reference.round_to_bf16, reference.quantize_fp8])
def test_fp8_bit_patterns_are_rejected(convert):
    with pytest.raises(TypeError, match="dequantize_fp8"):
        convert(reference.quantize_fp8([[1.0]])[0])
