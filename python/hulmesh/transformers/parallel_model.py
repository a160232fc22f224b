"""Replaces the routed experts of a model with steps on a cluster."""

import atexit
import contextlib
import functools
import json
import os
import sys
import time
from pathlib import Path
from typing import Any, Self

import numpy as np
import torch
from transformers.integrations.moe import ALL_EXPERTS_FUNCTIONS

from hulmesh._client_gradients import run_experts
from hulmesh._cluster_directory import ClusterDirectory, run_program, start_shared_cluster
from hulmesh._devices import resolve_device
from hulmesh._gradients import record_missing_gradient
from hulmesh._rank_group import RankGroup
from hulmesh._torch_support import needs_gradient, run_eagerly
from hulmesh.client import connect
from hulmesh.errors import FailureReason, InvalidArgument, StepFailed, Unavailable
from hulmesh.steps import PendingStep
from hulmesh.transformers._weights import (
    CheckpointWeights,
    ModelWeights,
    WeightSource,
    compute_model_id,
    find_experts_modules,
    load_model_without_experts,
    remove_expert_weights,
)

_IMPLEMENTATION_NAME = "hulmesh"
_WORKER_POLL_SECONDS = 0.05
# How long a process that has finished serves its experts to the others.
_FINISH_TIMEOUT = 30 * 24 * 3600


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


def _run_grouped_experts(
    module: Any, weights: list[Any], rows: torch.Tensor, row_counts: list[int]
) -> torch.Tensor:
    """`weights` has the parameters of each expert. They share one call of the activation. Without
    gradients, the outputs overwrite `rows`."""
    rows = rows.to(weights[0]["down_proj"].dtype)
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


class ExpertParallelism:
    """The connection of one process of a parallelized `model`. See `parallelize`."""

    def __init__(self, model: Any, source: WeightSource, is_source_kept: bool) -> None:
        self.model = model
        self.lockstep = False
        self._device = model.device
        self._modules = list(find_experts_modules(model).values())
        self._source = source
        self._is_source_kept = is_source_kept
        self._cleanup = contextlib.ExitStack()
        self._weights: dict[tuple[int, int], dict[str, torch.nn.Parameter]] = {}
        self._is_connected = False
        self._is_trained = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *details: object) -> None:
        self.close(wait=exception_type is None)

    def close(self, wait: bool = True) -> None:
        """Serves this process's experts until all others have called this or died, if `wait`, and
        disconnects. The exit of the process calls it."""
        atexit.unregister(self._close_at_exit)
        was_connected, self._is_connected = self._is_connected, False
        with self._cleanup:
            while wait and was_connected:
                try:
                    self._group_client.exchange({}, timeout=_FINISH_TIMEOUT)
                    return
                except StepFailed as failure:
                    # A process that restarts, or a replaced worker, fails one step.
                    if failure.reason not in (FailureReason.JOIN, FailureReason.OWNER_CHANGE):
                        raise

    def get_expert_parameters(self) -> dict[tuple[int, int], dict[str, torch.nn.Parameter]]:
        """Returns the parameters of this process's experts, by MoE layer and expert."""
        return dict(self._weights)

    def _close_at_exit(self) -> None:
        self.close(wait=not hasattr(sys, "last_value"))  # Set by an uncaught exception.

    def _start_cluster(self, group: Any, size: int, replica_count: int) -> Path:
        expert_count = self._modules[0].expert_shapes["down_proj"][0]
        if not 1 <= replica_count <= size:
            raise InvalidArgument(f"replicas={replica_count} is outside [1, {size} processes]")
        if size == 1:
            directory = ClusterDirectory()
            self._cleanup.callback(directory.remove)
            path = directory.path
        else:
            if group is None:
                torch.distributed.init_process_group("gloo")
                self._cleanup.callback(torch.distributed.destroy_process_group)
                group = torch.distributed.group.WORLD
            path = self._cleanup.enter_context(RankGroup(group, None).share_directory())
        # Machine m has the experts of shards m, m + 1, and so on.
        shards = np.full(size * -(-expert_count // size), -1)
        shards[:expert_count] = np.arange(expert_count)
        shards = shards.reshape(-1, size).T
        row = np.hstack([np.roll(shards, -shift, axis=0) for shift in range(replica_count)])
        config = self._modules[0].config
        start_shared_cluster(
            path / "state",
            size,
            row.ravel().tolist(),
            experts=expert_count,
            top_k=config.num_experts_per_tok,
            hidden=config.hidden_size,
            layers=len(self._modules),
        )
        return path / "state"

    def _connect(
        self, state_dir: Path, rank: int, size: int, model_id: str, timeout: float
    ) -> None:
        self._rank = rank
        with connect(state_dir, timeout=timeout) as observer:
            self._check_settings(observer.settings)
            placement = np.array(observer.get_placement())
            slots = placement.reshape(len(placement), observer.settings.machine_count, -1)
        self._load_experts(rank, [[each for each in row if each >= 0] for row in slots[:, rank]])
        if not self._is_source_kept:
            self._source = ModelWeights([])
        options: dict[str, Any] = {"model_id": model_id, "device": self._device, "timeout": timeout}
        # Each process is a job of its own, so none waits for the steps of another.
        self.client = self._cleanup.enter_context(
            connect(
                state_dir,
                [rank],
                batched_expert_fn=self._run_experts,
                load_fn=self._load_experts if self._is_source_kept else None,
                drop_fn=self._drop_experts if self._is_source_kept else None,
                fixed_placement=not self._is_source_kept,
                **options,
            )
        )
        self._group_client = self._cleanup.enter_context(
            connect(state_dir, [rank], world=range(size), group_name=model_id, **options)
        )
        self._wait_for_workers(state_dir, slots, time.monotonic() + timeout)
        self._is_connected = True
        atexit.register(self._close_at_exit)

    def _check_settings(self, settings: Any) -> None:
        module = self._modules[0]
        expected = {
            "experts": (settings.expert_count, module.expert_shapes["down_proj"][0]),
            "top-k": (settings.top_k, module.config.num_experts_per_tok),
            "hidden": (settings.hidden_size, module.config.hidden_size),
            "layers": (settings.layer_count, len(self._modules)),
        }
        for flag, (actual, value) in expected.items():
            if actual != value:
                raise InvalidArgument(f"the cluster has --{flag} {actual}; the model needs {value}")

    @staticmethod
    def _wait_for_workers(state_dir: Path, slots: Any, deadline: float) -> None:
        """Returns when each expert has a worker. `slots` is [placement rows, machines, slots]."""
        while True:
            status = json.loads(run_program("status", state_dir=state_dir, json=True))
            absent_machines = sorted({*status["absent_workers"], *status["dead_machines"]})
            served = np.delete(slots, absent_machines, axis=1)
            if all(
                np.isin(row[row >= 0], live).all() for row, live in zip(slots, served, strict=True)
            ):
                return
            if time.monotonic() > deadline:
                raise Unavailable(f"the processes of ranks {absent_machines} have not connected")
            time.sleep(_WORKER_POLL_SECONDS)

    def _list_keys(self, experts: list[list[int]]) -> list[tuple[int, int]]:
        layers = range(len(self._modules))
        return [(layer, int(each)) for layer in layers for each in experts[layer % len(experts)]]

    def _load_experts(self, rank: int, experts: list[list[int]]) -> None:
        for layer, expert in self._list_keys(experts):
            if (layer, expert) not in self._weights:
                module = self._modules[layer]
                weights = {
                    name: torch.nn.Parameter(tensor.to(self._device), module.are_experts_trained)
                    for name, tensor in self._source.read_expert(layer, expert).items()
                }
                module.local_experts[str(expert)] = torch.nn.ParameterDict(weights)
                self._weights[layer, expert] = weights

    def _drop_experts(self, rank: int, experts: list[list[int]]) -> None:
        for layer, expert in self._list_keys(experts):
            if self._weights.pop((layer, expert), None) is not None:
                del self._modules[layer].local_experts[str(expert)]

    def _run_experts(
        self, layer: int, experts: list[int], row_counts: list[int], rows: torch.Tensor
    ) -> torch.Tensor:
        weights = [self._weights[layer, expert] for expert in experts]
        return _run_grouped_experts(self._modules[layer], weights, rows, row_counts)

    @run_eagerly
    def _run_layer(
        self, layer: int, x: torch.Tensor, ids: torch.Tensor, weights: torch.Tensor
    ) -> torch.Tensor:
        rank, batch = self._rank, (x.bfloat16(), ids, weights)
        # Once weights change, a layer must wait until all processes have finished their updates.
        is_training = self._modules[layer].training
        self._is_trained |= is_training and torch.is_grad_enabled()
        if self.lockstep or (is_training and self._is_trained):
            handle = self._group_client.dispatch({rank: batch}, layer)
            terms = {rank: run_experts(self._run_experts, layer, handle[rank])}
            step = self._group_client.submit_combine(terms, handle)
            return self._wait_for_output(layer, step).to(x.dtype)
        with torch.no_grad():
            output = self._wait_for_output(
                layer, self.client.submit({rank: batch}, layer, copy=False)
            )
        if needs_gradient(batch):
            reason = "the model is in evaluation mode; call model.train()"
            (output,) = record_missing_gradient([x, weights], [output], reason)
        return output.to(x.dtype)

    def _wait_for_output(self, layer: int, step: PendingStep) -> torch.Tensor:
        if layer == len(self._modules) - 1:
            step.done()  # Ends the delay of the commit, which then overlaps with the model's head.
        return step.get_outputs()[self._rank].output

    @run_eagerly
    def _synchronize(self, *hook_arguments: object) -> None:
        self.client.synchronize()
        self._group_client.synchronize()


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
        checkpoint: The directory of a loaded `model`. Without it, the placement cannot change.
        device: Moves the model and this process's experts to a GPU such as "cuda". By default they
            are on the device of `model`.
        group: The processes; by default all of `torch.distributed`, or else those of the variables
            RANK and WORLD_SIZE, which `torchrun` sets. Rank r is machine r.
        replicas: The number of processes with each expert, if they start the cluster.
        lockstep: Runs each expert once a layer, for the tokens of all processes, which saves CPU
            time (journal/whole-models.md). Off by default, since all processes must then run the
            same number of forward passes, and the death of one refuses tokens in that layer.
        model_id: Identifies the experts' weights; by default a hash of one row of each.
        timeout: Seconds for the other processes to load their experts, and for each layer.
    """
    if isinstance(model, str | os.PathLike):
        checkpoint, model = model, load_model_without_experts(model)
    modules = find_experts_modules(model)
    if not modules or hasattr(model, "expert_parallelism"):
        raise InvalidArgument(
            f"{type(model).__name__} is already parallelized, or has no module that uses "
            "Transformers' experts implementations"
        )
    layers = []
    for module in modules.values():
        layers.append({} if hasattr(module, "expert_shapes") else remove_expert_weights(module))
        module.are_experts_trained = all(each.requires_grad for each in layers[-1].values())
        module.local_experts = torch.nn.ModuleDict()
    if device is not None:
        model.to(resolve_device(device) or "cpu")
    source: WeightSource = ModelWeights(layers)
    if checkpoint is not None:
        source = CheckpointWeights(checkpoint, modules, model.dtype)
    shape = (len(modules), module.expert_shapes["down_proj"][0])
    model_id = model_id or compute_model_id(model.config.model_type, source, shape)
    if group is None and torch.distributed.is_initialized():
        group = torch.distributed.group.WORLD
    rank, size = _get_rank_and_size(group)
    parallelism = ExpertParallelism(model, source, checkpoint is not None)
    parallelism.lockstep = lockstep
    del layers, source
    try:
        state_dir = state_dir or os.environ.get("HULMESH_STATE_DIR")
        directory = Path(state_dir or parallelism._start_cluster(group, size, replicas))
        parallelism._connect(directory, rank, size, model_id, timeout)
    except BaseException:
        parallelism.close(wait=False)
        raise
    for layer, module in enumerate(modules.values()):
        module.run_on_cluster = functools.partial(parallelism._run_layer, layer)
    model.set_experts_implementation(_IMPLEMENTATION_NAME)
    model.register_forward_hook(parallelism._synchronize)
    model.expert_parallelism = parallelism
    return model
