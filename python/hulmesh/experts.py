"""The functions of a worker, and how the native client calls them."""

import contextlib
import logging
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeAlias

from hulmesh import _native
from hulmesh._arrays import Array, Rows, borrow_bf16_rows, is_tensor, resolve_tensor, unpack_rows
from hulmesh._devices import Device, copy_to_device, copy_to_host
from hulmesh.errors import InvalidArgument

# Takes layer, expert and rows.
ExpertFunction: TypeAlias = Callable[[int, int, Rows], Array]
# Takes layer, experts, their row counts, and the rows grouped by expert.
BatchedExpertFunction: TypeAlias = Callable[[int, list[int], list[int], Rows], Array]
# Takes a rank and lists of experts.
PlacementFunction: TypeAlias = Callable[[int, list[list[int]]], object]

_logger = logging.getLogger("hulmesh")


@dataclass
class Worker:
    """Holds the functions, which the garbage collector would not find in the native client."""

    expert_fn: ExpertFunction | None
    batched_expert_fn: BatchedExpertFunction | None
    weight_functions: list[PlacementFunction | None]  # Prepare, load, drop.
    as_tensor: bool
    device: Device  # Of the rows that the expert function gets.
    is_trainable: bool  # The expert function runs on the caller's thread, and serves no other job.

    def __post_init__(self) -> None:
        if self.expert_fn is not None and self.batched_expert_fn is not None:
            raise InvalidArgument("expert_fn and batched_expert_fn are both set; pass one of them")
        if self.is_trainable and any(self.weight_functions):
            raise InvalidArgument(
                "trainable=True fixes the placement; pass no placement_fn, load_fn or drop_fn"
            )
        self._stream = None
        if self.device is not None:
            import torch

            self._stream = torch.cuda.current_stream(self.device)

    def is_serving(self) -> bool:
        has_function = self.expert_fn is not None or self.batched_expert_fn is not None
        return has_function and not self.is_trainable

    def set_callbacks(self, options: _native.ClientOptions) -> None:
        if self.is_trainable:
            return
        options.set_expert_callbacks(
            None if self.expert_fn is None else self._run_experts,
            None if self.batched_expert_fn is None else self._run_experts,
        )
        options.set_weight_callbacks(*map(self._make_weight_callback, range(3)))

    def clear(self) -> None:
        self.expert_fn = self.batched_expert_fn = None
        self.weight_functions = []

    def _call_function(self, layer: int, experts: Any, rows: Rows) -> Array:
        """`experts` is one expert, or a pair of lists: the experts and their row counts. `rows` and
        the result are on the host."""
        rows = copy_to_device(rows, self.device)
        if self.expert_fn is not None:
            return copy_to_host(self.expert_fn(layer, experts, rows))[0]
        assert self.batched_expert_fn is not None
        return copy_to_host(self.batched_expert_fn(layer, experts[0], experts[1], rows))[0]

    def compute_outputs(
        self, layer: int, experts: list[int], row_counts: list[int], rows: Rows
    ) -> Array:
        """Calls the expert function of a trainable client, as a BatchedExpertFunction."""
        import torch

        def compute_output(argument: Any, part: Rows) -> Array:
            output = self._call_function(layer, argument, part)
            if is_tensor(output):
                output = resolve_tensor(output, "the output of the expert function")
            shape = (part[0] if isinstance(part, tuple) else part).shape
            if not is_tensor(output) or output.dtype != torch.bfloat16 or output.shape != shape:
                raise InvalidArgument(
                    f"the output of the expert function is a {type(output).__name__} with dtype "
                    f"{getattr(output, 'dtype', None)} and shape {getattr(output, 'shape', None)}; "
                    f"expected a torch.bfloat16 tensor of shape {list(shape)}"
                )
            return output

        if self.batched_expert_fn is not None:
            return compute_output((experts, row_counts), rows)
        if self.expert_fn is None:
            raise InvalidArgument(f"experts {experts} have tokens, but the client has no expert_fn")
        if isinstance(rows, tuple):
            parts = list(zip(*(each.split(row_counts) for each in rows), strict=True))
        else:
            parts = rows.split(row_counts)
        # The function's next call may reuse the memory of its output.
        return torch.cat(
            [compute_output(*each).clone() for each in zip(experts, parts, strict=True)]
        )

    def _use_stream(self) -> contextlib.AbstractContextManager[Any]:
        """A new thread has the default stream, which is unordered with the caller's."""
        if self._stream is None:
            return contextlib.nullcontext()
        import torch

        return torch.cuda.stream(self._stream)

    def _make_weight_callback(self, index: int) -> Callable[[int, list[list[int]]], None] | None:
        def call_function(rank: int, experts: list[list[int]]) -> None:
            function = self.weight_functions[index]
            assert function is not None
            try:
                with self._use_stream():
                    function(rank, experts)
            except Exception:
                _logger.exception("rank %d failed to change its experts", rank)
                raise

        return None if self.weight_functions[index] is None else call_function

    def _run_experts(
        self, layer: int, experts: Any, packed: Any, dtype: str, hidden_size: int
    ) -> Any:
        try:
            if self.as_tensor:
                import torch

                # The mode belongs to a thread, so the caller's does not reach the expert threads.
                if torch.is_grad_enabled():
                    torch.set_grad_enabled(False)
                    # Applies the caller's thread count. Until then, matrix products on a new
                    # thread start a thread for each core.
                    torch.get_num_threads()
            rows = unpack_rows(packed, dtype, hidden_size, self.as_tensor)
            row_count = (rows if dtype == "bf16" else rows[0]).shape[0]
            with self._use_stream():
                output = self._call_function(layer, experts, rows)
            name = "the output of the expert function"
            return borrow_bf16_rows(output, name, row_count, hidden_size)
        except Exception:
            names = f"expert {experts}" if isinstance(experts, int) else f"experts {experts[0]}"
            _logger.exception("%s of layer %d failed", names, layer)
            raise
