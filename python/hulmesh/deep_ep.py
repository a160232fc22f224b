"""DeepEP's `Buffer` interface on CPU tensors: replace `import deep_ep` with
`from hulmesh import deep_ep`. docs/deep-ep.md lists the differences."""

import contextlib
import os
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any, NamedTuple, Self

import numpy as np
import torch

from hulmesh._arrays import Array, Rows, convert_bf16_rows
from hulmesh.client import Client, connect
from hulmesh.errors import InvalidArgument, TokensRefused
from hulmesh.local_cluster import LocalCluster, hold_cluster
from hulmesh.steps import DispatchHandle

# A float32 is the exact sum of this many BF16 values.
_BF16_PARTS_PER_FLOAT = 3
_MAX_TOP_K = 32

topk_idx_t = torch.int64


class Config:
    """Accepts DeepEP's kernel parameters, which have no effect here."""

    def __init__(self, *parameters: int, **named_parameters: int) -> None:
        pass

    def get_nvl_buffer_size_hint(self, hidden_bytes: int, num_ranks: int) -> int:
        return 0

    def get_rdma_buffer_size_hint(self, hidden_bytes: int, num_ranks: int) -> int:
        return 0


class EventHandle:
    """A completed event: every call has finished when it returns."""

    def current_stream_wait(self) -> None:
        pass


class EventOverlap:
    """Wraps an `EventHandle`. Waiting only runs the registered hook."""

    def __init__(self, event: EventHandle | None = None, extra_tensors: object = None) -> None:
        self.event = event
        self._hooks: list[Callable[[], object]] = []

    def current_stream_wait(self, release_handle: bool = False) -> None:
        while self._hooks:
            self._hooks.pop(0)()

    def register_hook_after_wait(self, hook_after_wait: Callable[[], object]) -> None:
        self._hooks.append(hook_after_wait)

    def __call__(self, release_handle: bool = False) -> Self:
        return self

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.current_stream_wait()


class _Shape(NamedTuple):
    """The settings that a cluster fixes and DeepEP takes from the arguments of each call."""

    expert_count: int
    top_k: int
    hidden_size: int
    is_fp8: bool


@dataclass(eq=False)
class _Handle:
    """The routing of a dispatch, and its step if that still waits for a combine."""

    buffer: "Buffer"
    expert_count: int
    topk_idx: torch.Tensor
    client: Client
    padded_row_count: int
    step: DispatchHandle | None = None
    source_ranks: Any = None  # Of the rows that the caller has received.


def _factor_torus(machine_count: int) -> tuple[int, int, int]:
    """Returns the most nearly cubic shape with `machine_count` machines."""

    def list_divisors(value: int) -> Iterator[int]:
        return (divisor for divisor in range(1, value + 1) if value % divisor == 0)

    shapes = (
        (x, y, machine_count // (x * y))
        for x in list_divisors(machine_count)
        for y in list_divisors(machine_count // x)
    )
    return min(shapes, key=sum)


def _pad_rows(tensor: torch.Tensor, row_count: int, value: int = 0) -> torch.Tensor:
    if row_count <= len(tensor):
        return tensor
    padded = torch.full((row_count, *tensor.shape[1:]), value, dtype=tensor.dtype)
    padded[: len(tensor)] = tensor
    return padded


def _select_experts(
    is_token_in_rank: torch.Tensor, local_expert_count: int, top_k: int
) -> torch.Tensor:
    """Returns ids that name one expert of each rank of a token. They have more than `top_k` columns
    if a token has more ranks, which the client rejects for the whole group."""
    tokens, ranks = torch.nonzero(is_token_in_rank, as_tuple=True)
    slots = is_token_in_rank.cumsum(dim=1)[tokens, ranks] - 1
    column_count = max(top_k, int(slots.max()) + 1 if len(slots) else 0)
    ids = torch.full((len(is_token_in_rank), column_count), -1)
    ids[tokens, slots] = ranks * local_expert_count
    return ids


class Buffer:
    """Dispatch and combine among the ranks of a `torch.distributed` `group` or an mpi4py `comm`.

    Rank r is machine r and hosts the r-th run of consecutive experts. The cluster is that of
    `state_dir` or the environment variable HULMESH_STATE_DIR. Without either, rank 0 starts a local
    cluster for each shape that is dispatched. DeepEP's other arguments have no effect.
    """

    num_sms = 20

    def __init__(
        self,
        group: Any,
        num_nvl_bytes: int = 0,
        num_rdma_bytes: int = 0,
        low_latency_mode: bool = False,
        num_qps_per_rank: int = 24,
        allow_nvlink_for_low_latency_mode: bool = True,
        allow_mnnvl: bool = False,
        explicitly_destroy: bool = False,
        enable_shrink: bool = False,
        comm: Any = None,
        *,
        state_dir: str | os.PathLike[str] | None = None,
        timeout: float = 100,
    ) -> None:
        if low_latency_mode:
            raise InvalidArgument(
                "low_latency_mode=True is not supported; use dispatch and combine"
            )
        if group is None and comm is None:
            raise InvalidArgument("group and comm are both None; one of them must give the ranks")
        self._uses_mpi = group is None
        self.group = comm if self._uses_mpi else group
        self.rank: int = comm.Get_rank() if self._uses_mpi else group.rank()
        self.group_size: int = comm.Get_size() if self._uses_mpi else group.size()
        self.explicitly_destroy = explicitly_destroy
        self.enable_shrink = enable_shrink
        self.num_nvl_bytes = num_nvl_bytes
        self.num_rdma_bytes = num_rdma_bytes
        self.low_latency_mode = low_latency_mode
        self._state_dir = state_dir or os.environ.get("HULMESH_STATE_DIR")
        self._timeout = timeout
        self._clients: dict[_Shape, Client] = {}
        self._cluster_locks: list[IO[str]] = []
        self._open_handles: list[_Handle] = []  # Those with a step, oldest first.

    def destroy(self) -> None:
        """Disconnects. A local cluster stops when all ranks have called this or exited."""
        self._open_handles.clear()
        while self._clients:
            self._clients.popitem()[1].close()
        while self._cluster_locks:
            self._cluster_locks.pop().close()

    @staticmethod
    def is_sm90_compiled() -> bool:
        """Callers use this to ask whether FP8 is available."""
        return True

    @staticmethod
    def set_num_sms(new_num_sms: int) -> None:
        Buffer.num_sms = new_num_sms

    @staticmethod
    def capture() -> EventOverlap:
        return EventOverlap(EventHandle())

    @staticmethod
    def get_dispatch_config(num_ranks: int) -> Config:
        return Config()

    @staticmethod
    def get_combine_config(num_ranks: int) -> Config:
        return Config()

    def get_dispatch_layout(
        self,
        topk_idx: torch.Tensor,
        num_experts: int,
        previous_event: EventOverlap | None = None,
        async_finish: bool = False,
        allocate_on_comm_stream: bool = False,
    ) -> tuple[torch.Tensor, None, torch.Tensor, torch.Tensor, EventOverlap]:
        """Returns this rank's tokens per rank [R], None, its tokens per expert [E], whether each
        token goes to each rank [T, R], and an event. Ids outside [0, E) are not counted."""
        local_expert_count = self._count_local_experts(num_experts)
        # An invalid id is left for dispatch to reject, which also tells the other ranks.
        ids = topk_idx.numpy()
        tokens, slots = np.nonzero((ids >= 0) & (ids < num_experts))
        experts = ids[tokens, slots].astype(np.int64)
        in_rank = np.zeros((len(ids), self.group_size), bool)
        in_rank[tokens, experts // local_expert_count] = True
        is_token_in_rank = torch.from_numpy(in_rank)
        tokens_per_rank = torch.from_numpy(in_rank.sum(axis=0, dtype=np.int32))
        tokens_per_expert = torch.from_numpy(np.bincount(experts, minlength=num_experts)).int()
        return tokens_per_rank, None, tokens_per_expert, is_token_in_rank, EventOverlap()

    def dispatch(
        self,
        x: Rows,
        handle: _Handle | None = None,
        num_tokens_per_rank: torch.Tensor | None = None,
        num_tokens_per_rdma_rank: torch.Tensor | None = None,
        is_token_in_rank: torch.Tensor | None = None,
        num_tokens_per_expert: torch.Tensor | None = None,
        topk_idx: torch.Tensor | None = None,
        topk_weights: torch.Tensor | None = None,
        expert_alignment: int = 1,
        num_worst_tokens: int = 0,
        config: Config | None = None,
        previous_event: EventOverlap | None = None,
        async_finish: bool = False,
        allocate_on_comm_stream: bool = False,
    ) -> tuple[Rows, Any, Any, list[int] | None, _Handle | None, EventOverlap]:
        """Sends each token once to each rank that hosts one of its experts.

        Returns the received rows, ordered by source rank and token; their local expert ids and
        weights, with -1 and 0 in other ranks' slots; the slot count of each local expert; a handle;
        and an event. With `handle`, repeats its routing and returns only rows and an event.
        Without `topk_idx`, `is_token_in_rank` gives the routing, and ids and weights are None.
        """
        if handle is not None:
            self._check_handle(handle)
            step = self._start_step(handle, x, None)
            return self._take_rows(handle, step), None, None, None, None, EventOverlap()
        routing = is_token_in_rank if topk_idx is None else topk_idx
        if routing is None or num_tokens_per_expert is None:
            raise InvalidArgument(
                "dispatch needs handle, or num_tokens_per_expert and topk_idx or is_token_in_rank"
            )

        expert_count = len(num_tokens_per_expert)
        local_expert_count = self._count_local_experts(expert_count)
        top_k = min(self.group_size, _MAX_TOP_K) if topk_idx is None else topk_idx.shape[-1]
        client = self._get_client(expert_count, top_k, x)
        if topk_idx is None:
            ids = _select_experts(routing, local_expert_count, client.settings.top_k)
        else:
            ids = topk_idx.clone()
        handle = _Handle(self, expert_count, ids, client, num_worst_tokens)
        step = self._start_step(handle, x, topk_weights)
        received = step[self.rank]
        local_ids = local_weights = None
        if topk_idx is None:
            totals = torch.tensor(self._gather_objects(num_tokens_per_expert.tolist())).sum(dim=0)
            counts = totals.view(self.group_size, -1)[self.rank].tolist()
        else:
            # NumPy's operators take a tenth of the time of PyTorch's on a few rows.
            received_ids = received.topk_idx.numpy().astype(np.int64)
            is_local = received_ids >= 0
            received_ids -= is_local * (self.rank * local_expert_count)
            counts = np.bincount(received_ids[is_local], minlength=local_expert_count).tolist()
            local_ids = _pad_rows(torch.from_numpy(received_ids), num_worst_tokens, -1)
            if topk_weights is not None:
                local_weights = _pad_rows(received.topk_weights, num_worst_tokens)
        aligned_counts = [-(-count // expert_alignment) * expert_alignment for count in counts]
        return (
            self._take_rows(handle, step),
            local_ids,
            local_weights,
            [] if num_worst_tokens > 0 else aligned_counts,
            handle,
            EventOverlap(),
        )

    def combine(
        self,
        x: torch.Tensor,
        handle: _Handle,
        topk_weights: torch.Tensor | None = None,
        bias: torch.Tensor | tuple[torch.Tensor, torch.Tensor] | None = None,
        config: Config | None = None,
        previous_event: EventOverlap | None = None,
        async_finish: bool = False,
        allocate_on_comm_stream: bool = False,
    ) -> tuple[torch.Tensor, torch.Tensor | None, EventOverlap]:
        """Adds up, without weights, the BF16 rows `x` of all ranks at their tokens' sources.

        Returns the sums plus `bias`, the sums of `topk_weights`, and an event. Raises TokensRefused
        if one of this rank's tokens needed a rank that is dead.
        """
        self._check_handle(handle)
        combined = self._finish_step(handle, x)
        if bias is not None:
            addends = [bias] if isinstance(bias, torch.Tensor) else bias
            combined = sum((each for each in addends if each is not None), combined.float())
            combined = combined.to(torch.bfloat16)
        weights = None if topk_weights is None else self._combine_weights(handle, topk_weights)
        return combined, weights, EventOverlap()

    def _count_local_experts(self, expert_count: int) -> int:
        if expert_count <= 0 or expert_count % self.group_size != 0:
            raise InvalidArgument(
                f"num_experts={expert_count} is not a multiple of the group size {self.group_size}"
            )
        return expert_count // self.group_size

    def _check_handle(self, handle: object) -> None:
        if not isinstance(handle, _Handle) or handle.buffer is not self:
            raise InvalidArgument("handle was not returned by this buffer's dispatch")

    def _gather_objects(self, value: object) -> list[Any]:
        if self._uses_mpi:
            return list(self.group.allgather(value))
        values: list[Any] = [None] * self.group_size
        torch.distributed.all_gather_object(values, value, group=self.group)
        return values

    def _list_open_handles(self, client: Client) -> list[_Handle]:
        return [handle for handle in self._open_handles if handle.client is client]

    def _discard_steps(self, handles: list[_Handle]) -> None:
        """Ends the steps of `handles` with zeros. A later combine then starts a new step."""
        for handle in handles:
            assert handle.step is not None
            shape = (len(handle.step[self.rank].topk_idx), handle.client.settings.hidden_size)
            with contextlib.suppress(TokensRefused):
                self._combine_rows(handle, np.zeros(shape, np.uint16))

    def _start_step(
        self, handle: _Handle, x: Rows, topk_weights: torch.Tensor | None
    ) -> DispatchHandle:
        if topk_weights is None:
            topk_weights = torch.zeros(handle.topk_idx.shape, dtype=torch.float32)
        if handle.step is not None:
            self._discard_steps([handle])
        top_k = handle.client.settings.top_k
        client = handle.client = self._get_client(handle.expert_count, top_k, x)
        open_handles = self._list_open_handles(client)
        if len(open_handles) == client.settings.window:
            self._discard_steps(open_handles[:1])
        handle.step = client.dispatch({self.rank: (x, handle.topk_idx, topk_weights)})
        self._open_handles.append(handle)
        return handle.step

    def _start_placeholder_step(self, handle: _Handle) -> DispatchHandle:
        """Dispatches zeros, since sums return only along the trees of a dispatch."""
        settings, token_count = handle.client.settings, len(handle.topk_idx)
        dtype = torch.uint8 if settings.is_fp8 else torch.bfloat16
        x: Rows = torch.zeros(token_count, settings.hidden_size, dtype=dtype)
        if settings.is_fp8:
            x = (x, torch.zeros(token_count, settings.scale_count))
        return self._start_step(handle, x, None)

    def _take_rows(self, handle: _Handle, step: DispatchHandle) -> Rows:
        handle.source_ranks = step[self.rank].source_ranks
        rows = step[self.rank].x
        if isinstance(rows, tuple):
            return tuple(_pad_rows(part, handle.padded_row_count) for part in rows)
        return _pad_rows(rows, handle.padded_row_count)

    def _finish_step(self, handle: _Handle, x: torch.Tensor) -> torch.Tensor:
        row_count = len(handle.source_ranks)
        if len(x) not in (row_count, max(row_count, handle.padded_row_count)):
            raise InvalidArgument(f"x has {len(x)} rows, but dispatch received {row_count}")
        rows = convert_bf16_rows(x[:row_count], "x", None, handle.client.settings.hidden_size)
        if handle.step is None:
            # A source may have died since the caller's dispatch.
            source_ranks = self._start_placeholder_step(handle)[self.rank].source_ranks
            rows = rows[np.isin(handle.source_ranks, source_ranks)]
        return self._combine_rows(handle, rows)

    def _combine_rows(self, handle: _Handle, rows: Array) -> torch.Tensor:
        # A client's steps complete in order.
        open_handles = self._list_open_handles(handle.client)
        self._discard_steps(open_handles[: open_handles.index(handle)])
        step, handle.step = handle.step, None
        assert step is not None
        self._open_handles.remove(handle)
        return handle.client.combine({self.rank: rows}, step)[self.rank].output

    def _combine_weights(self, handle: _Handle, weights: torch.Tensor) -> torch.Tensor:
        """Sums float32 `weights` in a further step, split into BF16 parts that add up exactly."""
        settings = handle.client.settings
        token_count, top_k = handle.topk_idx.shape
        column_count = _BF16_PARTS_PER_FLOAT * top_k
        if weights.shape[1:] != (top_k,) or column_count > settings.hidden_size:
            raise InvalidArgument(
                f"topk_weights has shape {list(weights.shape)}; expected [rows, {top_k}] and "
                f"hidden size {settings.hidden_size} to be at least {column_count}"
            )
        rows = torch.zeros(len(weights), settings.hidden_size, dtype=torch.bfloat16)
        remainder = weights.detach().float()
        for part in rows[:, :column_count].split(top_k, dim=1):
            part.copy_(remainder)
            remainder = (remainder - part).nan_to_num(0, 0, 0)
        parts = self._finish_step(handle, rows)[:, :column_count].double()
        return parts.view(token_count, _BF16_PARTS_PER_FLOAT, top_k).sum(dim=1).float()

    def _get_client(self, expert_count: int, top_k: int, x: Rows) -> Client:
        is_fp8 = isinstance(x, tuple | list)
        shape = _Shape(expert_count, top_k, (x[0] if is_fp8 else x).shape[-1], is_fp8)
        if self._state_dir is not None and self._clients:
            # The client rejects a call of another shape, which also tells the other ranks.
            (first_shape,) = self._clients
            shape = first_shape._replace(expert_count=expert_count)
        if shape not in self._clients:
            state_dir = self._state_dir or self._start_cluster(shape)
            world = range(self.group_size)
            client = connect(
                state_dir, [self.rank], world=world, group_name="deep_ep", timeout=self._timeout
            )
            self._check_placement(client, expert_count)
            self._clients[shape] = client
        return self._clients[shape]

    def _check_placement(self, client: Client, expert_count: int) -> None:
        local_expert_count = self._count_local_experts(expert_count)
        row = client.get_placement()[0]
        slots_per_machine = len(row) // client.settings.machine_count
        if client.settings.expert_count != expert_count:
            raise InvalidArgument(
                f"num_experts={expert_count}, but the cluster has {client.settings.expert_count}"
            )
        for slot, expert in enumerate(row):
            if expert >= 0 and slot // slots_per_machine != expert // local_expert_count:
                raise InvalidArgument(
                    f"expert {expert} is on machine {slot // slots_per_machine}, but DeepEP needs "
                    f"it on rank {expert // local_expert_count} only; use a placement that lists "
                    f"the experts in order, {local_expert_count} per machine"
                )

    def _start_cluster(self, shape: _Shape) -> Path:
        """Starts a cluster on rank 0 that runs until all ranks have released it. Collective."""
        self._count_local_experts(shape.expert_count)
        cluster = None
        message: object = None
        if self.rank == 0:
            try:
                cluster = LocalCluster(
                    _factor_torus(self.group_size),
                    placement=[range(shape.expert_count)],
                    experts=shape.expert_count,
                    top_k=shape.top_k,
                    hidden=shape.hidden_size,
                    dispatch_dtype="fp8" if shape.is_fp8 else "bf16",
                    expert_mode="client",
                    link_rate="unlimited",
                    window=2,
                )
                message = (cluster.state_dir, cluster.lock_path)
            except Exception as error:
                message = error
        try:
            messages = self._gather_objects((shape, message))
            for rank, (other_shape, _) in enumerate(messages):
                if other_shape != messages[0][0]:
                    raise InvalidArgument(f"rank {rank} has {other_shape}; rank 0 {messages[0][0]}")
            if isinstance(messages[0][1], Exception):
                raise messages[0][1]
            state_dir, lock_path = messages[0][1]
            self._cluster_locks.append(hold_cluster(lock_path))
            self._gather_objects(None)  # A barrier.
        finally:
            if cluster is not None:
                cluster.release()
        return state_dir
