"""Tensors that are views of a mapped checkpoint."""

import bisect
import os
from collections.abc import Iterable
from pathlib import Path

import torch

from hulmesh.errors import Error


def count_unmapped_bytes(tensors: Iterable[torch.Tensor]) -> int:
    """Returns the size of those `tensors` that no file backs."""
    starts, has_file = [], []
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, _, _, _, inode, *_ = line.split()
        starts.append(int(addresses.partition(b"-")[0], 16))
        has_file.append(inode != b"0")
    return sum(
        each.nbytes
        for each in tensors
        if not each.is_cpu or not has_file[bisect.bisect(starts, each.data_ptr()) - 1]
    )


def copy_mapped_tensor(tensor: torch.Tensor) -> torch.Tensor:
    """Raises Error if the tensor's file has been truncated, where a plain copy gets SIGBUS."""
    if not tensor.is_cpu or tensor.numel() == 0:
        return tensor.clone()
    axes = zip(tensor.shape, tensor.stride(), strict=True)
    element_count = 1 + sum((size - 1) * stride for size, stride in axes)
    storage = torch.empty(element_count, dtype=tensor.dtype, device="cpu")
    remaining, address = storage.view(torch.uint8).numpy().data, tensor.data_ptr()
    with Path("/proc/self/mem").open("rb", buffering=0) as memory:
        while remaining:
            try:
                byte_count = os.preadv(memory.fileno(), [remaining], address)
            except OSError as error:
                raise Error(
                    f"a file of the checkpoint is truncated or unreadable ({error.strerror}); "
                    "restore it, and replace files only by renaming"
                ) from None
            remaining, address = remaining[byte_count:], address + byte_count
    return storage.as_strided(tensor.shape, tensor.stride())
