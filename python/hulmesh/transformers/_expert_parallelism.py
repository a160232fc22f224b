"""Connects one process of a parallelized model, and passes its layers to the current state."""

import atexit
import contextlib
import multiprocessing.util
import os
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NoReturn, Self

import torch

from hulmesh._arguments import convert_integer
from hulmesh._arrays import reject_tangent
from hulmesh._gradients import record_missing_gradient
from hulmesh._iterations import INDEX_LIMIT, Iteration
from hulmesh._placement import describe_replicas, list_rank_experts, read_slot_arrays
from hulmesh._retries import call_with_retries
from hulmesh._torch_support import needs_gradient
from hulmesh.client import Client, is_failure
from hulmesh.errors import Error, InvalidArgument
from hulmesh.transformers._callers import find_trainer_step
from hulmesh.transformers._exit_status import (
    fail_peer_collectives,
    is_exit_status_unknown,
    is_interpreter_failing,
    is_process_failing,
)
from hulmesh.transformers._expert_gradients import ExpertGradients
from hulmesh.transformers._group_steps import append_hint, compare_values
from hulmesh.transformers._local_experts import LocalExperts
from hulmesh.transformers._processes import (
    TRAINING_SUFFIX,
    PeerProcesses,
    connect_with_retries,
    read_rank_experts,
)
from hulmesh.transformers._serving import VERSION_HINT, ServingState, repeat_after_restart
from hulmesh.transformers._stale_optimizers import find_parameter_optimizers, guard_steps
from hulmesh.transformers._training import TrainingState
from hulmesh.transformers._weights import find_experts_modules
from hulmesh.transformers._wrappers import (
    check_adapters,
    check_original_parameters,
    mark_merged_adapters,
)

_FINALIZER_PRIORITY = -100  # After multiprocessing has flushed its queues.


class _OpenPass(threading.local):
    def __init__(self) -> None:
        self.modules: list[Any] = []  # Those whose hooks have run in this pass, in order.
        self.version = ""


class ExpertParallelism:
    """The connection of one process of a parallelized `model`. See `parallelize`.

    The process first serves its experts in the background. They then change only within
    `update_experts`. `begin_training` ends that state. All processes make each collective call.
    """

    _state: ServingState | TrainingState
    _gradients: ExpertGradients

    def __init__(self, model: Any, experts: LocalExperts, lockstep: bool, timeout: float) -> None:
        self.model = model
        self.lockstep = lockstep
        self._module_names = list(find_experts_modules(model))
        self._experts = experts
        self._timeout = timeout
        self._merged_adapters = mark_merged_adapters(model)
        self._cleanup = contextlib.ExitStack()
        self._process_id = os.getpid()
        self._is_connected = False
        self._pass = _OpenPass()
        self._placement_error: str | None = None  # Why the latest training pass has no gradient.
        self._has_failed_transition = False  # In a pass, whose batch the caller may have skipped.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, exception: object, traceback: object) -> None:
        self.close(wait=not is_failure(exception))

    def __reduce__(self) -> NoReturn:
        raise InvalidArgument(
            "a parallelized model cannot be copied or pickled, since other processes have most of "
            "its experts; copy it before parallelize, or save its state_dict()"
        )

    @property
    def client(self) -> Client:
        """The client that takes the steps of the model's layers."""
        return self._state.client

    def close(self, wait: bool = True) -> None:
        """Serves this process's experts until all others have called this or died, if `wait`, and
        disconnects. The exit of the process calls it."""
        if os.getpid() != self._process_id:
            return
        was_connected, self._is_connected = self._is_connected, False
        with self._cleanup:
            if was_connected:
                if wait and isinstance(self._state, ServingState):
                    self._peers.wait_until_finished(self._state.group)
                self._state.close(wait)

    def get_expert_parameters(self) -> dict[tuple[int, int], dict[str, torch.nn.Parameter]]:
        """Returns the parameters of this process's experts, by MoE layer and expert.

        They are in slot order, except between a move and `begin_training`. Until that call they are
        handles: a read copies, and a write outside of `update_experts` raises InvalidArgument.
        """
        return self._experts.get_parameters()

    def get_version(self) -> str:
        """Returns the name of the served weights, for the argument `version` of `parallelize`."""
        if isinstance(self._state, TrainingState):
            raise InvalidArgument("experts in training have no version; save the state_dict()")
        return self._experts.weights.version.name

    def update_experts(self, index: int | None = None) -> contextlib.AbstractContextManager[None]:
        """Collective. Returns a context manager within which the experts can be written.

        Its end publishes the writes of all processes as one version. If a block raises or replicas
        differ, all processes raise and keep the old version.
        Several processes must pass an `index` that names the update, such as the training step of
        its weights. Only calls with the same one pair, and it must exceed the latest published one.
        In training, it only names the writes: later passes outside of iterations compare `index`.
        """
        if index is not None:
            index = convert_integer(index, "index", 0, INDEX_LIMIT // 2)
        if isinstance(self._state, TrainingState):
            return self._state.update_experts(index)
        if self._experts.store.is_private:
            return contextlib.nullcontext()
        if not self._state.is_updating():
            self._require_launch_id("update_experts()")
            if index is None and self._size > 1 and find_trainer_step() is None:
                raise InvalidArgument(
                    "with several processes, an update needs an index, or a process that omits one "
                    "would pair with another update; use `with model.expert_parallelism."
                    "update_experts(index)`, also around load_state_dict()"
                )
        return self._state.update_experts(index)

    def begin_training(
        self, requires_grad: bool | None = None, *, average_gradients: bool | None = None
    ) -> None:
        """Collective and irreversible. Fixes the placement, and makes the handles parameters.

        The first pass in training mode with gradients calls this. Afterwards, every pass is
        collective. `requires_grad` sets the flag of all experts, and is required after a move.

        The experts' gradients are sums over the processes, or means with `average_gradients`. It is
        required with DistributedDataParallel or FSDP, which average the others, except in Trainer.
        """
        if average_gradients is not None:
            self._gradients.averages = bool(average_gradients)
        self._has_failed_transition = False
        self._begin_training(requires_grad)
        if requires_grad is not None:
            for module in self._experts.modules:
                module.local_experts.requires_grad_(bool(requires_grad))

    @contextlib.contextmanager
    def run_iteration(self, index: int) -> Iterator[None]:
        """Collective. Begins training, and runs a block that succeeds on all processes or on none.

        Raises as `Client.run_iteration` does. The next iteration recovers from any exception. The
        entry waits for lost processes, and raises Unavailable after the timeout of `parallelize`.
        """
        with self._begin_training(None).run_iteration(index):
            try:
                self._pass.modules = []
                yield
                self._abort_open_pass(None)
            finally:
                self._pass.modules = []

    @contextlib.contextmanager
    def join_passes(self) -> Iterator[None]:
        """Collective. Disables gradients, and lets the processes run different numbers of passes.

        In training, a process that has finished runs its experts until all have.
        """
        state, lockstep, self.lockstep = self._state, self.lockstep, False
        join = state.join_passes() if isinstance(state, TrainingState) else contextlib.nullcontext()
        try:
            with torch.no_grad(), join:
                yield
        finally:
            self.lockstep = lockstep

    def _connect(
        self, state_dir: Path, rank: int, size: int, launch_id: str, is_movable: bool, durable: bool
    ) -> None:
        self._state_dir, self._rank, self._size = state_dir, rank, size
        self._launch_id = launch_id
        experts, model_id = self._experts, self._experts.weights.version.base_id
        job_id = f"{model_id}@launch-{launch_id}" if launch_id else model_id
        self._peers = PeerProcesses(state_dir, rank, size, model_id, job_id, self._timeout)
        self._peers.reject_training_processes()
        with contextlib.ExitStack() as undo:
            worker = self._connect_rank(
                batched_expert_fn=experts.run_experts,
                model_id=experts.weights.version.model_id,
                load_fn=experts.load_experts if is_movable else None,
                placement_fn=experts.approve_placement if is_movable else None,
                drop_fn=experts.drop_experts if is_movable else None,
                fixed_placement=not is_movable,
                device=self.model.device,
                durable=durable,
            )
            undo.callback(worker.close, wait=False)
            # Without a launch id, the job takes only steps whose values depend on the version.
            group = self._connect_rank(world=range(size), launch_id=job_id, model_id=job_id)
            undo.pop_all()
        self._state = ServingState(worker, group, experts, lambda: self.close(wait=False))
        self._cleanup.callback(self._disconnect)
        if not is_movable:  # The placement may have changed while the experts were read.
            experts.load_experts(rank, read_rank_experts(worker, rank, self._timeout))
            experts.weights.source = None
        self._has_rebalancer = self._peers.wait_for_workers()["rebalance_slot_count"] > 0
        experts.record_initial_placement(read_rank_experts(worker, rank, self._timeout))
        self._is_connected = True
        atexit.register(self._close_at_exit)
        self._cleanup.callback(atexit.unregister, self._close_at_exit)
        if multiprocessing.parent_process() is not None:
            finalizer = multiprocessing.util.Finalize(
                None, self._close_child_process, exitpriority=_FINALIZER_PRIORITY
            )
            self._cleanup.callback(finalizer.cancel)

    def _connect_rank(self, **options: Any) -> Client:
        return connect_with_retries(self._state_dir, [self._rank], self._timeout, **options)

    def _require_launch_id(self, operation: str) -> None:
        if self._size > 1 and not self._launch_id:
            raise InvalidArgument(
                f"{operation} needs the id of the launch, or it could pair with a process of "
                "another; initialize torch.distributed before parallelize, or set "
                "HULMESH_LAUNCH_ID to one value in all processes, and to a new one for each launch"
            )

    def _disconnect(self) -> None:
        self._state.close(wait=False)
        self._experts.store.is_private = True

    def _close_at_exit(self) -> None:
        is_failing = is_interpreter_failing()
        if not is_failing and os.getpid() == self._process_id and is_exit_status_unknown():
            fail_peer_collectives()  # A process that waits in one would never finish.
        self.close(wait=not is_failing)

    def _close_child_process(self) -> None:
        """A forked process of multiprocessing runs no handler of `atexit`."""
        is_failing = is_process_failing()
        if not is_failing:
            # Joins the threads, which may still use the model. The process does so next anyway.
            threading._shutdown()  # type: ignore[attr-defined]
        self.close(wait=not is_failing)

    def _begin_training(self, requires_grad: bool | None) -> TrainingState:
        if isinstance(self._state, ServingState):
            with self._experts.hold_experts():
                self._state = self._leave_serving(self._state, requires_grad is not None)
        if self._experts.has_handles:
            self._experts.replace_handles()
        return self._state

    def _leave_serving(self, serving: ServingState, has_flags: bool) -> TrainingState:
        experts, version = self._experts, self._experts.weights.version
        self._require_launch_id("training")
        # It follows all updates.
        transition = Iteration(serving.group, INDEX_LIMIT, False, self._timeout)
        with contextlib.ExitStack() as undo:
            with append_hint(VERSION_HINT), transition:
                step = compare_values(serving.group, "training", version.name)
                # No later process knows this name, so none can join the job with other weights.
                client = self._connect_rank(
                    world=range(self._size),
                    launch_id=f"training since step {step}",
                    model_id=version.base_id + TRAINING_SUFFIX,
                )
                undo.callback(client.close, wait=False)
                # The cluster rejects such a client for good if it misses a placement change.
                pin = self._connect_rank(fixed_placement=True)
                undo.callback(pin.close, wait=False)
                slot_arrays = call_with_retries(lambda: read_slot_arrays(client), self._timeout)
                if replica_error := describe_replicas(slot_arrays):
                    raise Error(replica_error)
                own_experts = list_rank_experts(slot_arrays, self._rank)
                if (has_moved := experts.has_moved(own_experts)) and not has_flags:
                    raise Error(
                        "experts have moved since parallelize; call expert_parallelism."
                        "begin_training(requires_grad=...) in all processes, then freeze "
                        "parameters and create the optimizer"
                    )
                compare_values(serving.group, "placement", [each.tolist() for each in slot_arrays])
            self._cleanup.enter_context(undo.pop_all())
        serving.close(wait=False)
        if has_moved:
            parameters = [*self.model.parameters(), *experts.list_initial_parameters()]
            for optimizer in find_parameter_optimizers(parameters):
                guard_steps(optimizer, experts.get_parameters, "begin_training() after a move")
        experts.fix_placement(own_experts)
        self._cleanup.callback(self._gradients.decisions.disable)
        return TrainingState(
            client, experts, self._gradients, self._size > 1, self._has_failed_transition
        )

    def _may_have_trained_experts(self) -> bool:
        """Also in another process. An update counts unless it has stored its version."""
        weights = self._experts.weights
        if weights.version.digests and not weights.has_directory:
            return True
        if isinstance(self._state, TrainingState) and self._state.has_changed_experts:
            return True
        return any(map(self._experts.is_trainable, range(len(self._module_names))))

    def _convert_model(
        self, convert_tensor: Callable[[Any], Any]
    ) -> contextlib.AbstractContextManager[None]:
        """Encloses the model's `_apply`."""
        self._experts.check_conversion(convert_tensor)
        if isinstance(self._state, TrainingState):
            source = torch.empty(0, dtype=self.model.dtype, device=self.model.device)
            if (dtype := convert_tensor(source).dtype) != source.dtype:
                return self._state.convert_experts(dtype)
        return contextlib.nullcontext()

    def _is_training_pass(self) -> bool:
        return torch.is_grad_enabled() and any(each.training for each in self._experts.modules)

    @torch.compiler.disable
    def _run_layer(
        self, layer: int, x: torch.Tensor, ids: torch.Tensor, weights: torch.Tensor
    ) -> torch.Tensor:
        self._check_layer(layer)
        state, rows, is_training = self._state, x.bfloat16(), self._is_training_pass()
        is_differentiable = is_training and isinstance(state, TrainingState)

        def run_step() -> Any:
            if isinstance(state, TrainingState):
                step = state.submit_layer(layer, (rows, ids, weights))
            else:
                # The client reads float32 weights in place.
                step = state.submit_layer(layer, (rows, ids, weights.float()), self.lockstep)
            if layer == len(self._module_names) - 1:
                step.done()  # Ends the delay of the commit, which then overlaps with the head.
            return step.get_outputs()[self._rank].output

        is_collective = self.lockstep or isinstance(state, TrainingState)
        with torch.set_grad_enabled(is_differentiable):
            output = run_step() if is_collective else repeat_after_restart(run_step, self._timeout)
        if torch.is_grad_enabled() and not is_differentiable:
            if not rows.requires_grad and self._experts.is_trainable(layer):
                rows = rows.detach().requires_grad_()
            if needs_gradient((rows, weights)):
                reason = "the model is in evaluation mode; call model.train()"
                if is_training:
                    reason = self._placement_error or "call expert_parallelism.begin_training()"
                (output,) = record_missing_gradient([rows, weights], [output], reason)
        return output.to(x.dtype)

    def _check_layer(self, layer: int) -> None:
        name, module = self._module_names[layer], self._experts.modules[layer]
        check_adapters(self.model, name, module, self._merged_adapters)
        check_original_parameters(name, module)
        for parameter in () if self._experts.has_handles else module.local_experts.parameters():
            reject_tangent(parameter)

    @torch.compiler.disable
    def _begin_pass(self, module: Any, *hook_arguments: object) -> None:
        """`module` is the model, or its base model, whose call within the model's is no pass."""
        if module is not self.model and self._pass.modules == [self.model]:
            self._pass.modules.append(module)
            return
        self._abort_open_pass(None)  # An interrupt runs no hook.
        self._pass.modules, self._pass.version = [module], self._experts.weights.version.name
        # Reentrant checkpointing disables gradients within the layers.
        if is_training := self._is_training_pass():
            self._prepare_training_pass()
        if isinstance(self._state, TrainingState):
            self._state.begin_pass(is_training, find_trainer_step() if is_training else None)

    def _prepare_training_pass(self) -> None:
        """Keeps serving if the placement permits no gradients. Modules above the experts train."""
        if isinstance(self._state, ServingState):
            self._placement_error = "the cluster has --rebalance-slots; training needs one without"
            if not self._has_rebalancer:
                slots = call_with_retries(lambda: read_slot_arrays(self.client), self._timeout)
                self._placement_error = describe_replicas(slots)
            if self._placement_error is not None:
                return
        try:
            self._begin_training(None)
        except BaseException:
            self._has_failed_transition = True
            raise

    @torch.compiler.disable
    def _end_pass(self, module: Any, *hook_arguments: object) -> None:
        if self._pass.modules[:1] == [module]:
            self._state.end_pass()
            self._pass.modules = []
            if self._pass.version != self._experts.weights.version.name:
                raise Error("update_experts() in another thread has ended during this pass")

    @torch.compiler.disable
    def _leave_module(self, module: Any, *hook_arguments: object) -> None:
        """Follows `_end_pass`, and also runs after an exception."""
        if self._pass.modules[:1] == [module]:
            self._abort_open_pass(sys.exc_info()[1])

    def _abort_open_pass(self, error: BaseException | None) -> None:
        if self._pass.modules:
            self._pass.modules = []
            self._state.abort_pass(error)
