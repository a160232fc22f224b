"""The backward passes of dispatch and combine, each of which is the other call."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NoReturn, Protocol, TypeAlias

import torch

from hulmesh.errors import Error, InvalidArgument, OutcomeUnknown, RankLost, StepFailed

Tensors: TypeAlias = list[torch.Tensor]  # One per rank of the caller.
# Takes the gradients of the outputs, and returns those of the inputs.
BackwardFunction: TypeAlias = Callable[[Tensors], Sequence[torch.Tensor | None]]

# A float32 is the exact sum of this many BF16 values.
_BF16_PARTS_PER_FLOAT = 3
# Each further part is multiplied by this once more, which keeps its bits in the range of BF16.
_PART_SCALE = 256
_BF16_BIT_MASK = -1 << 16  # Of a float32.


class RepeatedRoute(Protocol):
    """Takes further steps on the route of a dispatch. All ranks make the same calls."""

    def dispatch_rows(self, rows: Tensors) -> Tensors:
        """Opens a step. Raises unless the tokens of the first dispatch arrive."""

    def combine_rows(self, rows: Tensors) -> Tensors:
        """Completes the open step, or takes a new one."""

    def reject_step(self, reason: str) -> None: ...

    def take_empty_step(self) -> list[int]:
        """Discards the open step. Returns the lost ranks."""


class _RecordedCall(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any, run_backward: BackwardFunction, outputs: Tensors, *inputs: Any
    ) -> tuple[torch.Tensor, ...]:
        context.run_backward = run_backward
        # Activation checkpointing repeats the forward pass when a saved tensor is first read. This
        # empty one makes that the same point in the sequence of steps on all ranks.
        context.save_for_backward(torch.empty(0))
        return tuple(output.detach() for output in outputs)

    @staticmethod
    def backward(context: Any, *gradients: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        # The error of `once_differentiable` is outside the paths that `autograd.grad` follows.
        if torch.is_grad_enabled():
            raise Error("a Hulmesh call has no second derivative, so create_graph must be False")
        _ = context.saved_tensors
        results = context.run_backward([each.to_dense() for each in gradients])
        pairs = zip(results, context.needs_input_grad[2:], strict=True)
        return None, None, *(result if is_needed else None for result, is_needed in pairs)


def make_link() -> torch.Tensor:
    """Returns a tensor without elements, which only orders the backward pass."""
    return torch.empty(0, device="cpu")  # The caller may have set another default device.


def record_call(inputs: Sequence[Any], outputs: Tensors, run_backward: BackwardFunction) -> Tensors:
    """Returns `outputs` as the results of an autograd operation on `inputs`."""
    with torch.enable_grad():  # The mode at the call counts, not that at the use of its result.
        return list(_RecordedCall.apply(run_backward, outputs, *inputs))


def record_missing_gradient(inputs: Sequence[Any], outputs: Tensors, reason: str) -> Tensors:
    """Returns `outputs` such that `backward` through them raises."""

    def raise_error(gradients: Tensors) -> NoReturn:
        raise Error(f"backward reached a Hulmesh call that has no gradient: {reason}")

    return record_call(inputs, outputs, raise_error)


def split_weights(weights: torch.Tensor, top_k: int, hidden_size: int) -> torch.Tensor:
    """Returns BF16 rows in which the scaled parts of each float32 weight add up to it exactly."""
    column_count = _BF16_PARTS_PER_FLOAT * top_k
    if weights.shape[1:] != (top_k,) or column_count > hidden_size:
        raise InvalidArgument(
            f"topk_weights has shape {list(weights.shape)}; expected [rows, {top_k}] and "
            f"hidden size {hidden_size} to be at least {column_count}"
        )
    rows = weights.new_zeros(len(weights), hidden_size, dtype=torch.bfloat16)
    remainder = weights.detach().float()
    for part in rows[:, :column_count].split(top_k, dim=1):
        # Rounding to nearest would overflow above the largest BF16 value.
        truncated = (remainder.view(torch.int32) & _BF16_BIT_MASK).view(torch.float32)
        part.copy_(truncated.masked_fill(remainder.isnan(), torch.nan))
        remainder = (remainder - part).nan_to_num(0, 0, 0) * _PART_SCALE
    return rows


def join_weights(rows: torch.Tensor, top_k: int) -> torch.Tensor:
    """The inverse of `split_weights`."""
    first, second, third = rows[:, : _BF16_PARTS_PER_FLOAT * top_k].double().split(top_k, dim=1)
    return (first + (second + third / _PART_SCALE) / _PART_SCALE).float()


@contextlib.contextmanager
def _share_errors(route: RepeatedRoute) -> Iterator[None]:
    """Fails the other ranks' next step with an error that only this rank has."""
    try:
        yield
    except (StepFailed, OutcomeUnknown):
        raise
    except Error as error:
        route.reject_step(f"the backward pass failed: {error}")
        raise


def _confirm_steps(route: RepeatedRoute) -> None:
    """Raises on every rank if the previous step gave any rank an incomplete gradient."""
    if lost_ranks := route.take_empty_step():
        raise RankLost(f"ranks {lost_ranks} were lost, so the gradients lack their tokens")


def record_dispatch(
    route: RepeatedRoute,
    inputs: tuple[Sequence[Any], Sequence[Any]],
    received: tuple[Tensors, Tensors],
    local_slots: Tensors,
) -> tuple[Tensors, Tensors, torch.Tensor]:
    """Makes the `received` BF16 rows and weights functions of the `inputs` rows and weights.

    Also returns a tensor for `record_combine`, through which the backward pass reaches the dispatch
    even on a rank that uses none of its rows.
    """
    count = len(local_slots)

    def run_backward(gradients: Tensors) -> Tensors:
        row_gradients, weight_gradients = gradients[:count], gradients[count:-1]
        hidden_size, top_k = row_gradients[0].shape[1], local_slots[0].shape[1]
        with _share_errors(route):
            row_sums = route.combine_rows(row_gradients)
            pairs = zip(weight_gradients, local_slots, strict=True)
            parts = [split_weights(each.where(mask, 0), top_k, hidden_size) for each, mask in pairs]
            weight_sums = [join_weights(rows, top_k) for rows in route.combine_rows(parts)]
        _confirm_steps(route)
        return row_sums + weight_sums

    outputs = record_call(
        [*inputs[0], *inputs[1]], [*received[0], *received[1], make_link()], run_backward
    )
    return outputs[:count], outputs[count:-1], outputs[-1]


def record_combine(
    route: RepeatedRoute,
    dispatch_link: torch.Tensor | None,
    terms: Sequence[Any],
    outputs: Tensors,
    term_rows: Sequence[torch.Tensor | None],
) -> Tensors:
    """Makes `outputs` functions of `terms`. `term_rows` has the received row of each term, or None
    if there is one term per row."""
    is_last = dispatch_link is None

    def run_backward(gradients: Tensors) -> list[torch.Tensor | None]:
        with _share_errors(route):
            received = route.dispatch_rows(gradients)
        if is_last:
            _confirm_steps(route)
        pairs = zip(received, term_rows, strict=True)
        return [make_link(), *(rows if index is None else rows[index] for rows, index in pairs)]

    return record_call([dispatch_link, *terms], outputs, run_backward)
