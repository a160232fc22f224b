"""Steps that all processes of a parallelized model take together."""

import contextlib
import hashlib
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from hulmesh._client_gradients import run_experts
from hulmesh.client import Client
from hulmesh.errors import (
    Error,
    FailureReason,
    IterationFailed,
    OutcomeUnknown,
    RankLost,
    StepFailed,
    TokensRefused,
)
from hulmesh.experts import BatchedExpertFunction
from hulmesh.steps import PendingStep
from hulmesh.transformers._versions import Digests
from hulmesh.transformers._weights import ExpertKey, format_key

_STEP_ERRORS = (IterationFailed, OutcomeUnknown, RankLost, StepFailed, TokensRefused)
_DIGEST_BYTE_COUNT = 32
_MAXIMUM_LABEL = 2**62  # Above those of make_label, even less a count.
# An integer travels as the BF16 value with these bits added: 1 or more, which a combine preserves.
_ZERO_BITS = 0x3F80


def make_label(*values: object) -> int:
    """Returns a label below 2**56 that depends on `values`."""
    return int.from_bytes(hashlib.sha256(repr(values).encode()).digest()[:7])


@contextlib.contextmanager
def append_hint(hint: str) -> Iterator[None]:
    """Appends `hint` to the message of a step's error."""
    try:
        yield
    except _STEP_ERRORS as error:
        error.args = (f"{error}; {hint}", *error.args[1:])
        raise


def compare_values(client: Client, *values: object) -> int:
    """Takes a step that fails unless all ranks pass the same `values`, and returns its number."""
    step = client.exchange({}, label=make_label(*values)).step
    assert step is not None
    return step


def has_reason(error: BaseException | None, reason: FailureReason) -> bool:
    return isinstance(error, StepFailed) and error.reason == reason


def find_maximum_if_unequal(client: Client, count: int) -> int | None:
    """Takes a step, and returns the highest `count` of all ranks, or None if all pass the same."""
    try:
        client.exchange({}, label=_MAXIMUM_LABEL - count)
    except StepFailed as failure:
        if failure.reason != FailureReason.MISMATCH or failure.minimum_label < _MAXIMUM_LABEL // 2:
            raise
        return _MAXIMUM_LABEL - failure.minimum_label
    return None


def submit_layer(
    client: Client, function: BatchedExpertFunction, layer: int, batch: Any, label: int
) -> PendingStep:
    """Runs `function` on the caller's thread, for the tokens of all ranks."""
    (rank,) = client.ranks
    handle = client.dispatch({rank: batch}, layer, label=label)
    try:
        terms = run_experts(function, layer, handle[rank])
    except BaseException:
        handle.cancel()  # The traceback would keep the step open.
        raise
    return client.submit_combine({rank: terms}, handle)


def _make_batch(client: Client, experts: Sequence[int]) -> tuple[Any, Any, Any]:
    """Returns a token of zeros for each of `experts`."""
    ids = np.full((len(experts), client.settings.top_k), -1)
    ids[:, 0] = experts
    rows = np.full((len(experts), client.settings.hidden_size), _ZERO_BITS, np.uint16)
    return rows, ids, np.ones(ids.shape, np.float32)


def reduce_maximum(
    client: Client, values: Sequence[int], timeout: float | None, index: object
) -> list[int]:
    """Returns the maximum of each of the small `values` over all ranks. The host of expert 0
    computes it, so that expert must have no replica. All ranks must pass the same `index`."""
    (rank,), batch = client.ranks, _make_batch(client, [0])
    batch[0][0, : len(values)] += np.array(values, np.uint16)
    handle = client.dispatch({rank: batch}, label=make_label("maximum", index), timeout=timeout)
    received = handle[rank].x
    terms = np.tile(received.max(axis=0, initial=0), (len(received), 1))
    row = client.submit_combine({rank: terms}, handle).get_outputs()[rank].output[0]
    return (row[: len(values)] - _ZERO_BITS).tolist()


def collect_digests(client: Client, digests: dict[ExpertKey, str | None], layer: int) -> Digests:
    """Asks one host of each expert of `layer` for its entry of `digests`."""
    (rank,), settings = client.ranks, client.settings
    batch, parts = _make_batch(client, range(settings.expert_count)), []
    for start in range(0, _DIGEST_BYTE_COUNT, settings.hidden_size):
        handle = client.dispatch({rank: batch}, layer, label=make_label("digests"))
        terms = np.full(handle[rank].x.shape, _ZERO_BITS, np.uint16)
        for term, expert in zip(terms, handle[rank].topk_idx[:, 0].tolist(), strict=True):
            if (layer, expert) not in digests:
                handle.cancel()
                raise Error(f"this process has not loaded {format_key((layer, expert))}")
            part = bytes.fromhex(digests[layer, expert] or "")[start:][: len(term)]
            term[: len(part)] += np.frombuffer(part, np.uint8)
        parts.append(client.combine({rank: terms}, handle)[rank].output - _ZERO_BITS)
    rows = np.hstack(parts)[:, :_DIGEST_BYTE_COUNT].astype(np.uint8)
    return {(layer, expert): row.tobytes().hex() for expert, row in enumerate(rows) if row.any()}
