"""Questions about a placement, given as an array [machines, slots] for each of its rows."""

from typing import Any

import numpy as np


def read_slot_arrays(client: Any) -> list[Any]:
    return [np.reshape(row, (client.settings.machine_count, -1)) for row in client.get_placement()]


def list_rank_experts(slot_arrays: list[Any], rank: int) -> list[list[int]]:
    return [slots[rank][slots[rank] >= 0].tolist() for slots in slot_arrays]


def describe_replicas(slot_arrays: list[Any]) -> str | None:
    """Returns why the placement permits no gradients, or None."""
    for row in slot_arrays:
        slots = np.asarray(row)
        if (counts := np.bincount(slots[slots >= 0])).max() > 1:
            return (
                f"expert {counts.argmax()} has {counts.max()} replicas, whose gradients would "
                "differ; train with a placement without replicas"
            )
    return None
