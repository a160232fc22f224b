"""Random writes, moves, rejections and pauses, for the invariants of journal/moving-experts.md."""

import concurrent.futures
import contextlib
import multiprocessing
import os
import random
import re
import signal
import time
import types

import pytest

import hulmesh
from python_support import wait_until
from torch_support import torch
from transformers_support import (
    EXPERT_COUNT,
    assert_logits_are_close,
    compute_logits,
    create_model,
    get_plain_experts,
    parallelize_rank,
    start_model_cluster,
)

RANKS = range(3)
ALL_EXPERTS = list(range(EXPERT_COUNT))
SEEDS = range(int(os.environ.get("HULMESH_MOVE_SEED_COUNT", 8)))


class ModelProcess:
    """The commands of one rank's process."""

    def __init__(self, checkpoint, state_dir, rank):
        torch.set_num_threads(1)
        cluster = types.SimpleNamespace(state_dir=state_dir)
        self.reference = create_model()
        self.model = parallelize_rank(checkpoint, cluster, rank, len(RANKS), timeout=300)
        self.experts = self.model.expert_parallelism._experts
        self.check_trainable_names = self.experts.check_trainable_names

    def list_names(self):
        return [name for name, _ in self.model.named_parameters()]

    def configure_approval(self, delay, is_rejected):
        def check_after_delay():
            time.sleep(delay)
            if is_rejected:
                raise hulmesh.Error("injected rejection")
            self.check_trainable_names()

        self.experts.check_trainable_names = check_after_delay

    def write_experts(self, method, experts, factor, delay=0, names=None):
        """Sets `experts` to `factor` times the checkpoint's weights."""
        time.sleep(delay)
        if method == "key":
            tensors = {
                f"{layer}.mlp.experts.local_experts.{expert}.{name}": tensor
                for (layer, expert), weights in (
                    self.model.expert_parallelism.get_expert_parameters().items()
                )
                for name, tensor in weights.items()
            }
        elif method == "index":
            tensors = dict(zip(names, self.model.parameters(), strict=True))
        else:
            tensors = dict(getattr(self.model, method)())
        for full_name, tensor in tensors.items():
            if (parts := parse_name(full_name)) and parts[1] in experts:
                stored = getattr(get_plain_experts(self.reference, parts[0]), parts[2])
                tensor.data.copy_(factor * stored.data[parts[1]])

    def try_logits(self):
        try:
            return compute_logits(self.model).tolist()
        except hulmesh.Error:
            return None


def parse_name(name):
    match = re.search(r"(\d+)\.mlp\.experts\.local_experts\.(\d+)\.(\w+)", name)
    return match and (int(match[1]), int(match[2]), match[3])


def create_process_state(*arguments):
    global process_state
    process_state = ModelProcess(*arguments)
    return os.getpid()


def run_command(name, *arguments):
    return getattr(process_state, name)(*arguments)


def make_row(slots):
    return [each for experts in slots for each in [*experts, *[-1] * EXPERT_COUNT][:EXPERT_COUNT]]


def draw_slots(generator):
    """Each rank gets at least one expert."""
    experts = generator.sample(ALL_EXPERTS, EXPERT_COUNT)
    bounds = [0, *sorted(generator.sample(ALL_EXPERTS[1:], len(RANKS) - 1)), EXPERT_COUNT]
    slots = [experts[bounds[rank] : bounds[rank + 1]] for rank in RANKS]
    replicas = [generator.sample(experts, generator.randrange(3)) for _ in RANKS]
    return [list(dict.fromkeys(slots[rank] + replicas[rank])) for rank in RANKS]


class ModelJob:
    def __init__(self, operator, executors, process_ids):
        self.operator, self.executors, self.process_ids = operator, executors, process_ids

    def submit_command(self, rank, *command):
        return self.executors[rank].submit(run_command, *command)

    def run_on_all_ranks(self, *command):
        return [each.result() for each in [self.submit_command(rank, *command) for rank in RANKS]]

    def try_placement(self, slots, delay=0):
        time.sleep(delay)
        with contextlib.suppress(hulmesh.Error):
            self.operator.apply_placement([make_row(slots)])
            return True

    def restore_checkpoint(self, slots):
        self.run_on_all_ranks("configure_approval", 0, False)
        self.run_on_all_ranks("write_experts", "key", ALL_EXPERTS, 1)
        wait_until(lambda: self.try_placement(slots))
        self.assert_slots_are_listed(slots)

    def pause_rank(self, rank, seconds):
        os.kill(self.process_ids[rank], signal.SIGSTOP)
        try:
            time.sleep(seconds)
        finally:
            os.kill(self.process_ids[rank], signal.SIGCONT)

    def assert_slots_are_listed(self, slots):
        for names, experts in zip(self.run_on_all_ranks("list_names"), slots, strict=True):
            keys = [parts[:2] for parts in map(parse_name, names) if parts][::2]
            assert keys == [(layer, expert) for layer in range(3) for expert in experts]

    def assert_first_logits_match(self, negated_experts):
        """A resumed worker's tokens are refused for a moment."""
        reference = create_model()
        for name, parameter in reference.named_parameters():
            if ".experts." in name:
                parameter.data[negated_experts] *= -1
        for rank in RANKS:
            logits = wait_until(lambda rank=rank: self.submit_command(rank, "try_logits").result())
            assert_logits_are_close(torch.tensor(logits), compute_logits(reference))


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    checkpoint = tmp_path_factory.mktemp("checkpoint")
    create_model().save_pretrained(checkpoint)
    context = multiprocessing.get_context("spawn")
    with (
        start_model_cluster(len(RANKS), make_row(draw_slots(random.Random(0)))) as cluster,
        hulmesh.connect(cluster.state_dir) as operator,
        contextlib.ExitStack() as cleanup,
    ):
        executors = [
            cleanup.enter_context(concurrent.futures.ProcessPoolExecutor(1, context)) for _ in RANKS
        ]
        futures = [
            executors[rank].submit(create_process_state, checkpoint, cluster.state_dir, rank)
            for rank in RANKS
        ]
        process_ids = [each.result() for each in futures]
        for process_id in process_ids:
            cleanup.callback(os.kill, process_id, signal.SIGKILL)
        yield ModelJob(operator, executors, process_ids)


@pytest.mark.parametrize("seed", SEEDS)
def test_outputs_match_the_reference_after_writes_during_a_random_change(job, seed):
    generator = random.Random(seed)
    method = ["index", "named_parameters", "state_dict", "key"][seed % 4]
    old_slots, new_slots = draw_slots(generator), draw_slots(generator)
    if generator.random() < 0.25:
        new_slots = [generator.sample(each, len(each)) for each in old_slots]
    job.restore_checkpoint(old_slots)
    names = job.run_on_all_ranks("list_names")

    # Indexes are valid only for one placement.
    is_rejected = method == "index" or generator.random() < 0.2
    approval = ("configure_approval", generator.uniform(0, 1), is_rejected)
    # A change that gives no expert to or from a paused rank does not need its approval.
    for rank in generator.sample(RANKS, 2 if is_rejected else 1):
        job.submit_command(rank, *approval).result()
    start_delay, max_skew = generator.uniform(0, 1), generator.choice([0, 0.1, 1.5])
    with concurrent.futures.ThreadPoolExecutor() as executor:
        change = executor.submit(job.try_placement, new_slots, 0.2)
        delays = [start_delay + generator.uniform(0, max_skew) for _ in RANKS]
        write = ("write_experts", method, ALL_EXPERTS, -1)
        writes = [job.submit_command(rank, *write, delays[rank], names[rank]) for rank in RANKS]
        if generator.random() < 0.3:
            time.sleep(generator.uniform(0, 1))
            job.pause_rank(generator.choice(RANKS), generator.uniform(0, 2))
        concurrent.futures.wait(writes)
    for each in writes:
        each.result()
    job.assert_slots_are_listed(new_slots if change.result() else old_slots)
    job.assert_first_logits_match(ALL_EXPERTS)


@pytest.mark.parametrize("seed", SEEDS[::4])
def test_replica_that_is_added_between_random_writes_raises_until_it_is_written(job, seed):
    generator = random.Random(seed)
    slots, receiver = draw_slots(generator), generator.choice(RANKS)
    experts = generator.sample(sorted(set(ALL_EXPERTS) - set(slots[receiver])), 1)
    method = generator.choice(["named_parameters", "state_dict", "key"])
    write = ("write_experts", method, experts, -1)
    job.restore_checkpoint(slots)
    job.submit_command(receiver, *write).result()
    slots[receiver] += experts
    assert job.try_placement(slots)
    for rank in set(RANKS) - {receiver}:
        job.submit_command(rank, *write).result()
    wait_until(lambda: not any(job.run_on_all_ranks("try_logits")))
    job.submit_command(receiver, *write).result()
    job.assert_first_logits_match(experts)
