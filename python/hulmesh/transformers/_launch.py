"""Finds the processes of a launch, and starts or checks their cluster."""

import atexit
import contextlib
import os
import secrets
from pathlib import Path
from typing import Any

import torch

from hulmesh import _native
from hulmesh._cluster_directory import ClusterDirectory
from hulmesh._model_cluster import start_model_cluster
from hulmesh._rank_group import RankGroup
from hulmesh.errors import InvalidArgument
from hulmesh.transformers._weights import get_expert_shapes, get_hidden_size

_TOP_K_NAMES = ("top_k_experts", "num_experts_per_tok", "moe_topk")


def get_rank_and_size(group: Any) -> tuple[int, int]:
    if group is not None:
        return group.rank(), group.size()
    return int(os.environ.get("RANK", 0)), int(os.environ.get("WORLD_SIZE", 1))


def _get_layer_flags(module: Any) -> dict[str, int]:
    values = (getattr(module.config, name, None) for name in _TOP_K_NAMES)
    if (top_k := next((each for each in values if isinstance(each, int)), None)) is None:
        raise InvalidArgument(
            f"{type(module.config).__name__} has none of {list(_TOP_K_NAMES)}; set "
            "config.num_experts_per_tok to the number of experts that a token selects"
        )
    expert_count = get_expert_shapes(module)["down_proj"][0]
    return {"experts": expert_count, "top_k": top_k, "hidden": get_hidden_size(module)}


def get_cluster_flags(modules: list[Any]) -> dict[str, int]:
    flags = _get_layer_flags(modules[0])
    for layer, other_flags in enumerate(map(_get_layer_flags, modules)):
        if other_flags != flags:
            raise InvalidArgument(
                f"MoE layer {layer} has {other_flags}, and layer 0 has {flags}; a cluster needs "
                "equal values in all layers"
            )
    return flags | {"layers": len(modules)}


def _is_process_group(group: Any) -> bool:
    return torch.distributed.is_initialized() and isinstance(group, torch.distributed.ProcessGroup)


def get_store(group: Any) -> Any:
    """Returns the key-value store of a process group, or a private one without that. Unlike a
    collective, it needs no GPU and waits for no process."""
    if _is_process_group(group):
        return torch.distributed.distributed_c10d._get_default_store()
    return torch.distributed.HashStore()


def get_launch_id(group: Any) -> str:
    """Returns a random id that the processes of a process group share. Without one, returns the
    launcher's id, which may be empty."""
    if not _is_process_group(group):
        return _native.find_launch_id()
    return get_store(group).compare_set("hulmesh/launch_id", "", secrets.token_hex(8)).decode()


def _destroy_process_group() -> None:
    if torch.distributed.is_initialized():
        torch.distributed.destroy_process_group()


def create_process_group() -> Any:
    torch.distributed.init_process_group("gloo")
    # torchrun's store keeps this group's addresses, so a second one cannot connect.
    atexit.register(_destroy_process_group)
    return torch.distributed.group.WORLD


def start_cluster(
    cleanup: contextlib.ExitStack, flags: dict[str, int], group: Any, size: int, replica_count: int
) -> Path:
    if size == 1:
        directory = ClusterDirectory()
        cleanup.callback(directory.remove)
        path = directory.path
    else:
        path = cleanup.enter_context(RankGroup(group, None).share_directory())
    start_model_cluster(path / "state", size, replica_count, **flags)
    return path / "state"
