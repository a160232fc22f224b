"""Replaces the routed experts of a model with steps on a cluster."""

import contextlib
import functools
import os
from pathlib import Path
from typing import Any

import torch

from hulmesh._devices import resolve_device
from hulmesh._model_cluster import check_settings
from hulmesh.client import connect
from hulmesh.errors import InvalidArgument
from hulmesh.transformers._expert_gradients import ExpertGradients
from hulmesh.transformers._expert_parallelism import ExpertParallelism
from hulmesh.transformers._launch import (
    create_process_group,
    get_cluster_flags,
    get_launch_id,
    get_rank_and_size,
    get_store,
    start_cluster,
)
from hulmesh.transformers._local_experts import LocalExperts
from hulmesh.transformers._model_checks import DTYPES, IMPLEMENTATION_NAME, check_model, copy_config
from hulmesh.transformers._processes import read_rank_experts
from hulmesh.transformers._saving import guard_loading, guard_saving
from hulmesh.transformers._stale_optimizers import find_parameter_optimizers, guard_steps
from hulmesh.transformers._versions import open_versioned_weights
from hulmesh.transformers._weights import (
    CheckpointWeights,
    ModelWeights,
    WeightSource,
    check_equal_experts,
    find_experts_modules,
    load_model_without_experts,
    remove_expert_weights,
    restore_expert_weights,
)
from hulmesh.transformers._wrappers import check_adapters, guard_conversion

# In seconds. A cluster that does not answer the first request for longer is probably stopped.
_MAX_FIRST_OUTAGE = 30


def _install_hooks(parallelism: ExpertParallelism, checkpoint: Any, group: Any, size: int) -> None:
    model, experts = parallelism.model, parallelism._experts
    parallelism._gradients = ExpertGradients(model, experts.modules, group, size)
    for layer, module in enumerate(experts.modules):
        module.run_on_cluster = functools.partial(parallelism._run_layer, layer)
        module.config = copy_config(module, IMPLEMENTATION_NAME)
    guard_conversion(model, parallelism._convert_model)
    guard_loading(model, parallelism.update_experts)
    guard_saving(
        model,
        [Path(each) for each in (checkpoint, model.name_or_path) if each],
        size > 1,
        parallelism._may_have_trained_experts,
    )
    # PEFT calls `model.forward`, which runs no hook of `model` itself.
    for module in {model, model.base_model}:
        module.register_forward_pre_hook(parallelism._begin_pass, prepend=True)
        module.register_forward_hook(parallelism._end_pass)
        module.register_forward_hook(parallelism._leave_module, always_call=True)
    model.expert_parallelism = parallelism


def parallelize(
    model: Any,
    state_dir: str | os.PathLike[str] | None = None,
    *,
    checkpoint: str | os.PathLike[str] | None = None,
    version_directory: str | os.PathLike[str] | None = None,
    version: str | None = None,
    dtype: torch.dtype | None = None,
    device: object = None,
    group: Any = None,
    replicas: int = 1,
    lockstep: bool = False,
    durable: bool = True,
    model_id: str | None = None,
    timeout: float = 600,
) -> Any:
    """Moves the routed experts of `model` to the processes of a job, and returns the model.

    All processes call this. Each keeps only the experts of its rank, and serves them in the
    background. The model's attribute `expert_parallelism` is its ExpertParallelism.

    Args:
        model: A Transformers model, or the directory of a causal language model in safetensors
            files, of which a process then keeps no other process's experts.
        state_dir: A running cluster; by default HULMESH_STATE_DIR. Without either, the processes
            start one on their host.
        checkpoint: The directory of a loaded `model`, which must have the same experts. Without it,
            the placement cannot change.
        version_directory: A directory that all processes can access, and no other job writes.
            `update_experts` stores the changed experts there. Without it, those cannot move.
        version: A result of `get_version()`, whose experts are read from `version_directory`.
        dtype: Converts the model and its experts. By default a directory is loaded as bfloat16,
            and a loaded model keeps its dtype.
        device: Moves the model and this process's experts to a GPU such as "cuda". By default they
            are on the device of `model`.
        group: The processes; by default all of `torch.distributed`, or else those of the variables
            RANK and WORLD_SIZE, which `torchrun` sets. Rank r is machine r.
        replicas: The number of processes with each expert, if they start the cluster.
        lockstep: Runs each expert once a layer, for the tokens of all processes, which saves CPU
            time (journal/whole-models.md). Off by default, since all processes must then run the
            same number of forward passes, and the death of one refuses tokens in that layer.
            Pass it if they do so anyway; with one sequence each, a pass is 3 to 6% shorter.
        durable: If False, the steps of independent passes store no result and need no commit, as
            in `connect`. Collective passes and calls stay durable. A pass of four layers then took
            29 ms instead of 41 (journal/layer-alignment.md). It is not the default, since no result
            can be fetched after a crash; pass it unless you fetch results.
        model_id: Identifies the experts' weights; by default a hash of all of them and of the
            activation. Processes of a process group that read the same files divide that work, and
            any other reads them all.
        timeout: Seconds for the other processes to load their experts, for each layer, and for an
            absent machine to return before its process counts as dead.
    """
    if dtype not in (None, *DTYPES):
        raise InvalidArgument(f"dtype={dtype!r} is not one of {list(DTYPES)}")
    if isinstance(model, str | os.PathLike):
        checkpoint, model = model, load_model_without_experts(model, dtype or torch.bfloat16)
        # Transformers loads the directory's adapter too, and does not merge it.
        for name, module in find_experts_modules(model).items():
            check_adapters(model, name, module, merged_adapters={})
    check_model(model, find_experts_modules(model))
    modules = list(find_experts_modules(model).values())
    flags = get_cluster_flags(modules)
    if group is None and torch.distributed.is_initialized():
        group = torch.distributed.group.WORLD
    rank, size = get_rank_and_size(group)
    launch_id = get_launch_id(group)
    stale_optimizers = find_parameter_optimizers(
        each for module in modules for each in module.parameters()
    )
    with contextlib.ExitStack() as undo:
        layers = []  # Empty for a model without experts.
        for module in modules:
            if not hasattr(module, "expert_shapes"):
                layers.append(remove_expert_weights(module))
                undo.callback(restore_expert_weights, module, layers[-1])
        if device is not None:
            model.to(resolve_device(device) or "cpu")
        dtypes = [dtype or each["down_proj"].dtype for each in layers]
        dtypes = dtypes or [dtype or torch.bfloat16] * len(modules)
        source: WeightSource = ModelWeights(layers, dtypes)
        if checkpoint is not None:
            source = CheckpointWeights(checkpoint, model, dtypes)
        state_dir = state_dir or os.environ.get("HULMESH_STATE_DIR")
        if not state_dir and group is None and size > 1:
            group = create_process_group()
            launch_id = launch_id or get_launch_id(group)
        store = get_store(group)
        weights = open_versioned_weights(
            source, modules, model_id, version_directory, version, store, launch_id, model.device
        )
        experts = LocalExperts(modules, weights, model.device, dtypes)
        for module in modules:
            undo.callback(delattr, module, "local_experts")
        parallelism = ExpertParallelism(model, experts, lockstep, timeout)
        undo.callback(parallelism.close, wait=False)
        state_dir = state_dir or start_cluster(parallelism._cleanup, flags, group, size, replicas)
        with connect(state_dir, timeout=timeout) as observer:
            check_settings(observer.settings, flags)
            own_experts = read_rank_experts(observer, rank, min(timeout, _MAX_FIRST_OUTAGE))
        experts.preload_experts(own_experts)
        if checkpoint is not None and layers:
            keys = experts.list_keys(own_experts)
            check_equal_experts(ModelWeights(layers, dtypes), source, keys)
        is_movable = checkpoint is not None
        parallelism._connect(Path(state_dir).absolute(), rank, size, launch_id, is_movable, durable)
        undo.pop_all()
    if dtype is not None and layers:  # A failed call must not have rounded the model.
        model.to(dtype)
    for optimizer in stale_optimizers:
        guard_steps(optimizer, experts.get_parameters, "parallelize")
    _install_hooks(parallelism, checkpoint, group, size)
    return model
