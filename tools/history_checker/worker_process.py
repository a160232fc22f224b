"""The experts of a client or of a dedicated worker, which holds only the weights that it loaded."""

import faulthandler
from pathlib import Path
from typing import Any

import numpy as np

import hulmesh

from .history import Header
from .workload import run_client_expert, run_other_model


def list_keys(rows: list[list[int]]) -> list[tuple[int, int]]:
    return [(layer, expert) for layer, row in enumerate(rows) for expert in row]


class LoadedExperts:
    """Computes with wrong weights for an expert that none of its ranks has loaded."""

    def __init__(self) -> None:
        self._loading_ranks: dict[tuple[int, int], set[int]] = {}

    def load_experts(self, rank: int, rows: list[list[int]]) -> None:
        for key in list_keys(rows):
            self._loading_ranks.setdefault(key, set()).add(rank)

    def drop_experts(self, rank: int, rows: list[list[int]]) -> None:
        for key in list_keys(rows):
            self._loading_ranks[key].discard(rank)

    def run_expert(self, layer: int, expert: int, rows: Any) -> np.ndarray:
        is_loaded = bool(self._loading_ranks.get((layer, expert)))
        return (run_client_expert if is_loaded else run_other_model)(layer, expert, rows)


def make_worker_options(header: Header) -> dict[str, Any]:
    """Returns the arguments of `connect` that make a client the worker of its ranks."""
    experts = LoadedExperts()
    return {
        "expert_fn": experts.run_expert,
        "load_fn": experts.load_experts,
        "drop_fn": experts.drop_experts,
        "model_id": header.model_id or None,
    }


def run_worker(header: Header, ranks: list[int], state_directory: Path) -> None:
    faulthandler.enable()
    with hulmesh.connect(state_directory, ranks, **make_worker_options(header)) as client:
        client.serve()
