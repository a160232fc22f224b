"""A rank's position in the program that all ranks of a buffer run, as the label of its next step.

DeepEP's calls name no layer, so they pair by their count. An exception makes its rank omit an
unknown number of dispatches, and the count then proves nothing. That rank makes no dispatch until
its caller names a layer.
"""

import bisect
import collections
import contextlib
import operator
import traceback
from collections.abc import Iterator
from typing import Any

import torch
from torch.autograd.function import BackwardCFunction

from hulmesh.errors import Error, InvalidArgument

# From its high bits on, a label has the number of the latest new route's dispatch, the count of
# other steps since then, and the number of the route that the step repeats, or 0 for a new route.
# A new route within a backward pass has a number of the layer that it recomputes instead.
# A full count carries into the dispatch's number. After `begin_layer`, that number has _LAYER_FLAG,
# the layer's index, and the count of the layer's dispatches.
_STEP_SHIFT = 14
_DISPATCH_SHIFT = 20
_LAYER_SHIFT = 30
_LAYER_FLAG = 1 << 32
_MAX_ROUTE_NUMBER = 15991  # A prime far from a power of two, so that nearby routes differ.
_MAX_LAYER_DISPATCH_COUNT = (1 << (_LAYER_SHIFT - _DISPATCH_SHIFT)) - 1
_MAX_RECORDED_LAYER_COUNT = 4096  # Above those of the micro-batches that await a backward pass.
_RECOMPUTATION_FLAG = "_hulmesh_has_recomputed"  # Of a node whose backward call has dispatched.


def _find_recomputing_node() -> Any:
    """Returns the running node of autograd, or None. Within the backward pass of a graph that an
    enclosing node has recomputed, returns that node: the graph's sequence numbers are those of
    the recomputation and its thread."""
    node = torch._C._current_autograd_node()
    if isinstance(node, BackwardCFunction):
        vars(node)[_RECOMPUTATION_FLAG] = True
    for frame, _ in traceback.walk_stack(None) if node is not None else ():
        if frame.f_globals is vars(torch.autograd.function):
            owner = frame.f_locals.get("self")
            node = owner if hasattr(owner, _RECOMPUTATION_FLAG) else node
    return node


class CallPosition:
    """`label` ascends until `restart`. It lacks the route's bits."""

    def __init__(self, rank_count: int) -> None:
        self._has_peers = rank_count > 1
        self.restart()

    def restart(self) -> None:
        """For a join, after which all ranks continue from a common point."""
        self.label = 0
        self._layer_index = -1
        # Each layer's first sequence number of autograd, and its index.
        self._layers: collections.deque[tuple[int, int]] = collections.deque(
            maxlen=_MAX_RECORDED_LAYER_COUNT
        )
        self._error_types: set[type[BaseException]] = set()
        self._is_error_shared = True

    def begin_layer(self, index: int) -> None:
        index = operator.index(index)
        label = (_LAYER_FLAG | index) << _LAYER_SHIFT
        if not self._layer_index < index < _LAYER_FLAG or label <= self.label:
            raise InvalidArgument(
                f"begin_layer has {index=}; expected an index in [{self._layer_index + 1}, "
                f"{_LAYER_FLAG}), such as batch_index * layer_count + layer_index"
            )
        self.label, self._layer_index = label, index
        self._layers.append((torch.autograd._get_sequence_nr(), index))
        self._error_types.clear()

    def count_dispatch(self) -> None:
        self.label = ((self.label >> _DISPATCH_SHIFT) + 1) << _DISPATCH_SHIFT

    def get_dispatch_label(self) -> int:
        """Returns the label of a new route. Recomputations follow the last layer's index, and a
        rank that has left a layer has fewer, so their count does not identify them."""
        if not self._layers or (node := _find_recomputing_node()) is None:
            return self.label
        count = bisect.bisect_right(self._layers, node._sequence_nr(), key=operator.itemgetter(0))
        return self.label | (self._layers[count - 1][1] % _MAX_ROUTE_NUMBER + 1 if count else 0)

    def count_step(self) -> None:
        self.label += 1 << _STEP_SHIFT

    def get_step_number(self) -> int:
        return self.label >> _STEP_SHIFT

    def get_route_number(self) -> int:
        """Returns a positive number for the route of the latest dispatch."""
        return (self.label >> _DISPATCH_SHIFT) % _MAX_ROUTE_NUMBER + 1

    def check_dispatch(self) -> None:
        """Raises InvalidArgument if `label` may be that of another call on the other ranks."""
        if self._error_types:
            names = " and ".join(sorted(each.__name__ for each in self._error_types))
            raise InvalidArgument(
                f"a call has raised {names}, so the other ranks may be in another layer; call "
                "buffer.begin_layer(index) before each layer on all ranks"
            )
        if self._layer_index >= 0 and self.label >> _LAYER_SHIFT != _LAYER_FLAG | self._layer_index:
            raise InvalidArgument(
                f"begin_layer({self._layer_index}) is followed by more than "
                f"{_MAX_LAYER_DISPATCH_COUNT} dispatches; call it before each layer"
            )

    @contextlib.contextmanager
    def record_error(self) -> Iterator[None]:
        """Encloses each of the caller's calls."""
        self._is_error_shared = False
        try:
            yield
        except (Error, KeyboardInterrupt) as error:  # PyTorch ends a recomputation by raising.
            if self._has_peers and not self._is_error_shared:
                self._error_types.add(type(error))
            raise

    def mark_error_as_shared(self) -> None:
        """The current call raises on every rank, so all omit the same calls."""
        self._is_error_shared = True
