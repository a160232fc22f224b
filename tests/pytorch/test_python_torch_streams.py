"""The order of Hulmesh's work and its caller's across the streams of an emulated GPU."""

import pytest

from emulated_gpu import Stream, provide_gpu
from python_support import start_small_cluster
from torch_support import spawn_ranks, torch

pytestmark = pytest.mark.skipif(torch.cuda.is_available(), reason="the streams are emulated")


def make_batch():
    x = torch.ones(2, 64, dtype=torch.bfloat16, device="cuda")
    return x, torch.tensor([[0, -1, -1, -1]] * 2), torch.ones(2, 4)


def test_copies_of_results_have_ended_when_a_call_returns(monkeypatch):
    provide_gpu(monkeypatch.setattr)
    stream = Stream()
    with start_small_cluster("1x1x1") as cluster, cluster.connect() as client:
        with torch.cuda.stream(stream):
            output = client.exchange({0: make_batch()})[0].output
        assert output.is_cuda and stream.query()


def test_experts_run_after_the_updates_on_the_stream_of_connect(monkeypatch):
    provide_gpu(monkeypatch.setattr)
    scale, stream = torch.ones(64, dtype=torch.bfloat16, device="cuda"), Stream()
    with start_small_cluster("1x1x1", expert_mode="client") as cluster:
        with torch.cuda.stream(stream):
            worker = cluster.connect(expert_fn=lambda _, expert, rows: rows * scale, device="cuda")
        stream.enqueue(lambda: scale.fill_(2))
        with worker, cluster.connect() as client:
            assert (client.exchange({0: make_batch()})[0].output == 2).all()


def fill_on_other_stream(buffer, value):
    """Returns rows that get `value` by the time of the returned event."""
    rows, stream = make_batch()[0], Stream()
    stream.enqueue(lambda: rows.fill_(value))
    with torch.cuda.stream(stream):
        return rows, buffer.capture()


def check_events(rank):
    from hulmesh import deep_ep

    provide_gpu()
    group, ids = torch.distributed.group.WORLD, make_batch()[1]
    for buffer, options in (
        (deep_ep.Buffer(group), {"num_tokens_per_expert": torch.zeros(1)}),
        (deep_ep.EPBuffer(group, num_max_tokens_per_rank=2), {"num_experts": 1}),
    ):
        x, event = fill_on_other_stream(buffer, 2)
        rows, *_, handle, _ = buffer.dispatch(x, topk_idx=ids, previous_event=event, **options)
        assert (rows == 2).all()
        terms, event = fill_on_other_stream(buffer, 3)
        stream = Stream()
        with torch.cuda.stream(stream):
            sums, _, event = buffer.combine(terms, handle, previous_event=event)
        assert (sums == 3).all()
        stream.enqueue(lambda sums=sums: sums.fill_(4))  # Stands for the call's last kernel.
        event.current_stream_wait()
        assert (sums == 4).all()
        buffer.destroy()


def test_deep_ep_events_order_the_streams():
    spawn_ranks(1, check_events)
