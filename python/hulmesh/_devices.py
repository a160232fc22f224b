"""Copies arrays between a GPU and the host, through pinned memory. The copies are differentiable.

Importing this module does not import PyTorch.
"""

from collections.abc import Callable
from typing import Any, TypeAlias

import numpy as np

from hulmesh._arrays import is_tensor
from hulmesh.errors import InvalidArgument

Device: TypeAlias = Any  # The torch.device of a GPU, or None for the host.

_DLPACK_HOST_TYPES = (1, 3, 11)  # The CPU, and the pinned memory of CUDA and ROCm.
_MAX_PART_COUNT = 3  # Those of a batch.


def resolve_device(device: object) -> Device:
    """Takes what `torch.device` does, or None. The result has an index, since threads differ in
    their current GPU."""
    if device is None:
        return None
    import torch

    try:
        resolved = torch.empty(0, device=device).device
    except (AssertionError, RuntimeError, TypeError) as error:
        raise InvalidArgument(f"device={device!r} is not available: {error}") from None
    return _check_device(resolved)


def _check_device(device: Any) -> Device:
    if device.type not in ("cpu", "cuda"):
        raise InvalidArgument(f"device={device} is not supported; expected cpu or cuda")
    return None if device.type == "cpu" else device


def _is_on_device(value: Any) -> bool:
    if is_tensor(value):
        return not value.is_cpu
    if isinstance(value, np.ndarray):
        return False
    get_device = getattr(value, "__dlpack_device__", None)
    return get_device is not None and get_device()[0] not in _DLPACK_HOST_TYPES


def _map_arrays(function: Callable[[Any], Any], value: Any, depth: int = 2) -> Any:
    """Two levels hold a batch with an FP8 pair; any deeper list has the numbers of an array."""
    if depth == 0 or not isinstance(value, (tuple, list)) or len(value) > _MAX_PART_COUNT:
        return function(value)
    parts = [_map_arrays(function, part, depth - 1) for part in value]
    return parts if isinstance(value, list) else tuple(parts)


def copy_to_host(value: Any) -> tuple[Any, Device]:
    """Returns `value`, an array or a short tuple of arrays and pairs, with tensors in pinned memory
    in place of the DLPack arrays on a GPU; and the GPU of the first such array."""
    if not isinstance(value, (tuple, list)) and not _is_on_device(value):
        return value, None
    devices: list[Device] = []

    def start_copy(array: Any) -> Any:
        if not _is_on_device(array):
            return array
        import torch

        tensor = array if is_tensor(array) else torch.from_dlpack(array)
        devices.append(_check_device(tensor.device))
        # The destination of a non-blocking copy is pinned.
        return tensor.to("cpu", non_blocking=True, memory_format=torch.contiguous_format)

    copy = _map_arrays(start_copy, value)
    if not devices:
        return value, None
    import torch

    for device in set(devices):
        torch.cuda.current_stream(device).synchronize()
    return copy, devices[0]


def copy_to_device(value: Any, device: Device) -> Any:
    """The inverse of `copy_to_host`. The copies are complete, so any stream can read them."""

    if device is None:
        return value

    def start_copy(tensor: Any) -> Any:
        return None if tensor is None else tensor.pin_memory().to(device, non_blocking=True)

    import torch

    copy = _map_arrays(start_copy, value)
    torch.cuda.current_stream(device).synchronize()
    return copy
