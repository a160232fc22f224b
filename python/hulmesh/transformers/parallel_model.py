"""Replaces the routed experts of a model with steps on a cluster."""

import atexit
import contextlib
import functools
import multiprocessing.util
import os
import threading
import time
from pathlib import Path
from typing import Any, Self

import numpy as np
import torch
from transformers.integrations.moe import ALL_EXPERTS_FUNCTIONS

from hulmesh._arrays import reject_tangent
from hulmesh._client_gradients import run_experts
from hulmesh._cluster_directory import ClusterDirectory, start_shared_cluster
from hulmesh._devices import resolve_device
from hulmesh._gradients import record_missing_gradient
from hulmesh._native import ReplicaStatus
from hulmesh._rank_group import RankGroup
from hulmesh._torch_support import needs_gradient, run_eagerly
from hulmesh._updates import PendingUpdate
from hulmesh.client import Client, connect, is_failure
from hulmesh.errors import Error, InvalidArgument
from hulmesh.steps import PendingStep
from hulmesh.transformers._exit_status import is_interpreter_failing, is_process_failing
from hulmesh.transformers._group_dispatch import GroupDispatcher
from hulmesh.transformers._local_experts import LocalExperts
from hulmesh.transformers._missed_writes import MissedWriteDetector
from hulmesh.transformers._pass_tracker import PassTracker
from hulmesh.transformers._processes import (
    PeerProcesses,
    call_with_retries,
    connect_with_retries,
    get_trained_model_id,
    read_slot_arrays,
)
from hulmesh.transformers._replica_guard import ReplicaGuard
from hulmesh.transformers._stale_optimizers import find_expert_optimizers, guard_steps
from hulmesh.transformers._trainable_flags import TrainableFlagExchange
from hulmesh.transformers._weights import (
    CheckpointWeights,
    ModelWeights,
    WeightSource,
    compute_model_id,
    find_experts_modules,
    load_model_without_experts,
    remove_expert_weights,
    restore_expert_weights,
)
from hulmesh.transformers._wrappers import (
    check_adapters,
    check_original_parameters,
    check_state_dict,
    guard_saving,
    mark_merged_adapters,
)

_IMPLEMENTATION_NAME = "hulmesh"
_FINALIZER_PRIORITY = -100  # After multiprocessing has flushed its queues.
# In seconds. A cluster that does not answer the first request for longer is probably stopped.
_MAX_FIRST_OUTAGE = 30
_TRAINING_CHECK_INTERVAL = 30  # In seconds. Each check reads the status.
_SLOT_QUERY_TIMEOUT = 1  # In seconds. A traversal of the parameters waits for that query.


def _run_layer(module: Any, x: torch.Tensor, ids: torch.Tensor, weights: torch.Tensor) -> Any:
    return module.run_on_cluster(x, ids, weights)


ALL_EXPERTS_FUNCTIONS.register(_IMPLEMENTATION_NAME, _run_layer)


def _project_rows(
    module: Any,
    weights: list[Any],
    name: str,
    rows: torch.Tensor,
    row_counts: list[int],
    output: torch.Tensor | None = None,
) -> torch.Tensor:
    """Multiplies each expert's rows by its matrix `name`. `output` needs no gradients."""
    parts = [None] * len(weights) if output is None else output.split(row_counts)
    products = []
    for each, expert_rows, part in zip(weights, rows.split(row_counts), parts, strict=True):
        matrix = each[name] if module.is_transposed else each[name].T
        if module.has_bias:
            products.append(torch.addmm(each[f"{name}_bias"], expert_rows, matrix, out=part))
        else:
            products.append(torch.mm(expert_rows, matrix, out=part))
    if output is not None:
        return output
    return products[0] if len(products) == 1 else torch.cat(products)


def _snapshot_weights(weights: list[Any]) -> list[Any]:
    """Returns tensors of one dtype and device, although another thread may be in `model.to`."""
    reference = weights[0]["down_proj"].data
    return [{name: tensor.data.to(reference) for name, tensor in each.items()} for each in weights]


def _run_grouped_experts(
    module: Any, weights: list[Any], rows: torch.Tensor, row_counts: list[int]
) -> torch.Tensor:
    """`weights` has the parameters of each expert. They share one call of the activation. Without
    gradients, the outputs overwrite `rows`."""
    rows = rows.to(weights[0]["down_proj"].device, weights[0]["down_proj"].dtype)
    if module.has_gate:
        hidden = module._apply_gate(
            _project_rows(module, weights, "gate_up_proj", rows, row_counts)
        )
    else:
        hidden = module.act_fn(_project_rows(module, weights, "up_proj", rows, row_counts))
    output = rows if hidden.dtype == rows.dtype and not torch.is_grad_enabled() else None
    return _project_rows(module, weights, "down_proj", hidden, row_counts, output).bfloat16()


def _get_rank_and_size(group: Any) -> tuple[int, int]:
    if group is not None:
        return group.rank(), group.size()
    return int(os.environ.get("RANK", 0)), int(os.environ.get("WORLD_SIZE", 1))


def _get_cluster_flags(modules: list[Any]) -> dict[str, int]:
    config, shape = modules[0].config, modules[0].expert_shapes["down_proj"]
    return {
        "experts": shape[0],
        "top_k": getattr(config, "top_k_experts", None) or config.num_experts_per_tok,
        "hidden": shape[2 if modules[0].is_transposed else 1],
        "layers": len(modules),
    }


def _read_rank_experts(client: Client, rank: int, timeout: float = 0) -> list[list[int]]:
    """Returns one list for each row of the placement. Outlasts an outage of `timeout` seconds."""
    slots = (row[rank] for row in call_with_retries(lambda: read_slot_arrays(client), timeout))
    return [row[row >= 0].tolist() for row in slots]


def _destroy_process_group() -> None:
    if torch.distributed.is_initialized():
        torch.distributed.destroy_process_group()


class ExpertParallelism:
    """The connection of one process of a parallelized `model`. See `parallelize`."""

    def __init__(self, model: Any, experts: LocalExperts, timeout: float) -> None:
        self.model = model
        self.lockstep = False
        modules = find_experts_modules(model)
        self._module_names, self._modules = list(modules), list(modules.values())
        self._experts = experts
        self._timeout = timeout
        self._merged_adapters = mark_merged_adapters(model)
        self._update = PendingUpdate(self._list_training_parameters, timeout / 2)
        self._cleanup = contextlib.ExitStack()
        self._process_id = os.getpid()
        self._is_connected = False
        self._cancels_steps = False  # In `close`.
        self._is_trained = False
        self._has_trained_experts = False  # In this process or another one.
        self._passes = PassTracker()
        self._pass_modules: list[Any] = []  # Those whose hooks have run in this pass, in order.
        self._has_group_steps = False  # Since the end of the previous forward pass.
        self._trained_model_id: str | None = None  # Until the marker with this id is connected.
        self._next_training_check_time = 0.0
        self._is_launch_checked = False  # The other processes are known not to have trained before.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, exception: object, traceback: object) -> None:
        self.close(wait=not is_failure(exception))

    def close(self, wait: bool = True) -> None:
        """Serves this process's experts until all others have called this or died, if `wait`, and
        disconnects. The exit of the process calls it."""
        if os.getpid() != self._process_id:
            return
        self._update.close()
        was_connected, self._is_connected = self._is_connected, False
        self._cancels_steps = not wait
        with self._cleanup:
            if wait and was_connected:
                try:
                    self._peers.wait_until_finished(self._group_client)
                finally:
                    self._group_client.close(wait=False)

    def get_expert_parameters(self) -> dict[tuple[int, int], dict[str, torch.nn.Parameter]]:
        """Returns the parameters of this process's experts, by MoE layer and expert, in slot order.
        Waits up to 10 s for a move in progress."""
        return self._guard.get_writable_weights()

    def _close_at_exit(self) -> None:
        self.close(wait=not is_interpreter_failing())

    def _close_child_process(self) -> None:
        """A forked process of multiprocessing runs no handler of `atexit`."""
        is_failing = is_process_failing()
        if not is_failing:
            # Joins the threads, which may still use the model. The process does so next anyway.
            threading._shutdown()  # type: ignore[attr-defined]
        self.close(wait=not is_failing)

    def _start_cluster(self, group: Any, size: int, replica_count: int) -> Path:
        flags = _get_cluster_flags(self._modules)
        expert_count = flags["experts"]
        if not 1 <= replica_count <= size:
            raise InvalidArgument(f"replicas={replica_count} is outside [1, {size} processes]")
        if size == 1:
            directory = ClusterDirectory()
            self._cleanup.callback(directory.remove)
            path = directory.path
        else:
            if group is None:
                torch.distributed.init_process_group("gloo")
                # torchrun's store keeps this group's addresses, so a second one cannot connect.
                atexit.register(_destroy_process_group)
                group = torch.distributed.group.WORLD
            path = self._cleanup.enter_context(RankGroup(group, None).share_directory())
        # Machine m has the experts of shards m, m + 1, and so on.
        shards = np.full(size * -(-expert_count // size), -1)
        shards[:expert_count] = np.arange(expert_count)
        shards = shards.reshape(-1, size).T
        row = np.hstack([np.roll(shards, -shift, axis=0) for shift in range(replica_count)])
        start_shared_cluster(path / "state", size, row.ravel().tolist(), **flags)
        return path / "state"

    def _load_experts(self, state_dir: Path, rank: int) -> None:
        self._state_dir, self._rank = state_dir, rank
        with connect(state_dir, timeout=self._timeout) as observer:
            self._check_settings(observer.settings)
            experts = _read_rank_experts(observer, rank, min(self._timeout, _MAX_FIRST_OUTAGE))
        self._experts.preload_experts(experts)

    def _connect(self, size: int, model_id: str, is_default_id: bool) -> None:
        state_dir, rank, experts = self._state_dir, self._rank, self._experts

        def connect_marker(suffix: str) -> Client:
            return self._connect_marker(model_id + suffix)

        def update_replicas(rank: int, status: ReplicaStatus) -> None:
            guard.update_replicas(rank, status)
            flag_exchange.exchange_flags(rank, status, has_selection=self._is_connected)

        def read_slots() -> list[list[int]]:
            with connect(state_dir, timeout=_SLOT_QUERY_TIMEOUT) as observer:
                return _read_rank_experts(observer, rank)

        def read_placement() -> list[Any]:
            with connect(state_dir, timeout=self._timeout) as observer:
                return read_slot_arrays(observer)

        self._peers = PeerProcesses(state_dir, rank, size, model_id, self._timeout)
        writes = MissedWriteDetector(experts, rank, self._peers, connect_marker)
        guard = ReplicaGuard(experts, rank, size, connect_marker, read_slots, writes, self._timeout)
        self._guard = guard
        self._cleanup.callback(guard.close)
        flag_exchange = TrainableFlagExchange(experts, self._peers, connect_marker)
        self._cleanup.callback(flag_exchange.close)
        self._is_launch_checked = not is_default_id
        self._trained_model_id = get_trained_model_id(model_id)
        if is_default_id:
            self._peers.reject_trained_processes()
        options = {"model_id": model_id, "device": self.model.device, "timeout": self._timeout}
        # Each process is a job of its own, so none waits for the steps of another.
        self.client = self._register_client(
            connect_with_retries(
                state_dir,
                [rank],
                batched_expert_fn=self._serve_experts,
                placement_fn=guard.approve_placement if experts.is_source_kept else None,
                load_fn=experts.load_experts if experts.is_source_kept else None,
                drop_fn=guard.drop_experts if experts.is_source_kept else None,
                _replica_fn=update_replicas if experts.is_source_kept else None,
                fixed_placement=not experts.is_source_kept,
                **options,
            )
        )
        self._cleanup.callback(guard.close)  # Also before the worker, which waits for its calls.
        # The placement may have changed while the experts were read.
        if not experts.is_source_kept:
            experts.load_experts(rank, _read_rank_experts(self.client, rank, self._timeout))
            experts.source = ModelWeights([])
        experts.drop_unassigned_experts()
        self._group_client = self._register_client(
            connect_with_retries(
                state_dir, [rank], world=range(size), group_name=model_id, **options
            )
        )
        self._dispatcher = GroupDispatcher(self._group_client, rank, self._passes)
        if self._peers.wait_for_workers()["rebalance_slot_count"] > 0:
            guard.allow_replacement(read_placement)
        if is_default_id:  # The machines of such processes may have returned meanwhile.
            self._peers.reject_trained_processes()
        self._is_launch_checked = self._is_connected = True
        atexit.register(self._close_at_exit)
        self._cleanup.callback(atexit.unregister, self._close_at_exit)
        if multiprocessing.parent_process() is not None:
            finalizer = multiprocessing.util.Finalize(
                None, self._close_child_process, exitpriority=_FINALIZER_PRIORITY
            )
            self._cleanup.callback(finalizer.cancel)

    def _register_client(self, client: Client) -> Client:
        def cancel_steps() -> None:
            if self._cancels_steps:
                client.close(wait=False)

        self._cleanup.enter_context(client)
        self._cleanup.callback(cancel_steps)
        return client

    def _connect_marker(self, model_id: str) -> Client:
        """Returns an idle client, whose `model_id` the status shows to the other processes."""
        timeout = self._guard.get_connect_timeout()
        return connect(self._state_dir, [self._rank], model_id=model_id, timeout=timeout)

    def _check_settings(self, settings: Any) -> None:
        actual_flags = {
            "experts": settings.expert_count,
            "top_k": settings.top_k,
            "hidden": settings.hidden_size,
            "layers": settings.layer_count,
        }
        for name, value in _get_cluster_flags(self._modules).items():
            if actual_flags[name] != value:
                flag = f"--{name.replace('_', '-')} {actual_flags[name]}"
                raise InvalidArgument(f"the cluster has {flag}; the model needs {value}")

    def _serve_experts(
        self, layer: int, experts: list[int], row_counts: list[int], rows: torch.Tensor
    ) -> torch.Tensor:
        if not self._is_launch_checked:
            self._peers.reject_trained_processes(timeout=0)
        # The training passes of all processes need a frozen layer that is in evaluation mode.
        if self._modules[layer].training:
            self._update.wait_for_update()
        return self._run_experts(layer, experts, row_counts, rows)

    def _run_experts(
        self, layer: int, experts: list[int], row_counts: list[int], rows: torch.Tensor
    ) -> torch.Tensor:
        self._experts.check_placement()
        self._guard.check_consistency()
        self._guard.declare_changes([(layer, expert) for expert in experts])
        weights = [self._experts.weights[layer, expert] for expert in experts]
        if not torch.is_grad_enabled():
            weights = _snapshot_weights(weights)
        return _run_grouped_experts(self._modules[layer], weights, rows, row_counts)

    @run_eagerly
    def _run_layer(
        self, layer: int, x: torch.Tensor, ids: torch.Tensor, weights: torch.Tensor
    ) -> torch.Tensor:
        rank, rows = self._rank, x.bfloat16()
        trains_experts = torch.is_grad_enabled() and self._experts.is_trainable()
        is_training = self._modules[layer].training
        if trains_experts and not rows.requires_grad and self._needs_recording(layer):
            # Every rank records the layer, whichever experts its own and others' tokens choose.
            rows = rows.detach().requires_grad_()
        batch = (rows, ids, weights)
        # Once weights change, a layer must wait until all processes have finished their updates.
        self._is_trained |= is_training and torch.is_grad_enabled()
        if self.lockstep or (is_training and self._is_trained):
            # The optimizer of a process without experts may have those that have left it.
            is_optimized = trains_experts or (torch.is_grad_enabled() and not self._experts.weights)
            output = self._run_group_layer(layer, batch, is_optimized and is_training)
            if not self._has_group_layer(self._modules[layer + 1 :]):
                self._passes.end_layers()
            if output.requires_grad:
                output.register_hook(self._passes.record_backward)
            if trains_experts and output.requires_grad:
                output.register_hook(self._record_backward)
            elif output.requires_grad and self._trained_model_id is not None:
                output.register_hook(self._schedule_training_check)
            return output.to(x.dtype)
        self._check_layer(layer)
        # A waiting evaluation holds the expert slot that this layer of a training pass needs.
        is_training_pass = self._is_trained and any(m.training for m in self._modules[layer:])
        waits = self._update.suspend_waits() if is_training_pass else contextlib.nullcontext()
        with torch.no_grad(), waits:
            output = self._wait_for_output(
                layer, self.client.submit({rank: batch}, layer, copy=False)
            )
        if needs_gradient(batch):
            reason = "the model is in evaluation mode; call model.train()"
            (output,) = record_missing_gradient([rows, weights], [output], reason)
        return output.to(x.dtype)

    def _needs_recording(self, layer: int) -> bool:
        """A backward pass to a layer without trainable experts must not cross one that raises."""
        if self.lockstep or all(module.training for module in self._modules[layer:]):
            return True
        experts = self._modules[layer].local_experts.values()
        return any(each.requires_grad for e in experts for each in e.get_weights().values())

    def _has_group_layer(self, modules: list[Any]) -> bool:
        return any(self.lockstep or each.training for each in modules)

    def _run_group_layer(self, layer: int, batch: Any, is_optimized: bool) -> torch.Tensor:
        self._has_group_steps = True
        is_first_layer = not self._has_group_layer(self._modules[:layer])
        can_record = torch.is_grad_enabled() and self._needs_recording(layer)
        try:
            self._check_layer(layer)
            if is_optimized:
                self._experts.check_optimizers()
        except Error as error:
            self._dispatcher.reject_batch(str(error), layer, is_first_layer)
            raise
        # The dispatch waits for all processes, so one that evaluates must not wait for this one.
        with self._update.suspend_waits():
            handle = self._dispatcher.dispatch_batch(batch, layer, is_first_layer, can_record)
        try:
            terms = {self._rank: run_experts(self._run_experts, layer, handle[self._rank])}
        except BaseException:
            handle.cancel()  # The traceback would keep the step open.
            raise
        return self._wait_for_output(layer, self._group_client.submit_combine(terms, handle))

    def _check_layer(self, layer: int) -> None:
        self._experts.check_placement()
        self._guard.check_consistency()
        name, module = self._module_names[layer], self._modules[layer]
        check_adapters(self.model, name, module, self._merged_adapters)
        check_original_parameters(name, module)
        for expert in list(module.local_experts.values()):
            for parameter in expert.get_weights().values():
                reject_tangent(parameter)

    def _list_training_parameters(self) -> list[torch.nn.Parameter]:
        is_training = any(module.training for module in self._modules)
        return self._experts.list_parameters() if is_training else []

    def _may_have_trained_experts(self) -> bool:
        return (
            self._has_trained_experts
            or self._experts.is_trainable()
            or self._dispatcher.has_recorded_for_peers()
            or (self._is_connected and self._peers.has_trained_process())
        )

    def _record_backward(self, gradient: torch.Tensor) -> None:
        self._update.record_backward(has_gradients=torch.autograd._is_checkpoint_valid())
        self._connect_trained_marker()

    @run_eagerly
    def _schedule_training_check(self, gradient: torch.Tensor) -> None:
        """A process with trainable experts connects its marker before its first backward step."""
        if (now := time.monotonic()) >= self._next_training_check_time:
            self._next_training_check_time = now + _TRAINING_CHECK_INTERVAL
            torch.autograd.Variable._execution_engine.queue_callback(self._copy_trained_marker)

    @run_eagerly
    def _copy_trained_marker(self) -> None:
        """The marker of a process that trains its experts ends with that process."""
        # An exception after the last backward step would fail the pass on this process alone.
        with contextlib.suppress(Error):
            if self._peers.has_trained_process():
                self._connect_trained_marker()

    def _connect_trained_marker(self) -> None:
        self._has_trained_experts = True
        if self._trained_model_id is not None:
            self._cleanup.callback(self._connect_marker(self._trained_model_id).close, wait=False)
            self._trained_model_id = None

    def _wait_for_output(self, layer: int, step: PendingStep) -> torch.Tensor:
        if layer == len(self._modules) - 1:
            step.done()  # Ends the delay of the commit, which then overlaps with the model's head.
        return step.get_outputs()[self._rank].output

    @run_eagerly
    def _begin_pass(self, module: Any, *hook_arguments: object) -> None:
        """`module` is the model, or its base model, whose call within the model's is no pass."""
        if module is not self.model and self._pass_modules == [self.model]:
            self._pass_modules.append(module)
            return
        self._pass_modules = [module]
        is_training = any(each.training for each in self._modules)
        # Reentrant checkpointing disables gradients within the layers.
        self._is_trained |= is_training and torch.is_grad_enabled()
        self._passes.begin_pass(self.lockstep or (is_training and self._is_trained))

    @run_eagerly
    def _end_pass(self, module: Any, *hook_arguments: object) -> None:
        if self._pass_modules[:1] == [module]:
            self._pass_modules = []
            self._passes.end_pass()
            if module is not self.model:  # The model's own hook does not follow.
                self._synchronize()

    @run_eagerly
    def _synchronize(self, *hook_arguments: object) -> None:
        self.client.synchronize()
        # Without steps, it would raise the failures of the final steps of finished processes.
        if self._has_group_steps:
            self._has_group_steps = False
            self._group_client.synchronize()
        self._guard.wait_for_check()


def parallelize(
    model: Any,
    state_dir: str | os.PathLike[str] | None = None,
    *,
    checkpoint: str | os.PathLike[str] | None = None,
    device: object = None,
    group: Any = None,
    replicas: int = 1,
    lockstep: bool = False,
    model_id: str | None = None,
    timeout: float = 600,
) -> Any:
    """Moves the routed experts of `model` to the processes of a job, and returns the model.

    All processes call this. Each keeps only the experts of its rank, and serves them in the
    background. The model's attribute `expert_parallelism` is its ExpertParallelism.

    Args:
        model: A Transformers model, or the directory of a causal language model in safetensors
            files, of which a process then reads no other process's experts.
        state_dir: A running cluster; by default HULMESH_STATE_DIR. Without either, the processes
            start one on their host.
        checkpoint: The directory of a loaded `model`, which must have the same experts. Without it,
            the placement cannot change.
        device: Moves the model and this process's experts to a GPU such as "cuda". By default they
            are on the device of `model`.
        group: The processes; by default all of `torch.distributed`, or else those of the variables
            RANK and WORLD_SIZE, which `torchrun` sets. Rank r is machine r.
        replicas: The number of processes with each expert, if they start the cluster.
        lockstep: Runs each expert once a layer, for the tokens of all processes, which saves CPU
            time (journal/whole-models.md). Off by default, since all processes must then run the
            same number of forward passes, and the death of one refuses tokens in that layer.
        model_id: Identifies the experts' weights; by default a hash of the first and last rows of
            their parameters.
        timeout: Seconds for the other processes to load their experts, for each layer, and for an
            absent machine to return before its process counts as dead.
    """
    if isinstance(model, str | os.PathLike):
        checkpoint, model = model, load_model_without_experts(model)
        # Transformers loads the directory's adapter too, and does not merge it.
        for name, module in find_experts_modules(model).items():
            check_adapters(model, name, module, merged_adapters={})
    modules = find_experts_modules(model)
    if not modules or hasattr(model, "expert_parallelism"):
        raise InvalidArgument(
            f"{type(model).__name__} is already parallelized, or has no module that uses "
            "Transformers' experts implementations"
        )
    if adapted_names := [name for name in modules if name.endswith(".base_layer")]:
        raise InvalidArgument(f"{adapted_names[0]} has an adapter; merge it before parallelize")
    if group is None and torch.distributed.is_initialized():
        group = torch.distributed.group.WORLD
    rank, size = _get_rank_and_size(group)
    stale_optimizers = find_expert_optimizers(modules.values())
    with contextlib.ExitStack() as undo:
        layers = []  # Empty for a model without experts.
        for module in modules.values():
            if not hasattr(module, "expert_shapes"):
                layers.append(remove_expert_weights(module))
                undo.callback(restore_expert_weights, module, layers[-1])
        if device is not None:
            model.to(resolve_device(device) or "cpu")
        source: WeightSource = ModelWeights(layers)
        if checkpoint is not None:
            source = CheckpointWeights(checkpoint, model)
        shape = (len(modules), module.expert_shapes["down_proj"][0])
        is_default_id = not model_id
        model_id = model_id or compute_model_id(model.config.model_type, source, shape)
        experts = LocalExperts(model, list(modules.values()), source, checkpoint is not None)
        for module in modules.values():
            undo.callback(delattr, module, "local_experts")
        parallelism = ExpertParallelism(model, experts, timeout)
        parallelism.lockstep = lockstep
        undo.callback(parallelism.close, wait=False)
        state_dir = state_dir or os.environ.get("HULMESH_STATE_DIR")
        directory = Path(state_dir or parallelism._start_cluster(group, size, replicas))
        parallelism._load_experts(directory.absolute(), rank)
        if checkpoint is not None and layers:
            experts.check_against_model(ModelWeights(layers))
        parallelism._connect(size, model_id, is_default_id)
        undo.pop_all()
    for optimizer in stale_optimizers:
        guard_steps(optimizer, lambda: experts.weights)
    for module in (model, *modules.values()):
        module.register_load_state_dict_pre_hook(check_state_dict)
    for layer, module in enumerate(modules.values()):
        module.run_on_cluster = functools.partial(parallelism._run_layer, layer)
    guard_saving(
        model,
        [Path(each) for each in (checkpoint, model.name_or_path) if each],
        lambda: size > 1 and parallelism._may_have_trained_experts(),
    )
    model.set_experts_implementation(_IMPLEMENTATION_NAME)
    # PEFT calls `model.forward`, which runs no hook of `model` itself.
    for module in {model, model.base_model}:
        module.register_forward_pre_hook(parallelism._begin_pass, prepend=True)
        module.register_forward_hook(parallelism._end_pass)
    model.register_forward_hook(parallelism._synchronize)
    model.expert_parallelism = parallelism
    return model
