"""Starts or checks the cluster of a model, given its sizes as flags of `hulmesh up`."""

from pathlib import Path
from typing import Any

import numpy as np

from hulmesh._cluster_directory import start_shared_cluster
from hulmesh.errors import InvalidArgument


def start_model_cluster(
    state_dir: Path, machine_count: int, replica_count: int, **flags: int
) -> None:
    """Starts a cluster with a machine for each process, unless another process has."""
    expert_count = flags["experts"]
    if not 1 <= replica_count <= machine_count:
        raise InvalidArgument(f"replicas={replica_count} is outside [1, {machine_count} processes]")
    # Machine m has the experts of shards m, m + 1, and so on.
    shards = np.full(machine_count * -(-expert_count // machine_count), -1)
    shards[:expert_count] = np.arange(expert_count)
    shards = shards.reshape(-1, machine_count).T
    row = np.hstack([np.roll(shards, -shift, axis=0) for shift in range(replica_count)])
    start_shared_cluster(state_dir, machine_count, row.ravel().tolist(), **flags)


def check_settings(settings: Any, flags: dict[str, int]) -> None:
    actual_flags = {
        "experts": settings.expert_count,
        "top_k": settings.top_k,
        "hidden": settings.hidden_size,
        "layers": settings.layer_count,
    }
    for name, value in flags.items():
        if actual_flags[name] != value:
            flag = f"--{name.replace('_', '-')} {actual_flags[name]}"
            raise InvalidArgument(f"the cluster has {flag}; the model needs {value}")


def check_other_models(
    status: dict[str, Any], slot_arrays: list[Any], model_id: str, is_serving: bool = False
) -> None:
    """Raises if all hosts of an expert serve other models, so that none can start for this one.

    A caller that `is_serving` ignores those without a step, which may still fail this check.
    """
    model_ids: dict[int, set[str]] = {}
    for job in (each for each in status["jobs"] if each["state"] == "running" or not is_serving):
        for rank in set(job["ranks"]) - {*job["lost_ranks"], *job["awaited_ranks"]}:
            model_ids.setdefault(rank, set()).update(filter(None, [job["model_id"]]))
    absent_ranks = {*status["absent_workers"], *status["dead_machines"]}
    ranks = [
        rank
        for rank, each in sorted(model_ids.items())
        if each and model_id not in each and rank not in absent_ranks
    ]
    for slots in slot_arrays:
        if len(experts := np.setdiff1d(slots[slots >= 0], np.delete(slots, ranks, axis=0))):
            hosts = [rank for rank in ranks if experts[0] in slots[rank]]
            raise InvalidArgument(
                f"this checkpoint has model_id={model_id}, but expert {experts[0]} is placed only "
                f"on ranks {hosts}, and rank {hosts[0]} serves {min(model_ids[hosts[0]])}; start "
                "this rank with that checkpoint, or first stop the engines that have it"
            )
