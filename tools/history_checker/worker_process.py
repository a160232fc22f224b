"""The experts of a client or of a dedicated worker, which holds only the weights that it loaded."""

import faulthandler
from pathlib import Path
from typing import Any

import numpy as np

import hulmesh

from .history import Header
from .workload import list_expert_hosts, run_client_expert, run_other_model


class LoadedExperts:
    """Computes with wrong weights for an expert that none of its ranks has loaded."""

    def __init__(self, header: Header, ranks: list[int]) -> None:
        self._layer_count = header.layer_count
        self._experts = {
            (rank, layer, expert)
            for layer in range(header.layer_count)
            for expert, hosts in enumerate(list_expert_hosts(header, layer))
            for rank in hosts.intersection(ranks)
        }
        self._ranks = ranks

    def load_experts(self, rank: int, rows: list[list[int]]) -> None:
        self._experts |= {
            (rank, layer, expert)
            for layer in range(self._layer_count)
            for expert in rows[layer % len(rows)]
        }

    def run_expert(self, layer: int, expert: int, rows: Any) -> np.ndarray:
        is_loaded = any((rank, layer, expert) in self._experts for rank in self._ranks)
        return (run_client_expert if is_loaded else run_other_model)(layer, expert, rows)


def make_worker_options(header: Header, ranks: list[int]) -> dict[str, Any]:
    """Returns the arguments of `connect` that make a client the worker of `ranks`."""
    experts = LoadedExperts(header, ranks)
    options: dict[str, Any] = {
        "expert_fn": experts.run_expert,
        "placement_fn": experts.load_experts,
    }
    if header.model_id:
        options["model_id"] = header.model_id
    return options


def run_worker(header: Header, ranks: list[int], state_directory: Path) -> None:
    faulthandler.enable()
    with hulmesh.connect(state_directory, ranks, **make_worker_options(header, ranks)) as client:
        client.serve()
