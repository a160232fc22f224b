"""The names and flags of all cases."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass

from fault_tails.faults import FAULTS
from fault_tails.scenario import WORKLOADS

FAST_LINK_FLAGS = "--hidden 7168 --optimize 0 --retain-steps 2"
FAULT_STEP = 3
FAULT_STEP_COUNT = 6
RECOVERY_STEP = 5
RECOVERY_STEP_COUNT = 9
TORUS_EXTENT = 8
# Longer than the 3 s after which a root without etcd resigns.
ETCD_OUTAGE_SECONDS = 4
# The events that also run on 1,000 machines.
LARGE_TORUS_EVENTS = (
    "kill_relay",
    "kill_hot",
    "kill_root",
    "kill_backup",
    "pause",
    "isolate",
    "slow_hot_link",
    "cut_link",
)


@dataclass(frozen=True)
class BenchCase:
    """One run of `hulmesh bench`."""

    name: str
    flags: str
    megabits: int | None  # None means unlimited links.
    step_count: int
    # Values of --fault. Names in braces stand for the machines of select_fault_targets.
    faults: tuple[str, ...] = ()
    busy_loops_per_core: int = 0  # Processes that compete with the cluster for the CPUs.


@dataclass(frozen=True)
class TailCase:
    """One run of tools/fault_tails."""

    name: str
    flags: str


@dataclass(frozen=True)
class BaselineCase:
    """One run of a program of tools/baselines, which prints one line."""

    name: str
    program: str
    flags: str = ""
    machine_count: int = 0  # If nonzero, mpirun starts a process for each shard of each machine.
    max_shard_count: int = 1  # A power of two. Fewer run if the cores do not suffice.
    mpi_parameters: str = ""  # NAME=VALUE pairs of Open MPI.


Case = BenchCase | TailCase | BaselineCase


def list_cases() -> list[Case]:
    cases: list[Case] = [*list_speed_cases(), *list_fault_cases(), make_overlap_case()]
    return [
        *cases,
        *list_overload_cases(),
        *list_scale_cases(),
        *list_tail_cases(),
        *list_baseline_cases(),
    ]


def list_baseline_cases() -> Iterator[BaselineCase]:
    """The settings of MPI are the fastest in journal/baselines.md."""
    yield BaselineCase("roofline", "roofline")
    decode = "--layers 58 --passes 20"
    large_eager_limit = " ".join(
        f"btl_tcp_{name}=1048576" for name in ("eager_limit", "rndv_eager_limit", "max_send_size")
    )
    for name, flags, machine_count, shard_count in (
        ("fast", "--torus 2x2x2 --tokens 4096", 8, 4),
        ("decode_8", f"--torus 2x2x2 --tokens 1 {decode}", 8, 1),
        ("decode_16", f"--torus 4x4x1 --tokens 4 {decode}", 16, 1),
        ("decode_32_tokens", f"--torus 2x2x2 --tokens 32 {decode}", 8, 4),
    ):
        for transport, parameters in (
            ("tcp", f"btl=self,tcp {large_eager_limit}"),
            ("shared_memory", "btl=self,vader btl_vader_eager_limit=32768"),
        ):
            yield BaselineCase(
                f"mpi/{name}/{transport}", "mpi_peer", flags, machine_count, shard_count, parameters
            )


def list_tail_cases() -> Iterator[TailCase]:
    for workload, fault, replica_count in itertools.product(WORKLOADS, FAULTS, (2, 1)):
        flags = f"--workload {workload} --fault {fault} --replicas {replica_count}"
        yield TailCase(f"tail/{workload}/{fault}/{replica_count}", flags)


def list_speed_cases() -> Iterator[BenchCase]:
    yield BenchCase("speed/reference", "", 50, 20)
    for policy in ("static_tree", "ecmp", "dimension_order"):
        yield BenchCase(f"speed/{policy}", f"--policy {policy}", 50, 5)
    yield BenchCase("speed/back_to_back", "--back-to-back", 50, 12)
    yield BenchCase("speed/window_2", "--window 2", 50, 12)
    # At this size, the first nine steps also allocate 39 GB of page cache for retained results.
    yield BenchCase("speed/hidden_7168", "--hidden 7168", 100, 24)
    yield BenchCase("speed/layer_cycle", "--workload layer_cycle", 50, 58)
    yield BenchCase(
        "speed/layer_cycle_bf16", "--workload layer_cycle --dispatch-dtype bf16", 50, 58
    )
    yield BenchCase(
        "speed/layer_cycle_client", "--workload layer_cycle --expert-mode client", 50, 58
    )
    yield BenchCase("speed/balanced", "--workload balanced", 50, 10)
    yield BenchCase("speed/unlimited_7168", "--hidden 7168", None, 24)
    yield BenchCase("speed/one_token", "--tokens 1", None, 200)
    yield BenchCase("speed/small_decode", "--workload small_decode --torus 4x4x4", None, 58)
    yield BenchCase("speed/10x10x10", "--torus 10x10x10", 50, 20)
    yield BenchCase("speed/uncompressed", "--compression off", 50, 20)
    yield BenchCase("speed/no_fsync", "--no-fsync", 50, 20)
    yield BenchCase("speed/balanced_32", "--workload balanced --tokens 32", 50, 20)
    yield BenchCase("speed/10x10x10_balanced", "--torus 10x10x10 --workload balanced", 50, 10)
    decoding = "--pipelined --expert-mode client"
    yield BenchCase("decode/small", f"--workload small_decode --torus 4x4x4 {decoding}", None, 5800)
    yield BenchCase("decode/one_token", f"--tokens 1 --layers 58 {decoding}", None, 580)
    for workload, step_count in (("reference", 30), ("shifting", 30), ("layer_cycle", 232)):
        flags = f"--workload {workload} --rebalance-slots 512"
        yield BenchCase(f"rebalance/{workload}", flags, 50, step_count)
    yield BenchCase("memory/incast", "--workload incast", 400, 3)
    yield BenchCase("memory/10x10x10_hidden_256", "--torus 10x10x10 --hidden 256", 50, 5)
    yield BenchCase("long/reference", "", 50, 1000)
    for machine_count, flags, rates in (
        (8, f"{FAST_LINK_FLAGS} --torus 2x2x2 --tokens 4096", (500, 1000, 1500, 2000, 3000, 4000)),
        (27, f"{FAST_LINK_FLAGS} --torus 3x3x3 --tokens 512", (100, 200, 300, 400, 600, 800)),
        (512, "--optimize 0", (25, 40, 50, 60, 70, 80, 100, 150, 200)),
    ):
        for megabits in rates:
            yield BenchCase(f"rate/{machine_count}/{megabits}", flags, megabits, 10)


def list_scale_cases() -> Iterator[BenchCase]:
    for extent, token_count in itertools.product((8, 12, 16), (1, 4)):
        shape = f"{extent}x{extent}x{extent}"
        flags = f"--torus {shape} --experts {extent**3 // 2} --replicas 2 --hidden 7168"
        flags += f" --tokens {token_count} --optimize 0"
        yield BenchCase(f"scale/{shape}/{token_count}/steps", flags, None, 8)
        kill = f"step={FAULT_STEP},kind=kill,machine=41"
        yield BenchCase(f"scale/{shape}/{token_count}/kill", flags, None, 8, (kill,))


def list_fault_cases() -> Iterator[BenchCase]:
    relay_link = "machine={relay},direction=+x"
    hot_link = "machine={hot},direction=+x"
    inbound_link = "machine={hot_neighbor},direction=-x"
    # Each event is a list of faults, and a list of the faults that end it.
    events: dict[str, tuple[list[str], list[str]]] = {
        "kill_relay": (["kill,machine={relay}"], []),
        "kill_hot": (["kill,machine={hot}"], []),
        "kill_root": (["kill,machine=0"], []),
        "kill_backup": (["kill,machine={backup}"], []),
        "restart_wiped": (["kill,machine={hot}"], ["restart,wipe,machine={hot}"]),
        "pause": (["pause,machine={hot}"], ["resume,machine={hot}"]),
        "isolate": (list_link_cuts(""), []),
        "mute": (list_link_cuts(",one_way"), []),
        "slow_link": ([f"slow_link,{relay_link},fraction=0.1"], []),
        "slow_hot_link": ([f"slow_link,{hot_link},fraction=0.1"], [f"restore_link,{hot_link}"]),
        "slow_hot_link_50": ([f"slow_link,{hot_link},fraction=0.5"], []),
        "slow_hot_link_1": ([f"slow_link,{hot_link},fraction=0.01"], []),
        "slow_hot_link_one_way": ([f"slow_link,{hot_link},fraction=0.1,one_way"], []),
        "slow_hot_link_inbound": ([f"slow_link,{inbound_link},fraction=0.1,one_way"], []),
        "cut_link": ([f"cut_link,{hot_link}"], []),
        "flap_slow": (list_flaps(f"slow_link,fraction=0.1,{hot_link}", hot_link, 0.25, 4), []),
        "flap_cut": (list_flaps(f"cut_link,{hot_link}", hot_link, 0.3, 3), []),
        "kill_etcd_member": (["kill,etcd_member=0"], []),
        "kill_etcd_majority": (
            [f"kill,etcd_member={member}" for member in (0, 1)]
            + [f"restart,etcd_member={member},delay={ETCD_OUTAGE_SECONDS}" for member in (0, 1)],
            [],
        ),
        "split": (list_split_faults("cut_link"), list_split_faults("restore_link")),
    }
    for setup, flags, event_names in (
        ("reference", "--workload reference", tuple(events)),
        ("two_replicas", "--workload two_replicas", tuple(events)),
        ("10x10x10", "--torus 10x10x10", LARGE_TORUS_EVENTS),
    ):
        for event in event_names:
            failures, recovery = events[event]
            for moment in ("dispatch", "combine", "commit"):
                faults = [f"step={FAULT_STEP},at={moment},kind={text}" for text in failures]
                faults += [f"step={RECOVERY_STEP},kind={text}" for text in recovery]
                step_count = RECOVERY_STEP_COUNT if recovery else FAULT_STEP_COUNT
                yield BenchCase(
                    f"fault/{setup}/{event}/{moment}", flags, 25, step_count, tuple(faults)
                )


def make_overlap_case() -> BenchCase:
    """Slow and cut links and four dead neighbors at peak load, and then their return."""
    links = {
        "machine=41,direction=+x": "slow_link,fraction=0.1",
        "machine=200,direction=+y": "slow_link,fraction=0.1,one_way",
        "machine=90,direction=+z": "cut_link",
        "machine=300,direction=-x": "cut_link,one_way",
    }
    events = [(f"{kind},{link}", f"restore_link,{link}") for link, kind in links.items()]
    events += [(f"kill,machine={id}", f"restart,machine={id}") for id in (100, 101, 108, 109)]
    faults = [f"step={FAULT_STEP},at=combine,kind={failure}" for failure, _ in events]
    faults += [f"step={RECOVERY_STEP},kind={recovery}" for _, recovery in events]
    flags = "--workload two_replicas --hidden 7168"
    return BenchCase("fault/overlap", flags, 100, RECOVERY_STEP_COUNT, tuple(faults))


def list_overload_cases() -> Iterator[BenchCase]:
    yield BenchCase("overload/no_fault", "--tokens 16", None, 1000, busy_loops_per_core=4)
    for event, failures in {
        "pause": ["pause,machine={hot}"],
        "isolate": list_link_cuts(""),
    }.items():
        faults = tuple(f"step={FAULT_STEP},kind={text}" for text in failures)
        yield BenchCase(
            f"overload/{event}", "", None, FAULT_STEP_COUNT, faults, busy_loops_per_core=4
        )


def list_flaps(fault: str, link: str, interval_seconds: float, cycle_count: int) -> list[str]:
    """Alternates between `fault` and the restoration of `link`."""
    texts = [fault, f"restore_link,{link}"] * cycle_count
    return [f"{text},delay={index * interval_seconds:g}" for index, text in enumerate(texts)]


def list_split_faults(kind: str) -> list[str]:
    """Applies `kind` to all links between the lower and the upper half of the x axis."""
    machines = range(TORUS_EXTENT // 2 - 1, TORUS_EXTENT**3, TORUS_EXTENT // 2)
    return [f"{kind},machine={machine},direction=+x" for machine in machines]


def list_link_cuts(suffix: str) -> list[str]:
    directions = [sign + axis for axis in "xyz" for sign in "+-"]
    return [f"cut_link,machine={{hot}},direction={direction}{suffix}" for direction in directions]
