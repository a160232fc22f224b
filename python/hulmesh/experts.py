"""The functions of a worker, and how the native client calls them."""

import functools
import logging
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeAlias

from hulmesh import _native
from hulmesh._arrays import Array, Rows, borrow_bf16_rows, unpack_rows
from hulmesh._devices import Device, copy_to_device, copy_to_host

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
    weight_functions: list[PlacementFunction | None]  # To prepare, load and drop.
    as_tensor: bool
    device: Device  # Of the rows that the expert function gets.

    def has_experts(self) -> bool:
        return self.expert_fn is not None or self.batched_expert_fn is not None

    def set_callbacks(self, options: _native.ClientOptions) -> None:
        options.set_expert_callbacks(
            None if self.expert_fn is None else self._run_experts,
            None if self.batched_expert_fn is None else self._run_experts,
        )
        options.set_weight_callbacks(*map(self._make_weight_callback, range(3)))

    def clear(self) -> None:
        self.expert_fn = self.batched_expert_fn = None
        self.weight_functions = []

    def get_differentiable_function(self) -> BatchedExpertFunction | None:
        if not self.as_tensor or not self.has_experts():
            return None
        if self.expert_fn is None:
            return functools.partial(self._call_on_device, self.batched_expert_fn)
        import torch

        expert_fn = functools.partial(self._call_on_device, self.expert_fn)

        def run_in_turn(layer: int, experts: list[int], row_counts: list[int], rows: Rows) -> Array:
            pairs = zip(experts, rows.split(row_counts), strict=True)
            return torch.cat(
                [torch.as_tensor(expert_fn(layer, *pair), device="cpu") for pair in pairs]
            )

        return run_in_turn

    def _call_on_device(self, function: Any, *arguments: Any) -> Array:
        """The last of `arguments` are the rows. They and the result are on the host."""
        rows = copy_to_device(arguments[-1], self.device)
        return copy_to_host(function(*arguments[:-1], rows))[0]

    def _make_weight_callback(self, index: int) -> PlacementFunction | None:
        def call_function(rank: int, experts: list[list[int]]) -> None:
            function = self.weight_functions[index]
            assert function is not None
            try:
                function(rank, experts)
            except Exception:
                _logger.exception("rank %d failed to change its experts", rank)
                raise

        return None if self.weight_functions[index] is None else call_function

    def _run_experts(
        self, layer: int, experts: Any, packed: Any, is_fp8: bool, hidden_size: int
    ) -> Any:
        """`experts` is one expert, or a pair of lists: the experts and their row counts."""
        try:
            if self.as_tensor:
                import torch

                # The mode belongs to a thread, so the caller's does not reach the expert threads.
                if torch.is_grad_enabled():
                    torch.set_grad_enabled(False)
                    # Applies the caller's thread count. Until then, matrix products on a new
                    # thread start a thread for each core.
                    torch.get_num_threads()
            rows = unpack_rows(packed, is_fp8, hidden_size, self.as_tensor)
            row_count = (rows[0] if is_fp8 else rows).shape[0]
            if self.expert_fn is not None:
                output = self._call_on_device(self.expert_fn, layer, experts, rows)
            else:
                output = self._call_on_device(self.batched_expert_fn, layer, *experts, rows)
            name = "the output of the expert function"
            return borrow_bf16_rows(output, name, row_count, hidden_size)
        except Exception:
            names = f"expert {experts}" if isinstance(experts, int) else f"experts {experts[0]}"
            _logger.exception("%s of layer %d failed", names, layer)
            raise
