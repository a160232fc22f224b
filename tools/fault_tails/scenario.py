"""The cluster's shape, its placement, and the jobs that run on it.

The dependent job has its ranks in the planes z=1 and z=3 of a 4x4x4 torus, and its experts in z=1
to z=3. Its hot expert is on TARGET_MACHINE, which most faults hit. The independent job has all
ranks and experts in z=0, and so needs no machine or link of TARGET_PLANE. The hosts of a two-call
job are its ranks, so TARGET_MACHINE only relays its tokens.
"""

from collections.abc import Sequence
from dataclasses import dataclass

TORUS = "4x4x4"
MACHINE_COUNT = 64
PLANE_SIZE = 16
LAYER_COUNT = 58
EXPERT_COUNT = 32
TOP_K = 4
HIDDEN_SIZE = 1024
ROOT_MACHINE = 0
TARGET_MACHINE = 42
TARGET_DIRECTION = "-z"
TARGET_NEIGHBOR = 26  # In TARGET_DIRECTION. It is a rank of the dependent job.
TARGET_PLANE = range(32, 48)
TARGET_WORKER = "target_worker"  # The name of the process that serves TARGET_MACHINE.
HOT_EXPERT = TARGET_MACHINE // 2


@dataclass(frozen=True)
class Job:
    name: str
    ranks: Sequence[int]
    experts: range
    token_count: int  # Per rank and step.
    layer_count: int  # The steps of a pass.
    is_two_call: bool = False


@dataclass(frozen=True)
class Workload:
    link_rate: str
    jobs: tuple[Job, ...]


OUTER_RANKS = (*range(16, 32), *range(48, 64))
LARGE_JOB = Job("large", OUTER_RANKS, range(8, 32), 1024, 1)
WORKLOADS = {
    "decode": Workload(
        "50Mbit",
        (
            Job("dependent", (16, 21, 26, 31, 48, 53, 58, 63), range(8, 32), 2, LAYER_COUNT),
            Job("independent", (1, 4, 10, 15), range(8), 2, LAYER_COUNT),
        ),
    ),
    "two_call": Workload(
        "50Mbit",
        (Job("dependent", (16, 21, 26, 31, *range(48, 64)), range(24, 32), 2, LAYER_COUNT, True),),
    ),
    "prefill": Workload(
        "10Mbit",
        (
            Job("dependent", OUTER_RANKS, range(8, 32), 256, 1),
            Job("independent", range(1, 16), range(8), 256, 1),
        ),
    ),
}


def find_direction_to_root(machine: int) -> str:
    """Returns the direction of the machine's parent in the spanning tree of a healthy cluster."""
    parents = {}
    for axis, stride in (("x", 1), ("y", 4), ("z", PLANE_SIZE)):
        coordinate = machine // stride % 4
        if coordinate == 3:
            parents[machine - 3 * stride] = f"+{axis}"
        elif coordinate > 0:
            parents[machine - stride] = f"-{axis}"
    return parents[min(parents)]


def make_placement(replica_count: int) -> list[int]:
    """Returns each machine's expert. The replicas of experts 8 to 31 are in different planes."""
    experts = [-1] * MACHINE_COUNT
    for machine in range(MACHINE_COUNT):
        plane, offset = divmod(machine, PLANE_SIZE)
        if (offset % 4 + offset // 4 + plane) % 2 == 0:
            experts[machine] = machine // 2
        elif replica_count == 2:
            experts[machine] = 8 * (0, 2, 3, 1)[plane] + (offset // 2 + 4) % 8
    return experts
