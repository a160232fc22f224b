"""Gradients through a cluster equal those of the same layers in one process."""

import functools
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from python_support import start_small_cluster
from torch_support import spawn_ranks, torch

RANK_COUNT, EXPERT_COUNT, TOP_K, HIDDEN_SIZE = 3, 6, 2, 32
TOKEN_COUNTS = [9, 0, 14]


class Model(torch.nn.Module):
    """Two layers that share a router and experts. `run_moe` returns the experts' weighted sum."""

    def __init__(self):
        super().__init__()
        generator = torch.Generator().manual_seed(0)
        shapes = [
            (HIDDEN_SIZE,) * 2,
            (HIDDEN_SIZE, EXPERT_COUNT),
            (EXPERT_COUNT, *(HIDDEN_SIZE,) * 2),
        ]
        self.input, self.router, self.experts = (
            torch.nn.Parameter(torch.randn(shape, generator=generator) * HIDDEN_SIZE**-0.5)
            for shape in shapes
        )

    def run_expert(self, layer, expert, rows):
        return torch.tanh(rows.float() @ self.experts[expert]).bfloat16()

    def run_slots(self, x, ids, weights):
        """Returns the weighted term of each slot that is not -1, and its row."""
        rows, slots = (ids >= 0).nonzero(as_tuple=True)
        outputs = torch.tanh(x[rows, None].float() @ self.experts[ids[rows, slots]])[:, 0]
        return outputs.bfloat16() * weights[rows, slots, None], rows

    def run_rows(self, x, ids, weights):
        terms, rows = self.run_slots(x, ids, weights)
        return torch.zeros(x.shape).index_add(0, rows, terms).bfloat16()

    def compute_loss(self, rank, run_moe, checkpoint=None):
        generator = torch.Generator().manual_seed(rank)
        x = torch.randn(TOKEN_COUNTS[rank], HIDDEN_SIZE, generator=generator)
        # The ids are fixed, since rounding could change a choice. No token goes to rank 2.
        ids = torch.rand(len(x), 4, generator=generator).topk(TOP_K).indices

        def run_layer(x):
            weights = (x @ self.router).softmax(dim=1).gather(1, ids)
            return x + run_moe(x.bfloat16(), ids, weights)

        x = x @ self.input
        for _ in range(2):
            if checkpoint is None:
                x = run_layer(x)
            else:
                x = torch.utils.checkpoint.checkpoint(run_layer, x, use_reentrant=checkpoint)
        return x.square().sum()

    def get_gradients(self):
        return [
            torch.zeros_like(each) if each.grad is None else each.grad for each in self.parameters()
        ]


def assert_gradients_are_plain(gradients):
    model = Model()
    sum(model.compute_loss(rank, model.run_rows) for rank in range(RANK_COUNT)).backward()
    for actual, expected in zip(gradients, model.get_gradients(), strict=True):
        assert (actual - expected).norm() < 2**-7 * expected.norm()


def run_exchange(client, model, *batch):
    (rank,) = client.ranks
    return client.exchange({rank: batch}, label=0)[rank].output


def run_two_calls(client, model, *batch, has_slot_terms=False):
    (rank,) = client.ranks
    handle = client.dispatch({rank: batch}, label=0)
    received = (handle[rank].x, handle[rank].topk_idx, handle[rank].topk_weights)
    if len(received[0]) == 0:
        return client.combine({}, handle)[rank].output
    terms = (
        model.run_slots(*received)[0].bfloat16() if has_slot_terms else model.run_rows(*received)
    )
    return client.submit_combine({rank: terms}, handle).get_outputs()[rank].output


def start_cluster(placement=range(EXPERT_COUNT)):
    flags = {"experts": EXPERT_COUNT, "top_k": TOP_K, "hidden": HIDDEN_SIZE, "allow_faults": True}
    return start_small_cluster("3x1x1", placement=[placement], expert_mode="client", **flags)


def run_threads(cluster, run_rank):
    def connect_and_run(rank):
        model = Model()
        options = {"expert_fn": model.run_expert, "trainable": True}
        with cluster.connect([rank], world=range(RANK_COUNT), **options) as client:
            return run_rank(rank, client, model)

    with ThreadPoolExecutor(RANK_COUNT) as pool:
        return list(pool.map(connect_and_run, range(RANK_COUNT)))


@pytest.mark.parametrize("checkpoint", [None, False, True])
@pytest.mark.parametrize(
    "run_moe", [run_exchange, run_two_calls, functools.partial(run_two_calls, has_slot_terms=True)]
)
def test_gradients_of_a_client_equal_the_plain_ones(run_moe, checkpoint):
    def run_rank(rank, client, model):
        model.compute_loss(rank, functools.partial(run_moe, client, model), checkpoint).backward()
        with pytest.raises(hulmesh.Error, match="fixed"):
            client.apply_placement([range(EXPERT_COUNT)[::-1]])
        return model.get_gradients()

    with start_cluster() as cluster:
        assert_gradients_are_plain(map(sum, zip(*run_threads(cluster, run_rank), strict=True)))


def test_backward_rejects_replicas():
    def run_rank(rank, client, model):
        loss = model.compute_loss(rank, functools.partial(run_two_calls, client, model))
        with pytest.raises(hulmesh.Error, match="replicas"):
            loss.backward()

    with start_cluster([0, 1, 5, 2, 3, -1, 4, 5, -1]) as cluster:
        run_threads(cluster, run_rank)


@pytest.mark.parametrize("run_moe", [run_exchange, run_two_calls])
@pytest.mark.parametrize("lost_rank", [1, 2])  # The first has only experts, the second only tokens.
def test_rank_that_is_lost_before_backward_raises_on_all_others(run_moe, lost_rank):
    def run_rank(rank, client, model):
        loss = model.compute_loss(rank, functools.partial(run_moe, client, model))
        client.exchange({}, label=0)
        if rank != lost_rank:
            with pytest.raises((hulmesh.RankLost, hulmesh.TokensRefused, hulmesh.StepFailed)):
                loss.backward()
            assert client.exchange({}, label=0).lost_ranks == [lost_rank]

    with start_cluster() as cluster:
        run_threads(cluster, run_rank)


def check_deep_ep_gradients(rank):
    from hulmesh import deep_ep

    group = torch.distributed.group.WORLD
    buffer, ep_buffer = deep_ep.Buffer(group), deep_ep.EPBuffer(group, num_max_tokens_per_rank=16)

    def run_buffer(model, x, ids, weights):
        counts = torch.zeros(EXPERT_COUNT)
        rows, local_ids, local_weights, _, handle, _ = buffer.dispatch(
            x, num_tokens_per_expert=counts, topk_idx=ids, topk_weights=weights, num_worst_tokens=30
        )
        global_ids = torch.where(local_ids >= 0, local_ids + 2 * rank, -1)
        return buffer.combine(model.run_rows(rows, global_ids, local_weights), handle)[0]

    def run_expanded(model, x, ids, weights):
        rows, _, row_weights, handle, _ = ep_buffer.dispatch(
            x, ids, weights, num_experts=EXPERT_COUNT, expert_alignment=4, do_expand=True
        )
        groups = enumerate(rows.split(handle.num_recv_tokens_per_expert_list), 2 * rank)
        outputs = torch.cat([model.run_expert(0, *group) for group in groups])
        return ep_buffer.combine((outputs * row_weights[:, None]).bfloat16(), handle)[0]

    for run_moe in (run_buffer, run_expanded):
        for checkpoint in (None, False, True):
            model = Model()
            model.compute_loss(rank, functools.partial(run_moe, model), checkpoint).backward()
            gradients = model.get_gradients()
            for gradient in gradients:
                torch.distributed.all_reduce(gradient)
            assert_gradients_are_plain(gradients)
    buffer.destroy()
    ep_buffer.destroy()


def test_gradients_of_the_deep_ep_buffers_equal_the_plain_ones():
    spawn_ranks(RANK_COUNT, check_deep_ep_gradients)


@pytest.mark.parametrize("is_fp8", [False, True])
def test_backward_through_experts_that_have_no_gradient_raises(is_fp8):
    with start_small_cluster("2x1x1") as cluster, cluster.connect() as client:
        x = torch.ones(3, 64, dtype=torch.bfloat16)
        rows = (x.to(torch.float8_e4m3fn), torch.ones(3, 1)) if is_fp8 else x
        weights = torch.ones(3, 4, requires_grad=True)
        batches = {0: (rows, torch.zeros(3, 4, dtype=torch.int64), weights)}
        with torch.no_grad():
            assert not client.exchange(batches)[0].output.requires_grad
        output = client.exchange(batches)[0].output
        output += weights[:, :1]  # A residual connection, which has a gradient.
        with pytest.raises(hulmesh.Error, match="no gradient"):
            output.sum().backward()
