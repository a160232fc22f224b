"""Conversions between NumPy arrays, PyTorch tensors and the buffers of the native client."""

import functools
import operator
import sys
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from hulmesh import _native
from hulmesh._torch_support import get_imported_torch
from hulmesh.errors import InvalidArgument
from hulmesh.reference import BLOCK_LAYOUTS, FP8_BLOCK_SIZE, identify_rows

Array: TypeAlias = Any  # A NumPy array or a PyTorch tensor; in this module, on the CPU.
Rows: TypeAlias = Any  # A BF16 Array, or a pair of quantized values and their scales.

_ID_DTYPES = (np.dtype(np.int64), np.dtype(np.int32), np.dtype(np.int16))
_BF16_DTYPES = (np.dtype(np.uint16),)
_WEIGHT_DTYPES = (np.dtype(np.float32),)
# By the names of the extension types of ml_dtypes, which JAX uses.
_EXTENSION_BIT_DTYPES = {"bfloat16": np.uint16, "float8_e4m3fn": np.uint8}
# The types, besides uint8, that the values and the scales of a pair may have.
_PAIR_TYPE_NAMES = {
    "fp8": ("float8_e4m3fn", "float32"),
    "mxfp8": ("float8_e4m3fn", "float8_e8m0fnu"),
    "mxfp4": ("float4_e2m1fn_x2", "float8_e8m0fnu"),
    "nvfp4": ("float4_e2m1fn_x2", "float8_e4m3fn"),
}
_MIN_POOLED_BYTES = 128 << 10


def count_scales(hidden_size: int) -> int:
    return -(-hidden_size // FP8_BLOCK_SIZE)


def is_tensor(value: object) -> bool:
    # A program that has tensors has imported PyTorch, and no other program should have to.
    torch = get_imported_torch()
    return torch is not None and isinstance(value, torch.Tensor)


def contains_tensor(rows: Rows) -> bool:
    return is_tensor(rows[0] if isinstance(rows, (tuple, list)) else rows)


def reject_tangent(tensor: Array) -> None:
    if sys.modules["torch"].autograd.forward_ad.unpack_dual(tensor).tangent is not None:
        raise InvalidArgument(
            f"the tensor of shape {list(tensor.shape)} has a tangent, but forward-mode "
            "differentiation is not supported; use backward, or detach the tensor"
        )


@functools.cache
def _get_plain_key_mask() -> int:
    """Returns the dispatch keys of a dense CPU tensor. Any other kind has a further key."""
    torch = sys.modules["torch"]
    names = ("CPU", "ADInplaceOrView", "AutogradCPU", "AutocastCPU")
    key_sets = (torch._C.DispatchKeySet(getattr(torch._C.DispatchKey, each)) for each in names)
    return functools.reduce(operator.or_, (each.raw_repr() for each in key_sets))


def _is_plain(tensor: Array) -> bool:
    """Returns whether the values of `tensor` are those in its memory on the host."""
    return not sys.modules["torch"]._C._dispatch_keys(tensor).raw_repr() & ~_get_plain_key_mask()


def _has_memory(tensor: Array) -> bool:
    """A storage can be resized below its tensors, as FSDP does to free it."""
    if (span := tensor.numel()) == 0:
        return True
    if not tensor.is_contiguous():
        span = 1 + sum((n - 1) * s for n, s in zip(tensor.shape, tensor.stride(), strict=True))
    return (tensor.storage_offset() + span) * tensor.itemsize <= tensor.untyped_storage().nbytes()


def resolve_tensor(tensor: Array, name: str) -> Array:
    """Returns `tensor`, or a differentiable copy, with its values in its memory on the host.

    A copy resolves lazy negations and zeros, and wrappers of one tensor. Raises for other kinds.
    """
    if not tensor.is_cpu:
        raise InvalidArgument(f"{name} is on device {tensor.device}; expected cpu")
    is_plain = _is_plain(tensor)
    if (is_plain or tensor.is_neg() or tensor.is_conj()) and not _has_memory(tensor):
        raise InvalidArgument(f"the storage of {name} is smaller than shape {list(tensor.shape)}")
    if is_plain:
        return tensor
    if _is_plain(copy := tensor.clone()):
        return copy
    keys = sys.modules["torch"]._C._dispatch_keys(tensor)
    raise InvalidArgument(
        f"{name} is a {type(tensor).__name__} with {keys}; expected a dense tensor with values, "
        "outside of torch.func transforms and is_grads_batched"
    )


def _view_tensor_bits(tensor: Array, dtype: Any) -> NDArray[Any]:
    """Suspends `torch.jit.trace`, which fails on a view with another dtype."""
    native = sys.modules["torch"]._C
    state = native._get_tracing_state()
    native._set_tracing_state(None)
    try:
        return tensor.view(dtype).numpy()
    finally:
        native._set_tracing_state(state)


def convert_to_numpy(value: Array, name: str) -> NDArray[Any]:
    """Returns `value` without a copy. BF16 becomes uint16 bits and FP8 e4m3fn uint8 bits."""
    if is_tensor(value):
        import torch

        reject_tangent(value := resolve_tensor(value, name))
        tensor = resolve_tensor(value.detach(), name)  # A torch.func transform wraps the result.
        if tensor.dtype == torch.bfloat16:
            return _view_tensor_bits(tensor, torch.int16).view(np.uint16)
        if tensor.dtype == torch.float8_e4m3fn:
            return _view_tensor_bits(tensor, torch.uint8)
        try:
            return tensor.numpy()
        except TypeError:
            raise InvalidArgument(f"{name} has the unsupported dtype {tensor.dtype}") from None
    array = np.asarray(value)
    bit_dtype = _EXTENSION_BIT_DTYPES.get(array.dtype.type.__name__)
    return array if bit_dtype is None else array.view(bit_dtype)


def convert_from_numpy(array: NDArray[Any], as_tensor: bool) -> Array:
    """The inverse of convert_to_numpy."""
    if not as_tensor:
        return array
    import torch

    if array.dtype == np.uint16:
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    tensor = torch.from_numpy(array)
    return tensor.view(torch.float8_e4m3fn) if array.dtype == np.uint8 else tensor


def _copy_array(array: NDArray[Any]) -> NDArray[Any]:
    """Returns a contiguous copy. A large one reuses memory, which avoids page faults."""
    if array.nbytes < _MIN_POOLED_BYTES:
        return array.copy()
    copy = np.frombuffer(_native.allocate_bytes(array.nbytes), array.dtype).reshape(array.shape)
    np.copyto(copy, array)
    return copy


def _check_matrix(
    array: NDArray[Any], name: str, row_count: int | None, column_count: int
) -> NDArray[Any]:
    """Returns `array` contiguous and aligned. A `row_count` of None allows any."""
    shape = array.shape
    if len(shape) != 2 or shape[1] != column_count or row_count not in (None, shape[0]):
        expected_rows = "tokens" if row_count is None else row_count
        raise InvalidArgument(
            f"{name} has shape {list(shape)}; expected [{expected_rows}, {column_count}]"
        )
    flags = array.flags
    return array if flags.c_contiguous and flags.aligned else _copy_array(array)


def _borrow_tensor(tensor: Array, dtype: Any, shape: tuple[int, int]) -> Any:
    """Returns what the native client reads in place, or None if `tensor` needs a conversion.

    These getters bypass PyTorch's dispatcher, and take a fifth of the time of a NumPy view.
    """
    if (
        type(tensor) is sys.modules["torch"].Tensor
        and _is_plain(tensor)
        and tensor.dtype is dtype
        and tensor.shape == shape
        and tensor.is_contiguous()
        and _has_memory(tensor)
    ):
        reject_tangent(tensor)
        return tensor, tensor.data_ptr(), tensor.nbytes
    return None


def borrow_bf16_rows(rows: Array, name: str, row_count: int | None, hidden_size: int) -> Any:
    """Returns `rows` for the native client. A `row_count` of None allows any."""
    if is_tensor(rows):
        shape = (rows.numel() // hidden_size if row_count is None else row_count, hidden_size)
        if borrowed := _borrow_tensor(rows, sys.modules["torch"].bfloat16, shape):
            return borrowed
    return convert_bf16_rows(rows, name, row_count, hidden_size)


def view_bf16_rows(buffer: Any, hidden_size: int, as_tensor: bool) -> Array:
    if as_tensor and len(buffer) > 0:
        import torch

        return torch.frombuffer(buffer, dtype=torch.bfloat16).view(-1, hidden_size)
    return convert_from_numpy(np.frombuffer(buffer, np.uint16).reshape(-1, hidden_size), as_tensor)


def convert_bf16_rows(
    rows: Array, name: str, row_count: int | None, hidden_size: int
) -> NDArray[np.uint16]:
    array = convert_to_numpy(rows, name)
    if array.dtype != np.uint16:
        raise InvalidArgument(
            f"{name} has dtype {array.dtype}; expected bfloat16, or its bits as uint16"
        )
    return _check_matrix(array, name, row_count, hidden_size)


def _convert_floats(value: Array, name: str) -> NDArray[np.float32]:
    if is_tensor(value) and value.is_floating_point():
        value = resolve_tensor(value, name).float()
    elif isinstance(value, np.ndarray) and value.dtype.type.__name__ in _EXTENSION_BIT_DTYPES:
        value = value.astype(np.float32)
    array = convert_to_numpy(value, name)
    if array.dtype.kind != "f":
        raise InvalidArgument(f"{name} has dtype {array.dtype}; expected float32")
    return array.astype(np.float32, copy=False)


def _convert_ids(value: Array, name: str) -> NDArray[np.signedinteger[Any]]:
    if is_tensor(value) and value.is_floating_point():
        raise InvalidArgument(f"{name} has dtype {value.dtype}; expected an integer type")
    array = convert_to_numpy(value, name)
    if array.dtype in _ID_DTYPES:
        return array
    if array.dtype.kind not in "iu" and array.size > 0:
        raise InvalidArgument(f"{name} has dtype {array.dtype}; expected an integer type")
    ids = array.astype(np.int64)
    if array.dtype.kind == "u":
        ids[ids < 0] = np.iinfo(np.int64).max  # A large uint64 must not become -1.
    return ids


def _get_type_name(array: Array) -> str:
    return str(getattr(array, "dtype", None)).removeprefix("torch.")


def _view_bytes(array: Array, name: str, type_name: str) -> NDArray[np.uint8]:
    """Returns the bits of an array of `type_name` or uint8."""
    array = array if is_tensor(array) else np.asarray(array)
    if (actual_name := _get_type_name(array)) not in (type_name, "uint8"):
        raise InvalidArgument(
            f"{name} has dtype {actual_name}; expected {type_name}, or its bits as uint8"
        )
    if is_tensor(array):
        reject_tangent(array)
        return convert_to_numpy(array.detach().view(sys.modules["torch"].uint8), name)
    return np.asarray(array.view(np.uint8))


def _convert_pair(values: Array, scales: Array, hidden_size: int) -> tuple[Any, Any]:
    """The scales' size and shape select the dtype."""
    values = resolve_tensor(values, "x values") if is_tensor(values) else values
    scales = resolve_tensor(scales, "x scales") if is_tensor(scales) else scales
    dtype, byte_count, scale_count = "fp8", hidden_size, count_scales(hidden_size)
    # FP8 also takes its scales in a float type of one byte. For one block, MXFP8 has its shape.
    has_fp8_shape = (*np.shape(values)[1:], *np.shape(scales)[1:]) == (byte_count, scale_count)
    is_byte_type = getattr(scales, "itemsize", 0) == 1 and np.ndim(values) == np.ndim(scales) == 2
    scale_name = _get_type_name(scales)
    is_mxfp8 = hidden_size == BLOCK_LAYOUTS["mxfp8"][1] and scale_name == "float8_e8m0fnu"
    if is_byte_type and (scale_name == "uint8" or is_mxfp8 or not has_fp8_shape):
        values = values if is_tensor(values) else np.asarray(values)
        dtype, row_size = identify_rows((values, scales))
        if row_size != hidden_size:
            raise InvalidArgument(f"x has {row_size} {dtype} values a row; expected {hidden_size}")
        byte_count, scale_count = values.shape[1], scales.shape[1]
    elif not is_byte_type and np.shape(values)[1:] == (hidden_size / 2,):
        raise InvalidArgument(
            f"x values have {hidden_size // 2} bytes a row, as FP4 has, but x scales are "
            f"{scale_name}; expected one-byte codes: float8_e8m0fnu for mxfp4, float8_e4m3fn for "
            "nvfp4, or their bits as uint8"
        )
    value_type, scale_type = _PAIR_TYPE_NAMES[dtype]
    rows = _check_matrix(_view_bytes(values, "x values", value_type), "x values", None, byte_count)
    if dtype == "fp8":
        scales = _convert_floats(scales, "x scales")
    else:
        scales = _view_bytes(scales, "x scales", scale_type)
    return rows, _check_matrix(scales, "x scales", len(rows), scale_count)


def _is_borrowable(array: Any, dtypes: tuple[np.dtype[Any], ...], shape: tuple[int, int]) -> bool:
    if type(array) is not np.ndarray or array.shape != shape or array.dtype not in dtypes:
        return False
    flags = array.flags
    return flags.c_contiguous and flags.aligned


def borrow_batch(
    rank: int, batch: Any, settings: _native.ClusterSettings
) -> "_native.Batch | None":
    """Returns None unless `batch` has three tensors, or three NumPy arrays, that the native client
    can read in place."""
    if not (isinstance(batch, (tuple, list)) and len(batch) == 3):
        return None
    x, topk_idx, topk_weights = batch
    if type(x) is np.ndarray and x.ndim == 2:
        slot_shape = (len(x), settings.top_k)
        if (
            _is_borrowable(x, _BF16_DTYPES, (len(x), settings.hidden_size))
            and _is_borrowable(topk_idx, _ID_DTYPES, slot_shape)
            and _is_borrowable(topk_weights, _WEIGHT_DTYPES, slot_shape)
        ):
            return rank, len(x), x, None, topk_idx, topk_idx.itemsize, topk_weights
    if not is_tensor(x):
        return None
    torch, hidden_size = sys.modules["torch"], settings.hidden_size
    token_count = x.numel() // hidden_size
    slot_shape = (token_count, settings.top_k)
    if (
        (x_view := _borrow_tensor(x, torch.bfloat16, (token_count, hidden_size)))
        and (ids_view := _borrow_tensor(topk_idx, torch.int64, slot_shape))
        and (weights_view := _borrow_tensor(topk_weights, torch.float32, slot_shape))
    ):
        return rank, token_count, x_view, None, ids_view, torch.int64.itemsize, weights_view
    return None


def convert_batch(
    rank: int, batch: tuple[Rows, Array, Array], settings: _native.ClusterSettings
) -> "_native.Batch":
    """Checks the dtypes and shapes of `(x, topk_idx, topk_weights)`. Raises InvalidArgument."""
    if borrowed := borrow_batch(rank, batch, settings):
        return borrowed
    if not isinstance(batch, (tuple, list)) or len(batch) != 3:
        raise InvalidArgument("expected a tuple (x, topk_idx, topk_weights)")
    x, topk_idx, topk_weights = batch
    is_pair = isinstance(x, (tuple, list)) and len(x) == 2 and np.ndim(x[0]) != 1
    rows: NDArray[Any]
    if is_pair:
        rows, scales = _convert_pair(x[0], x[1], settings.hidden_size)
    else:
        rows, scales = convert_bf16_rows(x, "x", None, settings.hidden_size), None
    token_count, top_k = len(rows), settings.top_k
    ids = _check_matrix(_convert_ids(topk_idx, "topk_idx"), "topk_idx", token_count, top_k)
    weights = _convert_floats(topk_weights, "topk_weights")
    weights = _check_matrix(weights, "topk_weights", token_count, top_k)
    return rank, token_count, rows, scales, ids, ids.itemsize, weights


def unpack_rows(packed: Any, dtype: str, hidden_size: int, as_tensor: bool) -> Rows:
    """Converts a buffer of dispatch rows to the form in which their source passed them.

    Only E4M3 gets its tensor type, since older versions of PyTorch lack E2M1 and E8M0.
    """
    if dtype == "bf16":
        return view_bf16_rows(packed, hidden_size, as_tensor)
    if dtype == "fp8":
        value_bytes, scale_bytes = hidden_size, 4 * count_scales(hidden_size)
    else:
        value_bytes, scale_bytes = (hidden_size // count for count in BLOCK_LAYOUTS[dtype])
    row_bytes = np.frombuffer(packed, np.uint8).reshape(-1, value_bytes + scale_bytes)
    values = _copy_array(row_bytes[:, :value_bytes])
    scales = row_bytes[:, value_bytes:].copy().view(np.float32 if dtype == "fp8" else np.uint8)
    if not as_tensor:
        return values, scales
    import torch

    return tuple(
        convert_from_numpy(array, True) if name == "float8_e4m3fn" else torch.from_numpy(array)
        for array, name in zip((values, scales), _PAIR_TYPE_NAMES[dtype], strict=True)
    )
