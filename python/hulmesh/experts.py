"""The functions of a worker, and how the native client calls them."""

import contextlib
import logging
import math
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, TypeAlias

from hulmesh import _native
from hulmesh._arrays import Array, Rows, borrow_bf16_rows, unpack_rows
from hulmesh._devices import Device, copy_to_device, copy_to_host
from hulmesh.errors import Unavailable

# Takes layer, expert and rows.
ExpertFunction: TypeAlias = Callable[[int, int, Rows], Array]
# Takes layer, experts, their row counts, and the rows grouped by expert.
BatchedExpertFunction: TypeAlias = Callable[[int, list[int], list[int], Rows], Array]
# Takes a rank and lists of experts.
PlacementFunction: TypeAlias = Callable[[int, list[list[int]]], object]
ReplicaFunction: TypeAlias = Callable[[int, _native.ReplicaStatus], None]

_DROP_FUNCTION_INDEX = 2

_logger = logging.getLogger("hulmesh")


@dataclass
class Worker:
    """Holds the functions, which the garbage collector would not find in the native client."""

    expert_fn: ExpertFunction | None
    batched_expert_fn: BatchedExpertFunction | None
    weight_functions: list[Callable[..., object] | None]  # Prepare, load, drop, check replicas.
    as_tensor: bool
    device: Device  # Of the rows that the expert function gets.
    concurrency: int

    def __post_init__(self) -> None:
        self.drop_lock = threading.Lock()  # Held by `drop_fn`, and by calls outside of steps.
        self._call_slots = threading.Semaphore(self.concurrency)
        self._waiter_lock = threading.Lock()  # Held by the thread that gets the next free slot.
        self._stream = None
        if self.device is not None:
            import torch

            self._stream = torch.cuda.current_stream(self.device)

    def has_experts(self) -> bool:
        return self.expert_fn is not None or self.batched_expert_fn is not None

    def set_callbacks(self, options: _native.ClientOptions) -> None:
        options.set_expert_callbacks(
            None if self.expert_fn is None else self._run_experts,
            None if self.batched_expert_fn is None else self._run_experts,
        )
        options.set_weight_callbacks(*map(self._make_weight_callback, range(4)))

    def clear(self) -> None:
        self.expert_fn = self.batched_expert_fn = None
        self.weight_functions = []

    def wait_for_caller_stream(self) -> None:
        """The caller may have enqueued an update of the experts on another stream than theirs."""
        if self.device is not None:
            import torch

            torch.cuda.current_stream(self.device).synchronize()

    @contextlib.contextmanager
    def reserve_call(self, timeout: float) -> Iterator[None]:
        """Applies `concurrency`, also to the calls that the native client does not make."""
        if not self._acquire_slot(min(timeout, threading.TIMEOUT_MAX)):
            raise Unavailable(f"other calls of the expert function have not ended in {timeout=}")
        try:
            with self._use_stream():
                yield
        finally:
            self._call_slots.release()

    def call_function(self, layer: int, experts: Any, rows: Rows) -> Array:
        """`experts` is one expert, or a pair of lists: the experts and their row counts. `rows` and
        the result are on the host."""
        rows = copy_to_device(rows, self.device)
        if self.expert_fn is not None:
            return copy_to_host(self.expert_fn(layer, experts, rows))[0]
        assert self.batched_expert_fn is not None
        return copy_to_host(self.batched_expert_fn(layer, experts[0], experts[1], rows))[0]

    def get_differentiable_function(self, timeout: float) -> BatchedExpertFunction | None:
        if not self.as_tensor or not self.has_experts():
            return None
        import torch

        def compute_output(layer: int, experts: Any, rows: Rows) -> Array:
            """Copies an output without a graph, whose memory the function's next call may reuse."""
            output = torch.as_tensor(self.call_function(layer, experts, rows), device="cpu")
            return output if output.requires_grad else output.clone()

        def run_experts(layer: int, experts: list[int], row_counts: list[int], rows: Rows) -> Array:
            with self.reserve_call(timeout):
                if self.expert_fn is None:
                    return compute_output(layer, (experts, row_counts), rows)
                pairs = zip(experts, rows.split(row_counts), strict=True)
                outputs = [compute_output(layer, *pair) for pair in pairs]
            return torch.cat(outputs)

        return run_experts

    def _acquire_slot(self, timeout: float) -> bool:
        """With a semaphore alone, a thread can release a slot and take it before a waiting one."""
        start_time = time.monotonic()
        if not self._waiter_lock.acquire(timeout=timeout):
            return False
        try:
            return self._call_slots.acquire(timeout=timeout - (time.monotonic() - start_time))
        finally:
            self._waiter_lock.release()

    def _use_stream(self) -> contextlib.AbstractContextManager[Any]:
        """A new thread has the default stream, which is unordered with the caller's."""
        if self._stream is None:
            return contextlib.nullcontext()
        import torch

        return torch.cuda.stream(self._stream)

    def _make_weight_callback(self, index: int) -> Callable[[int, Any], None] | None:
        def call_function(rank: int, argument: Any) -> None:
            function = self.weight_functions[index]
            assert function is not None
            lock: Any = (
                self.drop_lock if index == _DROP_FUNCTION_INDEX else contextlib.nullcontext()
            )
            try:
                with lock, self._use_stream():
                    function(rank, argument)
            except Exception:
                _logger.exception("rank %d failed to change its experts", rank)
                raise

        return None if self.weight_functions[index] is None else call_function

    def _run_experts(
        self,
        layer: int,
        experts: Any,
        packed: Any,
        is_fp8: bool,
        hidden_size: int,
        store_output: Callable[[Any], None],
    ) -> None:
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
            # The function may reuse its output, so its next call must wait for the copy.
            with self.reserve_call(math.inf) if self.as_tensor else contextlib.nullcontext():
                output = self.call_function(layer, experts, rows)
                name = "the output of the expert function"
                store_output(borrow_bf16_rows(output, name, row_count, hidden_size))
        except Exception:
            names = f"expert {experts}" if isinstance(experts, int) else f"experts {experts[0]}"
            _logger.exception("%s of layer %d failed", names, layer)
            raise
