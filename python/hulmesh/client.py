"""The connection to a cluster."""

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Literal, NamedTuple, Self

import numpy as np

from hulmesh import _native
from hulmesh._arguments import (
    Batches,
    ConvertedBatches,
    convert_batches,
    convert_integer,
    convert_ranks,
    convert_seconds,
    convert_timeout,
    convert_unsigned,
    validate_flag,
)
from hulmesh._arrays import Array, contains_tensor
from hulmesh._devices import Device, copy_to_host, resolve_device
from hulmesh._interpreter_exit import is_failure as is_failure
from hulmesh._interpreter_exit import register_client, unregister_client
from hulmesh._iterations import INDEX_LIMIT, Iteration
from hulmesh._job import BackwardState, IterationState
from hulmesh._placement import describe_replicas
from hulmesh._torch_support import is_recording_gradients, needs_gradient, run_eagerly
from hulmesh.errors import (
    Error,
    FailureReason,
    InvalidArgument,
    OutcomeUnknown,
    StepTicket,
)
from hulmesh.experts import (
    BatchedExpertFunction,
    ExpertFunction,
    PlacementFunction,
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
from hulmesh.steps import DispatchHandle, PendingStep, is_interrupt

_MAX_SLOT_COUNT = 8192
_NO_STEP = 2**64 - 1


class _Call(NamedTuple):
    batches: ConvertedBatches
    devices: dict[int, Device] | None  # As in OutputFormat.
    options: "_native.StepOptions"


class Client:
    """A connection to the nodes of some ranks; see `connect`. Thread-safe.

    `ranks` lists the ranks in ascending order, and `settings` describes the cluster. A `timeout` is
    in seconds; None selects that of `connect`.
    """

    def __init__(
        self,
        native: _native.Client,
        state_dir: str,
        options: _native.ClientOptions,
        worker: Worker,
        timeout: float,
    ) -> None:
        self.ranks = native.get_ranks()
        self.settings = native.get_settings()
        self._native = native
        self._world = set(options.world or self.ranks)
        self._is_durable = options.is_durable
        self._state_dir = state_dir
        self._worker = worker
        self._timeout = timeout
        self._process_id = os.getpid()
        self._placement_pin: Client | None = None
        self._trained_placement: list[list[int]] | None = None
        self._backward_state = BackwardState()
        self._iteration_state = IterationState()
        register_client(self, worker.is_serving())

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
        label: int | None = None,
    ) -> StepResult:
        """Sends each token to its experts and returns the weighted sums of their outputs.

        `batches` maps ranks to `(x, topk_idx, topk_weights)`; an omitted rank has no tokens. `x` is
        [tokens, hidden] BF16 or a pair `(values, scales)`, and the others are [tokens, top_k].
        Results are tensors if `x` is one or is on a GPU, and are on its device. The step fails
        unless all ranks pass the same `layer` and `label`. Raises StepFailed, OutcomeUnknown, or,
        unless `allow_refused`, TokensRefused. InvalidArgument also fails the step for the group's
        other clients. With `trainable=True`, the experts run on the calling thread, and the rules
        of `dispatch` apply.
        """
        call = self._convert_call(batches, layer, allow_refused, timeout, label)
        try:
            if self._worker.is_trainable:
                return self._run_trainable_step(call).result()
            return wait_for_result(
                lambda: self._native.exchange(call.batches.native, call.options),
                self._make_exchange_format(call),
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
        label: int | None = None,
        copy: bool = True,
    ) -> PendingStep:
        """Starts an `exchange` and returns at once. A step beyond the window waits its turn.

        With `copy=False`, the inputs must stay unchanged until the step has its outputs. With
        `trainable=True`, waits for the dispatch and runs the experts before it returns.
        """
        call = self._convert_call(batches, layer, allow_refused, timeout, label, copy=copy)
        try:
            if self._worker.is_trainable:
                return self._run_trainable_step(call)
            native = self._native.submit(call.batches.native, call.options, bool(copy))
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
            return call_with_refusals(
                lambda: self._native.synchronize(convert_timeout(timeout)), output_format
            )
        except BaseException as error:
            self._record_interrupt(error)
            raise

    @run_eagerly
    def dispatch(
        self,
        batches: Batches,
        layer: int = 0,
        *,
        allow_refused: bool = False,
        timeout: float | None = None,
        label: int | None = None,
    ) -> DispatchHandle:
        """Sends the tokens, and returns those that arrived for the experts of this client's ranks.

        The arguments are those of `exchange`. Needs `--expert-mode client` and a group that
        includes the hosts of the chosen experts. With peers, it needs a `model_id`, and either an
        enclosing `run_iteration` or a `label` that names the batch, such as its index.
        """
        call = self._convert_call(batches, layer, allow_refused, timeout, label, is_exchange=False)
        try:
            handle = self._start_dispatch(call)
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
            terms = {convert_integer(rank, "rank"): rows for rank, rows in terms.items()}
            return self._start_combine(terms, handle, convert_timeout(timeout))
        except BaseException as error:
            self._record_interrupt(error)
            raise

    def run_iteration(
        self, index: int, *, allow_lost_ranks: bool = False, timeout: float | None = None
    ) -> contextlib.AbstractContextManager[None]:
        """Returns a context manager whose block commits on all ranks of the job, or on none.

        Entering waits until all ranks have passed the same `index`, which must exceed the latest
        committed one. A rank that is behind raises IterationFailed. Leaving waits until all steps
        are acknowledged and all blocks have ended without an exception. Otherwise each rank raises:
        IterationFailed in place of a step's error, and any other exception unchanged.
        OutcomeUnknown means that the commit's outcome is unknown. `timeout` applies to each of the
        two steps.

        A lost rank fails the iteration. With `allow_lost_ranks` on all ranks, it fails only for a
        client that has lost all of its ranks.
        """
        if not self._is_durable:
            raise InvalidArgument("run_iteration needs durable=True, since an iteration commits")
        seconds = convert_seconds(self._timeout if timeout is None else timeout)
        index = convert_integer(index, "index", 0, INDEX_LIMIT)
        validate_flag(allow_lost_ranks, "allow_lost_ranks")
        # IterationFailed would make a loop that skips failed batches skip all that follow.
        if index <= (committed_index := self._iteration_state.committed_index):
            raise InvalidArgument(
                f"index={index} is not above {committed_index}, which this client has committed; "
                "count the iterations of a job continuously, also across epochs"
            )
        return Iteration(self, index, allow_lost_ranks, seconds)

    def reject_step(self, reason: str, *, timeout: float | None = None, label: int = 0) -> None:
        """Fails the group's next step with `reason`, for a caller that cannot make its batches."""
        message, seconds, checked_label = "", None, 0
        try:
            message = str(reason).encode(errors="backslashreplace").decode()
            seconds = convert_timeout(timeout)
            checked_label = convert_unsigned(label, "label")
        finally:  # An invalid argument uses up the call's number too.
            self._native.reject_step(message, (0, seconds, False, None, checked_label))

    def serve(self, timeout: float | None = None) -> None:
        """Blocks until `stop_serving`, `close` or `timeout` (None: forever). Raises ExpertFailed.

        Experts are served in the background with or without this call.
        """
        self._native.serve(convert_timeout(timeout))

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
        self._native.set_model_id(model_id, update_fn, convert_timeout(timeout))

    def get_outcome(
        self, ticket: StepTicket | OutcomeUnknown | PendingStep, *, timeout: float | None = None
    ) -> StepOutcome:
        """Returns the final outcome of a step. Raises OutcomeUnknown or ResultExpired.

        Raises ResultUnreachable if `hulmesh recover` may have missed the outcome.
        A step that no machine has in flight is recorded as failed. For an undecided call of this
        client, discards the handles of this thread's earlier dispatches.
        """
        seconds = convert_timeout(self._timeout if timeout is None else timeout)
        if isinstance(ticket, PendingStep):
            start_time = time.monotonic()
            pending, ticket = ticket, ticket._get_ticket(seconds)
            if ticket.job == 0 and ticket.call_index not in (0, _NO_STEP):
                raise pending._record_wait_timeout(f"the call has no index after timeout={seconds}")
            seconds = seconds and max(seconds - (time.monotonic() - start_time), 0)
        elif isinstance(ticket, OutcomeUnknown):
            ticket = ticket.ticket
        if not isinstance(ticket, Sequence) or len(ticket) not in (2, 3, 4):
            raise InvalidArgument(
                f"ticket={ticket!r} is not a StepTicket, an OutcomeUnknown or a PendingStep"
            )
        job, index, client, cluster = (
            convert_unsigned(each, "ticket field") for each in StepTicket(*ticket)
        )
        step, is_committed, message, ranks, reason = self._native.get_outcome(
            (job, index, client, cluster), seconds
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
            _NO_STEP if step is None else convert_unsigned(step, "step"),
            convert_integer(rank, "rank"),
            convert_timeout(timeout),
        )
        result = RankResult(output, OutputFormat(self.settings, self._worker.as_tensor))
        result._move_to_device(self._worker.device)
        return result

    def release(self, step: int, *, timeout: float | None = None) -> None:
        """Frees the stored results of all ranks of `step`."""
        number = _NO_STEP if step is None else convert_unsigned(step, "step")
        self._native.release(number, convert_timeout(timeout))

    def get_placement(self, *, timeout: float | None = None) -> list[list[int]]:
        """Returns the `physical_to_logical_map` in use: one row, or one per layer."""
        return self._native.get_placement(convert_timeout(timeout))

    def apply_placement(
        self, placement: Sequence[Sequence[int]], *, timeout: float | None = None
    ) -> None:
        """Has the workers load a `physical_to_logical_map`, and returns once it is in use.

        Raises OutcomeUnknown if it may still be installed, and any other Error if it is not.
        """
        limit = self.settings.expert_count
        has_rows = isinstance(placement, list | tuple) and all(map(np.ndim, placement))
        rows = [
            [convert_integer(expert, "placement expert", -1, limit) for expert in row]
            # NumPy has no array for rows of unequal length.
            for row in (placement if has_rows else np.atleast_2d(np.asarray(placement)).tolist())
        ]
        self._native.apply_placement(rows, convert_timeout(timeout))

    def _take_empty_step(self, label: int, timeout: float | None) -> list[int]:
        """Returns the lost ranks."""
        return self._native.exchange([], (0, timeout, False, None, label)).lost_ranks

    def _release_resources(self) -> None:
        unregister_client(self)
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
        label: int | None,
        is_exchange: bool = True,
        copy: bool = False,
    ) -> _Call:
        """An exception uses up the call's number, so that the group stays in step."""
        seconds, checked_label = None, 0
        try:
            seconds = convert_timeout(timeout)
            checked_label = 0 if label is None else convert_unsigned(label, "label")
            layer = convert_integer(layer, "layer")
            validate_flag(allow_refused, "allow_refused")
            validate_flag(copy, "copy")
            converted = convert_batches(batches, self.settings)
            if is_exchange and converted.has_tokens and self._backward_state.may_have_stale_experts:
                self._require_no_background_experts()
        except BaseException as error:
            self.reject_step(str(error) or repr(error), timeout=seconds, label=checked_label)
            raise
        names_batch = label is not None or self._iteration_state.is_open()
        batch_label = checked_label if names_batch else None
        options = (layer, seconds, bool(allow_refused), converted.dtype, batch_label)
        device = next(filter(None, converted.devices.values()), self._worker.device)
        # An omitted rank gets its results where the others do.
        devices = None if device is None else dict.fromkeys(self.ranks, device) | converted.devices
        return _Call(converted, devices, options)

    def _require_no_background_experts(self) -> None:
        if not self._worker.is_trainable and self._world != set(self.ranks):
            raise InvalidArgument(
                "after a backward pass, exchange could reach a worker that has not updated its "
                "experts yet; connect with trainable=True, or enter run_iteration after the update"
            )

    def _returns_tensors(self, call: _Call) -> bool:
        return (
            self._worker.as_tensor
            or call.devices is not None
            or any(contains_tensor(each[0]) for each in call.batches.on_host.values())
        )

    def _make_exchange_format(self, call: _Call) -> OutputFormat:
        batches, worker = call.batches.on_host.values(), self._worker
        # No argument shows whether the worker's experts have trainable parameters.
        may_have_parameters = worker.as_tensor and worker.is_serving()
        if not (needs_gradient(batches) or (may_have_parameters and is_recording_gradients())):
            return OutputFormat(self.settings, self._returns_tensors(call), None, call.devices)
        from hulmesh._client_gradients import prepare_untrainable_exchange

        return OutputFormat(
            self.settings, True, prepare_untrainable_exchange(batches), call.devices
        )

    def _start_dispatch(self, call: _Call, trains_experts: bool = False) -> DispatchHandle:
        """Returns a handle whose tokens are on the host."""
        native = self._native.dispatch(call.batches.native, call.options)
        self._backward_state.may_have_stale_experts = False  # A dispatch waits for all ranks.
        batches, layer = call.batches.on_host, call.options[0]
        has_gradient = needs_gradient(batches.values())
        as_tensor = has_gradient or self._returns_tensors(call)
        handle = DispatchHandle(native, OutputFormat(self.settings, as_tensor, None, call.devices))
        if as_tensor and is_recording_gradients():
            from hulmesh._client_gradients import TwoCallRecorder

            handle._recorder = TwoCallRecorder(
                self, batches, layer, handle._received, has_gradient or trains_experts
            )
        return handle

    def _start_combine(
        self, terms: Mapping[int, Array], handle: DispatchHandle, timeout: float | None
    ) -> PendingStep:
        terms = {rank: copy_to_host(rows)[0] for rank, rows in terms.items()}
        recorder, record_gradient = handle._recorder, None
        if needs_gradient((recorder and recorder.dispatch_link, *terms.values())):
            from hulmesh._client_gradients import prepare_combine

            record_gradient = prepare_combine(recorder, terms)
        step = handle._submit_combine(self._native, terms, timeout, record_gradient)
        if recorder is not None:
            recorder.set_call_index(step.ticket.call_index)
        return step

    def _run_trainable_step(self, call: _Call) -> PendingStep:
        from hulmesh._client_gradients import run_experts

        handle, layer = self._start_dispatch(call, trains_experts=True), call.options[0]
        try:
            function = self._worker.compute_outputs
            terms = {rank: run_experts(function, layer, handle[rank]) for rank in self.ranks}
        except BaseException:
            handle.cancel()
            self._native.record_interrupt()  # A peer that sent no token here would not notice.
            raise
        return self._start_combine(terms, handle, None)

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
            if replica_error := describe_replicas(placement):
                raise Error(replica_error)
            cleanup.pop_all()
        self._placement_pin, self._trained_placement = pin, placement


def connect(
    state_dir: str | os.PathLike[str],
    ranks: Iterable[int] = (),
    *,
    world: Iterable[int] | None = None,
    group_name: str = "",
    launch_id: str | None = None,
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
    trainable: bool = False,
    device: object = None,
    durable: bool = True,
    priority: Literal["normal", "high"] = "normal",
    timeout: float = 60,
) -> Client:
    """Connects to the cluster of `state_dir`.

    Raises Unavailable if all of `ranks` are dead, and ClientRejected if another process owns one of
    them in this group, or serves its experts.

    Args:
        ranks: The machines whose tokens the client submits and whose experts it serves. A client
            without ranks can make every call except a step.
        world: The ranks of all clients that take each step together. They pass the same `world`
            and `group_name` and make the same sequence of calls. By default, `ranks`.
        launch_id: Required with peers: the same in all processes of one launch, and different in
            each launch. Clients with different ids share no job. By default HULMESH_LAUNCH_ID, or
            else torchrun's `--rdzv-id`; a torchrun on one host needs neither.
        expert_fn: `expert_fn(layer, expert, rows)` returns the unweighted BF16 outputs of `rows`.
            It runs on background threads, at most `expert_concurrency` calls at a time. Needs
            `--expert-mode client`.
        batched_expert_fn: In place of `expert_fn`, `batched_expert_fn(layer, experts, row_counts,
            rows)` gets the rows of a rank's `experts` at once, grouped in that order.
        model_id: Names the weights. Workers with different ids never serve one step, and one with
            the same id replaces another without a failed step. A client without an id matches no
            other, so several workers need one, as do peers that dispatch or are trainable.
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
        trainable: Makes `exchange` differentiable: it dispatches, runs the expert function on the
            calling thread, and combines. The client is no worker, so `world` must include the
            experts' machines, and all of its clients pass this. Implies `tensors` and
            `fixed_placement`. Off by default, since a forward pass is then 1.1 to 1.8 times as slow
            (journal/gradients.md); pass it only to train.
        device: A GPU such as "cuda", on which the expert function gets its rows, and `fetch`
            returns its results. Implies `tensors`. The worker's functions run on the stream that
            is current now.
        durable: If False, no result is stored and no step is committed: a step ends when its rows
            have arrived, and its `step` is None. After its first step, the job goes on without
            etcd and the root. Excludes peers, `dispatch`, `run_iteration` and `get_outcome`.
            That saves a sync and a commit for each wait. It is not the default, since a crash loses
            the results; pass it if the caller repeats a failed step and fetches none
            (journal/non-durable-jobs.md).
        priority: On links and in the workers' queues, a "high" job gets 15 times the share of a
            "normal" one. Jobs of one class take turns, and a light job goes first anyway, so pass
            "high" only for a job that needs more than an equal share. Beside a job that filled its
            link, such a step took 155 ms instead of 282 (journal/job-isolation.md).
        timeout: Seconds for connecting, and the default of every call.
    """
    options = _native.ClientOptions()
    options.ranks = convert_ranks(ranks, "ranks", "rank")
    if trainable and not options.ranks:
        raise InvalidArgument("trainable=True needs ranks")
    options.world = convert_ranks(() if world is None else world, "world", "world rank")
    for name, text in (
        ("group_name", group_name),
        ("launch_id", "" if launch_id is None else launch_id),
        ("model_id", "" if model_id is None else model_id),
    ):
        if not isinstance(text, str):
            raise InvalidArgument(f"{name}={text!r} is not a string")
        setattr(options, name, text)
    validate_flag(durable, "durable")
    if trainable and not durable:
        raise InvalidArgument("trainable=True needs durable=True")
    options.is_durable = bool(durable)
    if not isinstance(priority, str) or priority not in ("normal", "high"):
        raise InvalidArgument(f'priority={priority!r} is neither "normal" nor "high"')
    if priority == "high":
        options.set_high_priority()
    options.has_fixed_placement = bool(fixed_placement or trainable)
    options.expert_concurrency = convert_integer(expert_concurrency, "expert_concurrency", 1, 1025)
    if expert_slot_count is not None:
        options.expert_slot_count = convert_integer(expert_slot_count, "expert_slot_count", 1)
    elif load_fn is not None:
        options.expert_slot_count = _MAX_SLOT_COUNT
    timeout = convert_seconds(timeout)
    options.set_timeout(timeout)
    worker = Worker(
        expert_fn,
        batched_expert_fn,
        [placement_fn, load_fn, drop_fn],
        bool(tensors or trainable) or device is not None,
        resolve_device(device),
        bool(trainable),
    )
    worker.set_callbacks(options)
    deadline = time.monotonic() + timeout
    native = _native.connect(os.fsencode(state_dir), options)
    client = Client(native, os.path.abspath(state_dir), options, worker, timeout)
    try:
        native.wait_for_first_loads(max(deadline - time.monotonic(), 0))
    except BaseException:
        # Closing waits for the running load.
        threading.Thread(target=client.close, kwargs={"wait": False}, daemon=True).start()
        raise
    return client
