"""The client reads the values of each kind of tensor, or raises InvalidArgument."""

import numpy as np
import pytest

import hulmesh
from hulmesh import reference
from python_support import start_small_cluster
from torch_support import run_thread_ranks, torch

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Subclass(torch.Tensor):
    pass


def resize_storage(tensor, byte_count):
    tensor.untyped_storage().resize_(byte_count)
    return tensor


def make_fake_tensor(tensor):
    return torch._subclasses.FakeTensorMode().from_tensor(tensor)


def make_inference_tensor(tensor):
    with torch.inference_mode():
        return tensor.clone()


RESOLVED_KINDS = {
    "negative": lambda t: torch._neg_view(-t),  # JB405
    "zero": lambda t: torch._efficientzerotensor(t.zero_().shape, dtype=t.dtype),  # JB413
    "subclass": lambda t: t.as_subclass(Subclass),
    "parameter": lambda t: torch.nn.Parameter(t, requires_grad=False),
    "inference": make_inference_tensor,
    "offset": lambda t: torch.cat([t, t])[len(t) :],
    "transposed": lambda t: t.T.contiguous().T,
}
REJECTED_KINDS = {
    "freed": lambda t: resize_storage(t, 0),  # JB413
    "truncated": lambda t: resize_storage(t, t.nbytes - 1),
    "freed_view": lambda t: resize_storage(torch.cat([t, t])[::2], t.nbytes),
    "freed_negative": lambda t: resize_storage(torch._neg_view(t), 0),
    "functional": torch._to_functional_tensor,  # JB413
    "sparse": lambda t: t.to_sparse(),
    "compressed": lambda t: t.to_sparse_csr(),
    "mkldnn": lambda t: t.float().to_mkldnn(),
    "nested": lambda t: torch.nested.nested_tensor(list(t)),
    "jagged": lambda t: torch.nested.nested_tensor(list(t), layout=torch.jagged),
    "meta": lambda t: t.to("meta"),
    "fake": make_fake_tensor,
    "masked": lambda t: torch.masked.masked_tensor(t.float(), t > 0),
    "conjugate": lambda t: t.to(torch.complex64).conj(),
    "quantized": lambda t: torch.quantize_per_tensor(t.float(), 0.5, 0, torch.quint8),
}


@pytest.fixture(name="cluster", scope="module")
def start_cluster():
    flags = {"experts": 2, "top_k": 1, "expert_mode": "client", "placement": [[0, 1]]}
    with start_small_cluster("2x1x1", dispatch_dtype="fp8", hidden=128, **flags) as cluster:
        yield cluster


def connect_trainable(cluster, ranks=(0, 1), expert_fn=lambda layer, expert, x: x * 2, **options):
    return cluster.connect(ranks, expert_fn=expert_fn, trainable=True, **options)


def make_batch():
    return [torch.ones(3, 128).bfloat16(), torch.ones(3, 1).long(), torch.full((3, 1), 0.5)]


@pytest.mark.parametrize("kind", RESOLVED_KINDS)
def test_lazy_tensor_gives_the_result_of_its_values(cluster, kind):
    with connect_trainable(cluster) as client:
        for index in range(3):
            plain = make_batch()
            batch = [RESOLVED_KINDS[kind](t) if i == index else t for i, t in enumerate(plain)]
            handle = client.dispatch({0: batch})
            assert len(handle[plain[1][0].item()].x) == 3
            handle.cancel()
            assert torch.equal(client.exchange({0: batch})[0].output, plain[0] * 2 * plain[2])


@pytest.mark.parametrize("kind", REJECTED_KINDS)
def test_tensor_without_dense_values_is_rejected(cluster, kind):
    convert_tensor = REJECTED_KINDS[kind]
    with connect_trainable(cluster) as client:
        for index in range(3):
            batch = [convert_tensor(t) if i == index else t for i, t in enumerate(make_batch())]
            with pytest.raises(hulmesh.InvalidArgument):
                client.exchange({0: batch})
            client.synchronize()
        handle = client.dispatch({0: make_batch()})
        with pytest.raises(hulmesh.InvalidArgument):
            client.combine({1: convert_tensor(make_batch()[0])}, handle)
    with (
        connect_trainable(
            cluster, expert_fn=lambda *a: convert_tensor(a[2].detach() * 2)
        ) as client,
        pytest.raises(hulmesh.InvalidArgument),
    ):
        client.exchange({0: make_batch()})


@pytest.mark.parametrize("name", ["functionalize", "grad", "vmap"])
def test_function_transform_is_rejected(cluster, name):  # JB413
    x, ids, weights = make_batch()
    with connect_trainable(cluster) as client, pytest.raises(hulmesh.InvalidArgument):
        function = getattr(torch.func, name)(lambda x: client.exchange({0: (x, ids, weights)}))
        function(x[None] if name == "vmap" else x)


def test_backward_pass_takes_zero_and_sparse_gradients(cluster):  # JB413
    x, ids, weights = make_batch()
    with connect_trainable(cluster) as client:
        client.exchange({0: (x.requires_grad_(), ids, weights)})[0].output.sgn().sum().backward()
        assert not x.grad.any()
        output = client.exchange({torch.tensor(0): (x, ids, weights)})[0].output
        torch.nn.functional.embedding(torch.tensor([1]), output, sparse=True).sum().backward()
        assert x.grad[:, 0].tolist() == [0, 1, 0]
        output = client.exchange({0: (x, ids, weights)})[0].output
        with pytest.raises(hulmesh.InvalidArgument, match="is_grads_batched"):
            torch.autograd.grad(output, x, output.detach()[None], is_grads_batched=True)


def test_rank_without_tokens_takes_a_bf16_backward_pass_on_an_fp8_cluster(cluster):  # JB530
    def run_rank(rank, comm):
        with connect_trainable(cluster, [rank], world=[0, 1]) as client:
            batches = {1: (x, ids, weights)} if rank == 1 else {}
            client.exchange(batches, label=0)[rank].output.sum().backward()

    x, ids, weights = make_batch()
    x.requires_grad_()
    run_thread_ranks(2, run_rank)
    assert (x.grad == 1).all()


def test_omitted_rank_receives_rows_of_the_dtype_of_its_call(cluster):  # JB530
    with connect_trainable(cluster) as client, torch.no_grad():
        assert client.dispatch({1: make_batch()})[0].x.shape == (0, 128)


def test_terms_do_not_depend_on_the_flush_to_zero_mode(cluster):  # JB406
    generator = np.random.default_rng(0)
    rows = generator.permutation(1 << 16).astype(np.uint16).reshape(-1, 128)
    weights = generator.integers(1 << 32, size=(len(rows), 1), dtype=np.uint32)
    weights[::4] &= 0x807FFFFF
    weights = weights.view(np.float32)
    with np.errstate(all="ignore"):
        expected = reference.round_to_bf16(reference.convert_bf16_to_float(rows) * weights)
    x = torch.from_numpy(rows.view(np.int16)).view(torch.bfloat16)
    batch = (x, torch.ones(len(rows), 1).long(), torch.from_numpy(weights))
    with connect_trainable(cluster, expert_fn=lambda layer, expert, x: x) as client:
        for flushes in (True, False):
            torch.set_flush_denormal(flushes)
            try:
                output = client.exchange({0: batch})[0].output.detach()
            finally:
                torch.set_flush_denormal(False)
            actual = reference.convert_bf16_to_float(output.view(torch.uint16).numpy())
            np.testing.assert_array_equal(actual, reference.convert_bf16_to_float(expected))
