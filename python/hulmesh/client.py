"""The connection to a cluster."""

import atexit
import contextlib
import math
import operator
import os
import signal
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple, Self, TypeAlias

import numpy as np

from hulmesh import _native
from hulmesh._arrays import Array, Rows, contains_tensor, convert_batch
from hulmesh._devices import Device, copy_to_host, resolve_device
from hulmesh._iterations import INDEX_LIMIT, Iteration
from hulmesh._torch_support import is_recording_gradients, is_tracing, needs_gradient, run_eagerly
from hulmesh.errors import (
    Error,
    FailureReason,
    InvalidArgument,
    OutcomeUnknown,
    ResultExpired,
    StepFailed,
    StepTicket,
    Unavailable,
)
from hulmesh.experts import (
    BatchedExpertFunction,
    ExpertFunction,
    PlacementFunction,
    ReplicaFunction,
    Worker,
)
from hulmesh.results import (
    OutputFormat,
    RankResult,
    StepOutcome,
    StepResult,
    call_with_refusals,
    wait_for_result,
)
from hulmesh.steps import DispatchHandle, PendingStep, convert_seconds, is_interrupt

Batches: TypeAlias = Mapping[int, tuple[Rows, Array, Array]]
_Recorder: TypeAlias = Callable[[dict[int, RankResult]], None]

_MAX_SLOT_COUNT = 8192
_BARRIER_LABEL = 2**64 - 2**56  # Below those of the backward steps.
_MIN_OUTCOME_TIMEOUT = 5  # For the outcome of a barrier step that has used up the call's timeout.


class _Call(NamedTuple):
    batches: Batches  # On the host.
    devices: dict[int, Device] | None  # As in OutputFormat.
    native_batches: list["_native.Batch"]
    options: "_native.StepOptions"
    failed_barrier: "_native.PendingStep | None"  # If set, it is the step of the call.
    record_gradient: _Recorder | None  # As in OutputFormat.


def _convert_integer(value: Any, name: str, minimum: int = -(2**31), limit: int = 2**31) -> int:
    try:
        if minimum <= (integer := operator.index(value)) < limit:
            return integer
    except TypeError:
        pass
    raise InvalidArgument(f"{name}={value!r} is not an integer in [{minimum}, {limit})")


def _convert_unsigned(value: int, name: str) -> int:
    return _convert_integer(value, name, 0, 2**64)


def _validate_flag(value: Any, name: str) -> None:
    try:
        bool(value)
    except (TypeError, ValueError, RuntimeError):
        raise InvalidArgument(f"{name}={value!r} has no truth value") from None


def _convert_timeout(timeout: float | None) -> float | None:
    return None if timeout is None else convert_seconds(timeout)


def _convert_ranks(ranks: Iterable[int], name: str, element_name: str) -> list[int]:
    try:
        elements = iter(ranks)
    except TypeError:
        raise InvalidArgument(f"{name}={ranks!r} is not a list of ranks") from None
    return [_convert_integer(rank, element_name) for rank in elements]


def is_failure(exception: object) -> bool:
    """Returns False for None, and for a SystemExit that reports success."""
    return bool(exception.code) if isinstance(exception, SystemExit) else exception is not None


class Client:
    """A connection to the nodes of some ranks; see `connect`. Thread-safe.

    `ranks` lists the ranks in ascending order, and `settings` describes the cluster. A `timeout` is
    in seconds; None selects that of `connect`.
    """

    def __init__(
        self, native: _native.Client, state_dir: str, worker: Worker, timeout: float
    ) -> None:
        self.ranks = native.get_ranks()
        self.settings = native.get_settings()
        self._native = native
        self._world = set(self.ranks)
        self._state_dir = state_dir
        self._worker = worker
        self._timeout = timeout
        self._process_id = os.getpid()
        self._placement_pin: Client | None = None
        self._trained_placement: list[list[int]] | None = None
        self._orders_updates = False  # Whether a backward pass sets `_needs_barrier`.
        self._needs_barrier = False
        self._unresolved_barrier: _native.PendingStep | None = None  # See `_resolve_barrier_step`.
        self._backward_route: Any = None  # A weak reference to the latest with an open step.
        _open_clients.add(self)
        if worker.has_experts():
            _serving_clients.add(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, exception: object, traceback: object) -> None:
        self.close(wait=not is_failure(exception))

    def close(self, *, wait: bool = True) -> None:
        """Ends `serve` and disconnects. No function of the worker runs afterwards.

        With `wait`, first waits for the steps in flight, and raises a failure that no call has
        reported. Otherwise cancels them. Not for an expert function.
        """
        if os.getpid() != self._process_id:
            return
        try:
            self._native.close() if wait else self._native.abort()
        except BaseException as error:
            # After an interrupt, or in a function of the worker, its threads are still running.
            if isinstance(error, Error) and not isinstance(error, InvalidArgument):
                self._release_resources()
            elif self._placement_pin is not None:
                self._placement_pin.close(wait=False)
            raise
        self._release_resources()

    @run_eagerly
    def exchange(
        self,
        batches: Batches,
        layer: int = 0,
        *,
        allow_refused: bool = False,
        timeout: float | None = None,
        label: int = 0,
    ) -> StepResult:
        """Sends each token to its experts and returns the weighted sums of their outputs.

        `batches` maps ranks to `(x, topk_idx, topk_weights)`; an omitted rank has no tokens. `x` is
        [tokens, hidden] BF16 or an FP8 pair `(values, scales)`, and the others are [tokens, top_k].
        Results are tensors if `x` is one or is on a GPU, and are on its device. The step fails
        unless all ranks pass the same `layer` and `label`. Raises StepFailed, OutcomeUnknown, or,
        unless `allow_refused`, TokensRefused. InvalidArgument also fails the step for the group's
        other clients.
        """
        call = self._convert_call(batches, layer, allow_refused, timeout, label)
        try:
            output_format = self._make_exchange_format(call)
            if call.failed_barrier is not None:
                return wait_for_result(call.failed_barrier.wait, output_format)
            return wait_for_result(
                lambda: self._native.exchange(call.native_batches, call.options), output_format
            )
        except BaseException as error:
            self._record_interrupt(error)
            raise

    @run_eagerly
    def submit(
        self,
        batches: Batches,
        layer: int = 0,
        *,
        allow_refused: bool = False,
        timeout: float | None = None,
        label: int = 0,
        copy: bool = True,
    ) -> PendingStep:
        """Starts an `exchange` and returns at once. A step beyond the window waits its turn.

        With `copy=False`, the inputs must stay unchanged until the step has its outputs. The first
        call after a backward pass waits until all ranks have made it.
        """
        call = self._convert_call(batches, layer, allow_refused, timeout, label, copy=copy)
        try:
            native = call.failed_barrier or self._native.submit(
                call.native_batches, call.options, bool(copy)
            )
            return PendingStep(native, self._make_exchange_format(call))
        except BaseException as error:
            self._record_interrupt(error)
            raise

    @run_eagerly
    def synchronize(self, *, timeout: float | None = None) -> list[int]:
        """Waits until all earlier steps are acknowledged, and returns the ranks that they lost.

        Raises the first failure that no call has reported. After a failure, the next call pairs
        with the other ranks' next call after their `synchronize`.
        """
        output_format = OutputFormat(self.settings, self._worker.as_tensor)
        try:
            lost_ranks = call_with_refusals(
                lambda: self._native.synchronize(_convert_timeout(timeout)), output_format
            )
        except StepFailed:
            self._forget_barrier_step()
            raise
        except BaseException as error:
            self._record_interrupt(error)
            raise
        self._forget_barrier_step()
        return lost_ranks

    @run_eagerly
    def dispatch(
        self,
        batches: Batches,
        layer: int = 0,
        *,
        allow_refused: bool = False,
        timeout: float | None = None,
        label: int = 0,
    ) -> DispatchHandle:
        """Sends the tokens, and returns those that arrived for the experts of this client's ranks.

        The arguments are those of `exchange`. Needs `--expert-mode client` and a group that
        includes the hosts of the chosen experts.
        """
        call = self._convert_call(batches, layer, allow_refused, timeout, label, is_exchange=False)
        try:
            if call.failed_barrier is not None:
                call.failed_barrier.wait()  # Raises its error.
            native = self._native.dispatch(call.native_batches, call.options)
            has_gradient = needs_gradient(call.batches.values())
            as_tensor = has_gradient or self._returns_tensors(call)
            handle = DispatchHandle(
                native, OutputFormat(self.settings, as_tensor, None, call.devices)
            )
            if as_tensor and is_recording_gradients():
                from hulmesh._client_gradients import TwoCallRecorder

                handle._recorder = TwoCallRecorder(
                    self, call.batches, layer, handle._received, has_gradient
                )
            handle._move_to_devices()
            return handle
        except BaseException as error:
            self._record_interrupt(error)
            raise

    @run_eagerly
    def combine(
        self, terms: Mapping[int, Array], handle: DispatchHandle, *, timeout: float | None = None
    ) -> StepResult:
        """Adds up `terms` at the tokens' sources. Returns and raises as `exchange` does.

        `terms` maps each rank that received rows to weighted BF16 rows: one per received row, or
        one per entry of its `topk_idx` that is not -1, in row-major order. The default `timeout` is
        that of `dispatch`. Discards the handles of this thread's earlier dispatches.
        """
        return self.submit_combine(terms, handle, timeout=timeout).result()

    @run_eagerly
    def submit_combine(
        self, terms: Mapping[int, Array], handle: DispatchHandle, *, timeout: float | None = None
    ) -> PendingStep:
        """Starts a `combine`. With `get_outputs`, handles can be combined in any shared order."""
        if not isinstance(handle, DispatchHandle):
            raise InvalidArgument(f"handle={handle!r} was not returned by dispatch")
        if not isinstance(terms, Mapping):
            raise InvalidArgument(f"terms of type {type(terms).__name__} must map ranks to rows")
        try:
            terms = {_convert_integer(rank, "rank"): rows for rank, rows in terms.items()}
            return handle._submit_combine(self._native, terms, _convert_timeout(timeout))
        except BaseException as error:
            self._record_interrupt(error)
            raise

    def run_iteration(
        self, index: int, *, allow_lost_ranks: bool = False, timeout: float | None = None
    ) -> contextlib.AbstractContextManager[None]:
        """Returns a context manager whose block commits on all ranks of the job, or on none.

        Entering waits until all ranks have passed the same `index`, which must not decrease. A rank
        that is behind raises IterationFailed. Leaving waits until all steps are acknowledged and
        all blocks have ended without an exception. Otherwise each rank raises: IterationFailed in
        place of a step's error, and any other exception unchanged. OutcomeUnknown means that the
        commit's outcome is unknown. `timeout` applies to each of the two steps.

        A lost rank fails the iteration. With `allow_lost_ranks` on all ranks, the others commit.
        """
        seconds = convert_seconds(self._timeout if timeout is None else timeout)
        index = _convert_integer(index, "index", 0, INDEX_LIMIT)
        _validate_flag(allow_lost_ranks, "allow_lost_ranks")
        return Iteration(self, index, allow_lost_ranks, seconds)

    def reject_step(self, reason: str, *, timeout: float | None = None, label: int = 0) -> None:
        """Fails the group's next step with `reason`, for a caller that cannot make its batches."""
        message, seconds, checked_label = "", None, 0
        try:
            message = str(reason).encode(errors="backslashreplace").decode()
            seconds = _convert_timeout(timeout)
            checked_label = _convert_unsigned(label, "label")
        finally:  # An invalid argument uses up the call's number too.
            self._clear_barrier_request()
            self._native.reject_step(message, (0, seconds, False, None, checked_label))

    def serve(self, timeout: float | None = None) -> None:
        """Blocks until `stop_serving`, `close` or `timeout` (None: forever). Raises ExpertFailed.

        Experts are served in the background with or without this call.
        """
        self._native.serve(_convert_timeout(timeout))

    def stop_serving(self) -> None:
        """Makes all current and later calls of `serve` return."""
        self._native.stop_serving()

    def set_model_id(
        self,
        model_id: str,
        update_fn: Callable[[], object] | None = None,
        *,
        timeout: float | None = None,
    ) -> None:
        """Changes `model_id`, and the weights with it, while the worker stays attached.

        Discards this thread's open handles, waits for the earlier steps, and calls `update_fn()`
        while no function of the worker runs. It must update all loaded experts and what later loads
        read; if it raises, the worker refuses its tokens until another call succeeds. The client's
        job continues with the new id, without a failed step if all of its ranks change at the same
        point of their calls. At the timeout, raises Unavailable if nothing has changed, and
        OutcomeUnknown if the cluster is yet to record the change.
        """
        if not isinstance(model_id, str):
            raise InvalidArgument(f"model_id={model_id!r} is not a string")
        if update_fn is not None and not callable(update_fn):
            raise InvalidArgument(f"update_fn={update_fn!r} is not callable")
        self._native.set_model_id(model_id, update_fn, _convert_timeout(timeout))

    def get_outcome(
        self, ticket: StepTicket | OutcomeUnknown | PendingStep, *, timeout: float | None = None
    ) -> StepOutcome:
        """Returns the final outcome of a step. Raises OutcomeUnknown or ResultExpired.

        A step that no machine has in flight is recorded as failed. For an undecided call of this
        client, discards the handles of this thread's earlier dispatches.
        """
        seconds = _convert_timeout(self._timeout if timeout is None else timeout)
        if isinstance(ticket, PendingStep):
            start_time = time.monotonic()
            pending, ticket = ticket, ticket._get_ticket(seconds)
            if ticket.job == 0 and ticket.call_index != 0:
                raise pending._record_wait_timeout(f"the call has no index after timeout={seconds}")
            seconds = seconds and max(seconds - (time.monotonic() - start_time), 0)
        elif isinstance(ticket, OutcomeUnknown):
            ticket = ticket.ticket
        if not isinstance(ticket, Sequence) or len(ticket) not in (2, 3):
            raise InvalidArgument(
                f"ticket={ticket!r} is not a StepTicket, an OutcomeUnknown or a PendingStep"
            )
        job, index, client = (
            _convert_unsigned(each, "ticket field") for each in StepTicket(*ticket)
        )
        step, is_committed, message, ranks, reason = self._native.get_outcome(
            (job, index, client), seconds
        )
        return StepOutcome(
            step, is_committed, message, ranks, None if is_committed else FailureReason(reason)
        )

    @run_eagerly
    def fetch(self, step: int, rank: int, *, timeout: float | None = None) -> RankResult:
        """Reads the stored results of any rank through any live node.

        Raises StepFailed, RankLost, ResultExpired, ResultLost, ResultUnreachable or Unavailable.
        """
        output = self._native.fetch(
            _convert_unsigned(step, "step"),
            _convert_integer(rank, "rank"),
            _convert_timeout(timeout),
        )
        result = RankResult(output, OutputFormat(self.settings, self._worker.as_tensor))
        result._move_to_device(self._worker.device)
        return result

    def release(self, step: int, *, timeout: float | None = None) -> None:
        """Frees the stored results of all ranks of `step`."""
        self._native.release(_convert_unsigned(step, "step"), _convert_timeout(timeout))

    def get_placement(self, *, timeout: float | None = None) -> list[list[int]]:
        """Returns the `physical_to_logical_map` in use: one row, or one per layer."""
        return self._native.get_placement(_convert_timeout(timeout))

    def apply_placement(
        self, placement: Sequence[Sequence[int]], *, timeout: float | None = None
    ) -> None:
        """Has the workers load a `physical_to_logical_map`, and returns once it is in use.

        Raises OutcomeUnknown if it may still be installed, and any other Error if it is not.
        """
        limit = self.settings.expert_count
        has_rows = isinstance(placement, list | tuple) and all(map(np.ndim, placement))
        rows = [
            [_convert_integer(expert, "placement expert", -1, limit) for expert in row]
            # NumPy has no array for rows of unequal length.
            for row in (placement if has_rows else np.atleast_2d(np.asarray(placement)).tolist())
        ]
        self._native.apply_placement(rows, _convert_timeout(timeout))

    def _take_empty_step(self, label: int, timeout: float | None) -> list[int]:
        self._clear_barrier_request()
        return self._native.exchange([], (0, timeout, False, None, label)).lost_ranks

    def _discard_backward_step(self) -> None:
        if route := self._backward_route and self._backward_route():
            route._discard_step()

    def _release_resources(self) -> None:
        _open_clients.discard(self)
        _serving_clients.discard(self)
        self._worker.clear()
        _native.release_unused_inputs()
        if self._placement_pin is not None:
            self._placement_pin.close()

    def _record_interrupt(self, error: BaseException) -> None:
        """The peers know nothing of an interrupt, so it fails the next step."""
        if is_interrupt(error):
            self._native.record_interrupt()

    def _convert_call(
        self,
        batches: Batches,
        layer: int,
        allow_refused: bool,
        timeout: float | None,
        label: int,
        is_exchange: bool = True,
        copy: bool = False,
    ) -> _Call:
        """An exception uses up the call's number, so that the group stays in step."""
        seconds, checked_label, failed_barrier, record_gradient = None, 0, None, None
        try:
            seconds = _convert_timeout(timeout)
            checked_label = _convert_unsigned(label, "label")
            layer = _convert_integer(layer, "layer")
            _validate_flag(allow_refused, "allow_refused")
            _validate_flag(copy, "copy")
            if not isinstance(batches, (dict, Mapping)):
                raise InvalidArgument("batches must map ranks to (x, topk_idx, topk_weights)")
            if is_tracing():
                raise InvalidArgument(
                    "torch.jit.trace and make_fx would record the results of a Hulmesh call as "
                    "constants; use torch.compile"
                )
            converted, is_fp8, has_tokens = [], None, False
            host_batches, devices = {}, {}
            for rank, batch in batches.items():
                try:
                    host_batches[rank], devices[rank] = copy_to_host(batch)
                    native = convert_batch(
                        _convert_integer(rank, "rank"), host_batches[rank], self.settings
                    )
                except ValueError as error:
                    raise InvalidArgument(f"rank {rank}: {error}") from None
                converted.append(native)
                # A batch without tokens decides the type only if no other does.
                if not has_tokens:
                    is_fp8, has_tokens = native[3] is not None, native[1] > 0
                elif native[1] > 0 and is_fp8 != (native[3] is not None):
                    raise InvalidArgument("some ranks have FP8 pairs and others BF16 rows")
            if is_exchange:
                record_gradient = self._prepare_gradient(host_batches, layer, bool(is_fp8))
            seconds, failed_barrier = self._resolve_barrier_step(self._unresolved_barrier, seconds)
            if self._clear_barrier_request() and is_exchange and failed_barrier is None:
                seconds, failed_barrier = self._take_barrier_step(seconds)
        except BaseException as error:
            self.reject_step(str(error) or repr(error), timeout=seconds, label=checked_label)
            raise
        options = (layer, seconds, bool(allow_refused), is_fp8, checked_label)
        device = next(filter(None, devices.values()), self._worker.device)
        if device is None:
            return _Call(batches, None, converted, options, failed_barrier, record_gradient)
        # An omitted rank gets its results where the others do.
        devices = dict.fromkeys(self.ranks, device) | devices
        return _Call(host_batches, devices, converted, options, failed_barrier, record_gradient)

    def _clear_barrier_request(self) -> bool:
        """Returns whether this is the first call after a backward pass. A dispatch waits for all
        ranks by itself, and so does the first call after a failed step."""
        needs_barrier, self._needs_barrier = self._needs_barrier, False
        if needs_barrier:
            self._worker.wait_for_caller_stream()
        return needs_barrier

    def _take_barrier_step(
        self, timeout: float | None
    ) -> tuple[float | None, "_native.PendingStep | None"]:
        """Waits for all ranks, since a worker serves an `exchange` before its process has made that
        call, and so before its update. Returns the remaining `timeout`, and the step if it failed.

        The step commits only if all ranks take it. Otherwise it replaces the call, which then uses
        one index, as it does on a rank that has rejected it or has not finished its backward pass.
        """
        seconds = self._timeout if timeout is None else timeout
        if not seconds >= 0 or self._placement_pin is None:
            return timeout, None  # The call itself rejects an invalid timeout.
        deadline = time.monotonic() + seconds
        step = self._native.submit([], (0, seconds, False, None, _BARRIER_LABEL), True)
        self._unresolved_barrier = step
        step.wait_for(math.inf)  # The step ends within its timeout.
        with contextlib.suppress(Error):  # Without an outcome, the call is submitted.
            return self._resolve_barrier_step(step, max(deadline - time.monotonic(), 0))
        return max(deadline - time.monotonic(), 0), None

    def _resolve_barrier_step(
        self, step: "_native.PendingStep | None", timeout: float | None
    ) -> tuple[float | None, "_native.PendingStep | None"]:
        """Returns the remaining `timeout`, and `step` if it failed. Raises without its outcome.

        A call that lacks this outcome uses a second index. If `step` has failed, that index fails
        the other ranks' next call, so `step` replaces the next call of this client.
        """
        seconds = self._timeout if timeout is None else timeout
        if step is None or not seconds >= 0:
            return timeout, None
        deadline = time.monotonic() + seconds
        try:
            # A query of this client would count as the report of the failure to the caller.
            outcome = (self._placement_pin or self).get_outcome(
                StepTicket(*step.get_ticket(0)), timeout=max(seconds, _MIN_OUTCOME_TIMEOUT)
            )
            is_committed = outcome.is_committed
        except ResultExpired:
            if (known_state := step.is_committed()) is None:
                raise
            is_committed = known_state
        except OutcomeUnknown as error:  # Its ticket is not that of the call.
            raise Unavailable(f"the step after the backward pass has no outcome: {error}") from None
        self._forget_barrier_step()
        return max(deadline - time.monotonic(), 0), None if is_committed else step

    def _forget_barrier_step(self) -> None:
        """`synchronize` and a join align the ranks' call indexes without the step's outcome."""
        self._unresolved_barrier = None

    def _returns_tensors(self, call: _Call) -> bool:
        return (
            self._worker.as_tensor
            or call.devices is not None
            or any(contains_tensor(each[0]) for each in call.batches.values())
        )

    def _prepare_gradient(self, batches: Batches, layer: int, is_fp8: bool) -> _Recorder | None:
        may_train_experts = (
            self._worker.as_tensor and self._worker.has_experts() and is_recording_gradients()
        )
        if not self.ranks or not (may_train_experts or needs_gradient(batches.values())):
            return None
        from hulmesh._client_gradients import prepare_exchange

        return prepare_exchange(self, batches, layer, is_fp8)

    def _make_exchange_format(self, call: _Call) -> OutputFormat:
        as_tensor = call.record_gradient is not None or self._returns_tensors(call)
        record_join = None if self._unresolved_barrier is None else self._forget_barrier_step
        return OutputFormat(
            self.settings, as_tensor, call.record_gradient, call.devices, record_join
        )

    def _prepare_training(self) -> None:
        """Fixes the placement until `close`. Raises Error if it has replicas, or has changed."""
        # The cluster accepts a change while all machines of the pin are absent.
        if self._trained_placement not in (None, self.get_placement()):
            pin, self._placement_pin = self._placement_pin, None
            if pin is not None:
                pin.close(wait=False)
            raise Error(
                "the placement has changed since the first backward pass, so other workers have "
                "the trained experts; apply the previous placement"
            )
        if self._placement_pin is not None:
            return
        with contextlib.ExitStack() as cleanup:
            pin = connect(self._state_dir, self.ranks, fixed_placement=True, timeout=self._timeout)
            cleanup.enter_context(pin)
            placement = self.get_placement()
            for row in placement:
                counts = np.bincount([expert for expert in row if expert >= 0])
                if counts.max() > 1:
                    raise Error(
                        f"expert {counts.argmax()} has {counts.max()} replicas, whose gradients "
                        "would differ; train with a placement without replicas"
                    )
            cleanup.pop_all()
        self._placement_pin, self._trained_placement = pin, placement


_open_clients: weakref.WeakSet[Client] = weakref.WeakSet()
_serving_clients: set[Client] = set()  # A worker serves until `close`, with or without references.


def _stop_workers() -> None:
    """Waits for the workers' functions, which would crash the finalization of the interpreter."""
    try:
        _native.stop_callbacks()
        for client in list(_serving_clients):
            client.close(wait=False)
    except KeyboardInterrupt:
        for stream in filter(None, (sys.stdout, sys.stderr)):
            with contextlib.suppress(OSError, ValueError):
                stream.flush()
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        signal.raise_signal(signal.SIGINT)


@atexit.register
def _close_clients() -> None:
    """Stops the clients' threads while Python still runs."""
    has_blocked_thread = _native.begin_exit()
    has_uncaught_exception = hasattr(sys, "last_value")
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(_stop_workers)
        # Workers are closed last, since the steps of the others may need them.
        for client in [*_serving_clients, *(set(_open_clients) - _serving_clients)]:
            cleanup.push(client)  # Cancels the steps if an earlier `close` has raised.
            if has_blocked_thread or has_uncaught_exception:
                client.close(wait=False)


def connect(
    state_dir: str | os.PathLike[str],
    ranks: Iterable[int] = (),
    *,
    world: Iterable[int] | None = None,
    group_name: str = "",
    expert_fn: ExpertFunction | None = None,
    batched_expert_fn: BatchedExpertFunction | None = None,
    model_id: str | None = None,
    placement_fn: PlacementFunction | None = None,
    load_fn: PlacementFunction | None = None,
    drop_fn: PlacementFunction | None = None,
    expert_slot_count: int | None = None,
    fixed_placement: bool = False,
    expert_concurrency: int = 1,
    tensors: bool = False,
    device: object = None,
    timeout: float = 60,
    _replica_fn: ReplicaFunction | None = None,
) -> Client:
    """Connects to the cluster of `state_dir`.

    Raises Unavailable if all of `ranks` are dead, and ClientRejected if another process owns one of
    them in this group, or serves its experts.

    Args:
        ranks: The machines whose tokens the client submits and whose experts it serves. A client
            without ranks can make every call except a step.
        world: The ranks of all clients that take each step together. They pass the same `world`
            and `group_name` and make the same sequence of calls. By default, `ranks`.
        expert_fn: `expert_fn(layer, expert, rows)` returns the unweighted BF16 outputs of `rows`.
            It runs on background threads, at most `expert_concurrency` calls at a time. Needs
            `--expert-mode client`.
        batched_expert_fn: In place of `expert_fn`, `batched_expert_fn(layer, experts, row_counts,
            rows)` gets the rows of a rank's `experts` at once, grouped in that order.
        model_id: Names the weights. Workers with different ids never serve one step, and one with
            the same id replaces another without a failed step.
        placement_fn: `placement_fn(rank, experts)` prepares `rank` for the experts (one list, or
            one per layer) of a new placement. An exception prevents the placement.
        load_fn: `load_fn(rank, experts)` loads further experts (one list per layer) while serving
            goes on. The worker starts with none. `placement_fn` then only approves a new
            placement, after its load, also if that is empty.
        drop_fn: With `load_fn`: `drop_fn(rank, experts)` frees experts that nothing uses any more.
        expert_slot_count: With `load_fn`: the experts that a rank can hold per layer; by default
            any number.
        fixed_placement: The cluster rejects placement changes while the client is connected.
        tensors: Gives the expert function and the caller PyTorch tensors in place of NumPy arrays.
        device: A GPU such as "cuda", on which the expert function gets its rows, and `fetch`
            returns its results. Implies `tensors`. The worker's functions run on the stream that
            is current now.
        timeout: Seconds for connecting, and the default of every call.
    """
    options = _native.ClientOptions()
    options.ranks = _convert_ranks(ranks, "ranks", "rank")
    options.world = _convert_ranks(() if world is None else world, "world", "world rank")
    for name, text in (
        ("group_name", group_name),
        ("model_id", "" if model_id is None else model_id),
    ):
        if not isinstance(text, str):
            raise InvalidArgument(f"{name}={text!r} is not a string")
        setattr(options, name, text)
    options.has_fixed_placement = bool(fixed_placement)
    options.expert_concurrency = _convert_integer(expert_concurrency, "expert_concurrency", 1, 1025)
    if expert_slot_count is not None:
        options.expert_slot_count = _convert_integer(expert_slot_count, "expert_slot_count", 1)
    elif load_fn is not None:
        options.expert_slot_count = _MAX_SLOT_COUNT
    timeout = convert_seconds(timeout)
    options.set_timeout(timeout)
    worker = Worker(
        expert_fn,
        batched_expert_fn,
        [placement_fn, load_fn, drop_fn, _replica_fn],
        tensors or device is not None,
        resolve_device(device),
        options.expert_concurrency,
    )
    worker.set_callbacks(options)
    deadline = time.monotonic() + timeout
    native = _native.connect(os.fsencode(state_dir), options)
    client = Client(native, os.path.abspath(state_dir), worker, timeout)
    client._world.update(options.world)
    client._orders_updates = not set(options.world) <= set(options.ranks)
    try:
        native.wait_for_first_loads(max(deadline - time.monotonic(), 0))
    except BaseException:
        # Closing waits for the running load.
        threading.Thread(target=client.close, kwargs={"wait": False}, daemon=True).start()
        raise
    return client
