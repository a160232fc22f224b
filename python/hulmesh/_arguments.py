"""Validates the arguments of a client's calls, and converts them for the native client."""

import operator
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple, TypeAlias

from hulmesh import _native
from hulmesh._arrays import Array, Rows, borrow_batch, convert_batch
from hulmesh._devices import Device, copy_to_host
from hulmesh._torch_support import is_tracing
from hulmesh.errors import InvalidArgument
from hulmesh.reference import identify_rows

Batches: TypeAlias = Mapping[int, tuple[Rows, Array, Array]]


class ConvertedBatches(NamedTuple):
    on_host: Batches
    devices: dict[int, Device]  # Of the original batches.
    native: list["_native.Batch"]
    dtype: str | None  # None without a batch.
    has_tokens: bool


def convert_seconds(timeout: Any) -> float:
    try:
        return float(timeout)
    except (TypeError, ValueError, OverflowError):
        raise InvalidArgument(f"timeout={timeout!r} is not a number of seconds") from None


def convert_integer(value: Any, name: str, minimum: int = -(2**31), limit: int = 2**31) -> int:
    try:
        if minimum <= (integer := operator.index(value)) < limit:
            return integer
    except TypeError:
        pass
    raise InvalidArgument(f"{name}={value!r} is not an integer in [{minimum}, {limit})")


def convert_unsigned(value: int, name: str) -> int:
    return convert_integer(value, name, 0, 2**64)


def validate_flag(value: Any, name: str) -> None:
    try:
        bool(value)
    except (TypeError, ValueError, RuntimeError):
        raise InvalidArgument(f"{name}={value!r} has no truth value") from None


def convert_timeout(timeout: float | None) -> float | None:
    return None if timeout is None else convert_seconds(timeout)


def convert_ranks(ranks: Iterable[int], name: str, element_name: str) -> list[int]:
    try:
        elements = iter(ranks)
    except TypeError:
        raise InvalidArgument(f"{name}={ranks!r} is not a list of ranks") from None
    return [convert_integer(rank, element_name) for rank in elements]


def convert_batches(batches: Batches, settings: _native.ClusterSettings) -> ConvertedBatches:
    if not isinstance(batches, (dict, Mapping)):
        raise InvalidArgument("batches must map ranks to (x, topk_idx, topk_weights)")
    if is_tracing():
        raise InvalidArgument(
            "torch.jit.trace and make_fx would record the results of a Hulmesh call as "
            "constants; use torch.compile"
        )
    native_batches, dtype, has_tokens = [], None, False
    host_batches = dict(batches)
    devices: dict[int, Device] = dict.fromkeys(batches)
    for rank, batch in batches.items():
        try:
            number = convert_integer(rank, "rank")
            if (native := borrow_batch(number, batch, settings)) is None:
                host_batches[rank], devices[rank] = copy_to_host(batch)
                native = convert_batch(number, host_batches[rank], settings)
        except ValueError as error:
            raise InvalidArgument(f"rank {rank}: {error}") from None
        native_batches.append(native)
        # A batch without tokens decides the type only if no other does.
        batch_dtype = "bf16" if native[3] is None else identify_rows(native[2:4])[0]
        if not has_tokens:
            dtype, has_tokens = batch_dtype, native[1] > 0
        elif native[1] > 0 and dtype != batch_dtype:
            raise InvalidArgument(f"rank {rank} has {batch_dtype} rows, but another has {dtype}")
    return ConvertedBatches(host_batches, devices, native_batches, dtype, has_tokens)
