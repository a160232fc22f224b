"""The connection to a cluster."""

import atexit
import contextlib
import logging
import operator
import os
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Self, TypeAlias, TypeVar

import numpy as np

from hulmesh import _native
from hulmesh._arrays import (
    Array,
    Rows,
    contains_tensor,
    convert_batch,
    convert_bf16_rows,
    unpack_rows,
)
from hulmesh._torch_support import run_eagerly, select_gradient_inputs
from hulmesh.errors import Error, InvalidArgument, OutcomeUnknown, StepTicket
from hulmesh.results import OutputFormat, RankResult, StepOutcome, StepResult, convert_rank_output
from hulmesh.steps import DispatchHandle, PendingStep

Batches: TypeAlias = Mapping[int, tuple[Rows, Array, Array]]
ExpertFunction: TypeAlias = Callable[[int, int, Rows], Array]
PlacementFunction: TypeAlias = Callable[[int, list[list[int]]], None]

_Step = TypeVar("_Step")
_logger = logging.getLogger("hulmesh")


def _convert_integer(value: Any, name: str, minimum: int = -(2**31), limit: int = 2**31) -> int:
    with contextlib.suppress(TypeError):
        if minimum <= (integer := operator.index(value)) < limit:
            return integer
    raise InvalidArgument(f"{name}={value!r} is not an integer in [{minimum}, {limit})")


def _convert_step(step: int) -> int:
    return _convert_integer(step, "step", 0, 2**64)


def _convert_timeout(timeout: float | None) -> float | None:
    return None if timeout is None else float(timeout)


def _wrap_expert_function(
    expert_fn: ExpertFunction, settings: _native.ClusterSettings, as_tensor: bool
) -> Callable[[int, int, Any], Any]:
    if as_tensor:
        import torch

        # The gradient mode belongs to a thread, so the caller's does not reach the expert threads.
        expert_fn = torch.no_grad()(expert_fn)

    def run_expert(layer: int, expert: int, packed: Any) -> Any:
        try:
            output = expert_fn(layer, expert, unpack_rows(packed, settings, as_tensor))
            row_count = memoryview(packed).nbytes // settings.row_bytes
            name = "the output of expert_fn"
            return convert_bf16_rows(output, name, row_count, settings.hidden_size)
        except Exception:
            _logger.exception("expert %d of layer %d failed; its tokens are refused", expert, layer)
            raise

    return run_expert


class Client:
    """A connection to the nodes of some ranks; see `connect`. Thread-safe.

    `ranks` lists the ranks in ascending order, and `settings` describes the cluster. A `timeout` is
    in seconds; None selects that of `connect`.
    """

    def __init__(self, native: _native.Client, tensors: bool) -> None:
        self.ranks = native.get_ranks()
        self.settings = native.get_settings()
        self._native: _native.Client | None = native
        self._tensors = tensors
        self._process_id = os.getpid()
        self._open_steps: weakref.WeakSet[PendingStep | DispatchHandle] = weakref.WeakSet()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Cancels the steps in flight, ends `serve` and disconnects. Not for `expert_fn`."""
        native, self._native = self._native, None
        if native is None or os.getpid() != self._process_id:
            return
        atexit.unregister(self.close)
        native.stop_serving()
        for step in list(self._open_steps):
            step.cancel()

    @run_eagerly
    def exchange(
        self,
        batches: Batches,
        layer: int = 0,
        *,
        allow_refused: bool = False,
        timeout: float | None = None,
    ) -> StepResult:
        """Sends each token to its experts and returns the weighted sums of their outputs.

        `batches` maps ranks to `(x, topk_idx, topk_weights)`; an omitted rank has no tokens. `x` is
        [tokens, hidden] BF16 or an FP8 pair `(values, scales)`, and the others are [tokens, top_k].
        Results are tensors if `x` is one. Raises StepFailed, OutcomeUnknown, or, unless
        `allow_refused`, TokensRefused. InvalidArgument also fails the step for the group's other
        clients.
        """
        step = self.submit(batches, layer, allow_refused=allow_refused, timeout=timeout, copy=False)
        try:
            return step.result()
        finally:
            step.cancel()

    @run_eagerly
    def submit(
        self,
        batches: Batches,
        layer: int = 0,
        *,
        allow_refused: bool = False,
        timeout: float | None = None,
        copy: bool = True,
    ) -> PendingStep:
        """Starts an `exchange` and returns at once. A step beyond the window waits its turn.

        With `copy=False`, the inputs must stay unchanged until the step has completed.
        """
        native, output_format = self._start_step(
            _native.Client.submit, batches, layer, allow_refused, timeout, copy
        )
        step = PendingStep(native, output_format)
        self._open_steps.add(step)
        return step

    @run_eagerly
    def dispatch(
        self,
        batches: Batches,
        layer: int = 0,
        *,
        allow_refused: bool = False,
        timeout: float | None = None,
    ) -> DispatchHandle:
        """Sends the tokens, and returns those that arrived for the experts of this client's ranks.

        The arguments are those of `exchange`; `timeout` covers the step until `combine` returns.
        Needs `--expert-mode client` and a group that includes the hosts of the chosen experts.
        """
        native, output_format = self._start_step(
            _native.Client.dispatch, batches, layer, allow_refused, timeout, True
        )
        handle = DispatchHandle(native, output_format)
        self._open_steps.add(handle)
        return handle

    @run_eagerly
    def combine(
        self, terms: Mapping[int, Array], handle: DispatchHandle, *, timeout: float | None = None
    ) -> StepResult:
        """Adds up `terms` at the tokens' sources. Returns and raises as `exchange` does.

        `terms` maps each rank that received rows to weighted BF16 rows: one per received row, or
        one per entry of its `topk_idx` that is not -1, in row-major order.
        """
        if not isinstance(handle, DispatchHandle) or handle not in self._open_steps:
            raise InvalidArgument("handle was not returned by this client's dispatch")
        return handle._combine(terms, _convert_timeout(timeout))

    def reject_step(self, reason: str, *, timeout: float | None = None) -> None:
        """Fails the group's next step with `reason`, for a caller that cannot make its batches."""
        self._get_native().reject_step(str(reason), _convert_timeout(timeout))

    def serve(self, timeout: float | None = None) -> None:
        """Blocks until `stop_serving`, `close` or `timeout` (None: forever). Raises ExpertFailed.

        Experts are served in the background with or without this call.
        """
        self._get_native().serve(_convert_timeout(timeout))

    def stop_serving(self) -> None:
        """Makes all current and later calls of `serve` return."""
        self._get_native().stop_serving()

    def get_outcome(
        self, ticket: StepTicket | OutcomeUnknown | PendingStep, *, timeout: float | None = None
    ) -> StepOutcome:
        """Returns the final outcome of a step. Raises OutcomeUnknown or ResultExpired.

        A step that no machine has in flight is recorded as failed.
        """
        if isinstance(ticket, OutcomeUnknown | PendingStep):
            ticket = ticket.ticket
        if not isinstance(ticket, Sequence):
            raise InvalidArgument(
                f"ticket={ticket!r} is not a StepTicket, an OutcomeUnknown or a PendingStep"
            )
        return StepOutcome(*self._get_native().get_outcome(ticket, _convert_timeout(timeout)))

    @run_eagerly
    def fetch(self, step: int, rank: int, *, timeout: float | None = None) -> RankResult:
        """Reads the stored results of any rank through any live node.

        Raises StepFailed, RankLost, ResultExpired, ResultLost or Unavailable.
        """
        output = self._get_native().fetch(
            _convert_step(step), _convert_integer(rank, "rank"), _convert_timeout(timeout)
        )
        return convert_rank_output(output, OutputFormat(self.settings, self._tensors))

    def release(self, step: int, *, timeout: float | None = None) -> None:
        """Frees the stored results of all ranks of `step`."""
        self._get_native().release(_convert_step(step), _convert_timeout(timeout))

    def get_placement(self, *, timeout: float | None = None) -> list[list[int]]:
        """Returns the `physical_to_logical_map` in use: one row, or one per layer."""
        return self._get_native().get_placement(_convert_timeout(timeout))

    def apply_placement(
        self, placement: Sequence[Sequence[int]], *, timeout: float | None = None
    ) -> None:
        """Installs a `physical_to_logical_map` between two steps."""
        limit = self.settings.expert_count
        rows = [
            [_convert_integer(expert, "placement expert", -1, limit) for expert in row]
            for row in np.atleast_2d(np.asarray(placement)).tolist()
        ]
        self._get_native().apply_placement(rows, _convert_timeout(timeout))

    def _get_native(self) -> _native.Client:
        native = self._native
        if native is None:
            raise Error("the client is closed")
        if os.getpid() != self._process_id:
            raise Error(f"the client belongs to process {self._process_id}; connect after the fork")
        return native

    def _convert_batches(self, batches: Batches, copy: bool) -> list["_native.Batch"]:
        if not isinstance(batches, Mapping):
            raise InvalidArgument("batches must map ranks to (x, topk_idx, topk_weights)")
        converted = []
        for rank, batch in batches.items():
            try:
                index = _convert_integer(rank, "rank")
                converted.append(convert_batch(index, batch, self.settings, copy))
            except ValueError as error:
                raise InvalidArgument(f"rank {rank}: {error}") from None
        return converted

    def _start_step(
        self,
        start: Callable[..., _Step],
        batches: Batches,
        layer: int,
        allow_refused: bool,
        timeout: float | None,
        copy: bool,
    ) -> tuple[_Step, OutputFormat]:
        seconds = None
        try:
            seconds = _convert_timeout(timeout)
            layer = _convert_integer(layer, "layer")
            converted = self._convert_batches(batches, copy)
        except Exception as error:
            # The call uses up its sequence number, so that the group stays in step.
            self._get_native().reject_step(str(error), seconds)
            raise
        as_tensor = self._tensors or any(contains_tensor(batch[0]) for batch in batches.values())
        inputs = select_gradient_inputs(batches.values())
        native = start(self._get_native(), converted, layer, seconds, bool(allow_refused))
        return native, OutputFormat(self.settings, as_tensor or bool(inputs), inputs)


def connect(
    state_dir: str | os.PathLike[str],
    ranks: Iterable[int] = (),
    *,
    world: Iterable[int] | None = None,
    group_name: str = "",
    expert_fn: ExpertFunction | None = None,
    placement_fn: PlacementFunction | None = None,
    expert_concurrency: int = 1,
    tensors: bool = False,
    timeout: float = 60,
) -> Client:
    """Connects to the cluster of `state_dir`. Raises Unavailable if all of `ranks` are dead.

    Args:
        ranks: The machines whose tokens the client submits and whose experts it serves. A client
            without ranks can make every call except a step.
        world: The ranks of all clients that take each step together. They pass the same `world`
            and `group_name` and make the same sequence of calls. By default, `ranks`.
        expert_fn: `expert_fn(layer, expert, rows)` returns the unweighted BF16 outputs of `rows`.
            It runs on background threads, at most `expert_concurrency` calls at a time. Needs
            `--expert-mode client`.
        placement_fn: `placement_fn(rank, experts)` prepares `rank` for the experts (one list, or
            one per layer) of a new placement. An exception prevents the placement.
        tensors: Gives `expert_fn` and the caller PyTorch tensors in place of NumPy arrays.
        timeout: Seconds for connecting, and the default of every call.
    """
    directory = os.fsencode(state_dir)
    expert_callback = None
    if expert_fn is not None:
        # Requests can arrive before the connection returns, so the settings are read first.
        settings = connect(state_dir, timeout=timeout).settings
        expert_callback = _wrap_expert_function(expert_fn, settings, tensors)
    native = _native.connect(
        directory,
        [_convert_integer(rank, "rank") for rank in ranks],
        [_convert_integer(rank, "world rank") for rank in (() if world is None else world)],
        group_name,
        expert_callback,
        placement_fn,
        _convert_integer(expert_concurrency, "expert_concurrency", 1, 1025),
        float(timeout),
    )
    client = Client(native, tensors)
    if expert_fn is not None:
        # Keeps the worker alive until `close`, and stops its threads while Python still runs.
        atexit.register(client.close)
    return client
