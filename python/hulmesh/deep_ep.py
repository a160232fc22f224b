"""DeepEP's `Buffer` interface on CPU tensors: replace `import deep_ep` with
`from hulmesh import deep_ep`. docs/deep-ep.md lists the differences."""

import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any, NamedTuple, Self

import torch

from hulmesh._arrays import Rows
from hulmesh.client import Client, connect
from hulmesh.errors import InvalidArgument
from hulmesh.local_cluster import LocalCluster, hold_cluster
from hulmesh.steps import DispatchHandle

# A float32 is the exact sum of this many BF16 values.
_BF16_PARTS_PER_FLOAT = 3


class Config:
    """Accepts DeepEP's kernel parameters, which have no effect here."""

    def __init__(self, *parameters: int, **named_parameters: int) -> None:
        pass

    def get_nvl_buffer_size_hint(self, hidden_bytes: int, num_ranks: int) -> int:
        return 0

    def get_rdma_buffer_size_hint(self, hidden_bytes: int, num_ranks: int) -> int:
        return 0


class EventOverlap:
    """A completed event: every call has finished when it returns."""

    def __init__(self, event: object = None, extra_tensors: object = None) -> None:
        self.event = event

    def current_stream_wait(self) -> None:
        pass

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        pass


class _Shape(NamedTuple):
    """The settings that a cluster fixes and DeepEP takes from the arguments of each call."""

    expert_count: int
    top_k: int
    hidden_size: int
    is_fp8: bool


@dataclass
class _Handle:
    """The routing of a dispatch, and the step that waits for its combine."""

    buffer: "Buffer"
    expert_count: int
    topk_idx: torch.Tensor
    client: Client
    step: DispatchHandle | None
    padded_row_count: int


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


class Buffer:
    """Dispatch and combine among the ranks of a `torch.distributed` process group.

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
        self.group = group
        self.rank: int = group.rank()
        self.group_size: int = group.size()
        self.num_nvl_bytes = num_nvl_bytes
        self.num_rdma_bytes = num_rdma_bytes
        self.low_latency_mode = low_latency_mode
        self._state_dir = state_dir or os.environ.get("HULMESH_STATE_DIR")
        self._timeout = timeout
        self._clients: dict[_Shape, Client] = {}
        self._cluster_locks: list[IO[str]] = []

    def destroy(self) -> None:
        """Disconnects. A local cluster stops when all ranks have called this or exited."""
        while self._clients:
            self._clients.popitem()[1].close()
        while self._cluster_locks:
            self._cluster_locks.pop().close()

    @staticmethod
    def set_num_sms(new_num_sms: int) -> None:
        Buffer.num_sms = new_num_sms

    @staticmethod
    def capture() -> EventOverlap:
        return EventOverlap()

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
        tokens, slots = torch.nonzero((topk_idx >= 0) & (topk_idx < num_experts), as_tuple=True)
        experts = topk_idx[tokens, slots].long()
        is_token_in_rank = torch.zeros(len(topk_idx), self.group_size, dtype=torch.bool)
        is_token_in_rank[tokens, experts // local_expert_count] = True
        tokens_per_rank = is_token_in_rank.sum(dim=0, dtype=torch.int32)
        tokens_per_expert = torch.bincount(experts, minlength=num_experts).int()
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
        """
        if handle is not None:
            self._check_handle(handle)
            self._start_step(handle, x, None)
            return self._get_rows(handle), None, None, None, None, EventOverlap()
        if topk_idx is None or num_tokens_per_expert is None:
            raise InvalidArgument("dispatch needs handle, or topk_idx and num_tokens_per_expert")

        expert_count = len(num_tokens_per_expert)
        client = self._get_client(expert_count, topk_idx, x)
        handle = _Handle(self, expert_count, topk_idx.clone(), client, None, num_worst_tokens)
        received = self._start_step(handle, x, topk_weights)[self.rank]
        local_expert_count = self._count_local_experts(expert_count)
        is_local = received.topk_idx >= 0
        local_ids = torch.where(is_local, received.topk_idx.long() % local_expert_count, -1)
        counts = torch.bincount(local_ids[is_local], minlength=local_expert_count).tolist()
        aligned_counts = [-(-count // expert_alignment) * expert_alignment for count in counts]
        return (
            self._get_rows(handle),
            _pad_rows(local_ids, num_worst_tokens, -1),
            None if topk_weights is None else _pad_rows(received.topk_weights, num_worst_tokens),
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

    def _start_step(
        self, handle: _Handle, x: Rows, topk_weights: torch.Tensor | None
    ) -> DispatchHandle:
        if handle.step is not None:
            raise InvalidArgument("the previous dispatch of this handle has not been combined")
        if topk_weights is None:
            topk_weights = torch.zeros(handle.topk_idx.shape, dtype=torch.float32)
        handle.client = self._get_client(handle.expert_count, handle.topk_idx, x)
        handle.step = handle.client.dispatch({self.rank: (x, handle.topk_idx, topk_weights)})
        return handle.step

    def _get_rows(self, handle: _Handle) -> Rows:
        assert handle.step is not None
        rows = handle.step[self.rank].x
        if isinstance(rows, tuple):
            return tuple(_pad_rows(part, handle.padded_row_count) for part in rows)
        return _pad_rows(rows, handle.padded_row_count)

    def _finish_step(self, handle: _Handle, x: torch.Tensor) -> torch.Tensor:
        step = handle.step
        if step is None:
            raise InvalidArgument(
                "handle has been combined; call dispatch(x, handle=handle) before the next combine"
            )
        row_count = len(step[self.rank].topk_idx)
        if len(x) not in (row_count, max(row_count, handle.padded_row_count)):
            raise InvalidArgument(f"x has {len(x)} rows, but dispatch received {row_count}")
        handle.step = None
        try:
            return handle.client.combine({self.rank: x[:row_count]}, step)[self.rank].output
        except InvalidArgument:
            handle.step = step
            raise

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

        shape = (token_count, settings.hidden_size)
        placeholder: Rows = torch.zeros(shape, dtype=torch.uint8 if settings.is_fp8 else rows.dtype)
        if settings.is_fp8:
            placeholder = (placeholder, torch.zeros(token_count, settings.scale_count))
        self._start_step(handle, placeholder, None)
        parts = self._finish_step(handle, rows)[:, :column_count].double()
        return parts.view(token_count, _BF16_PARTS_PER_FLOAT, top_k).sum(dim=1).float()

    def _get_client(self, expert_count: int, topk_idx: torch.Tensor, x: Rows) -> Client:
        is_fp8 = isinstance(x, tuple | list)
        shape = _Shape(expert_count, topk_idx.shape[-1], (x[0] if is_fp8 else x).shape[-1], is_fp8)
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
            messages: list[Any] = [None] * self.group_size
            torch.distributed.all_gather_object(messages, (shape, message), group=self.group)
            for rank, (other_shape, _) in enumerate(messages):
                if other_shape != messages[0][0]:
                    raise InvalidArgument(f"rank {rank} has {other_shape}; rank 0 {messages[0][0]}")
            if isinstance(messages[0][1], Exception):
                raise messages[0][1]
            state_dir, lock_path = messages[0][1]
            self._cluster_locks.append(hold_cluster(lock_path))
            torch.distributed.barrier(group=self.group)
        finally:
            if cluster is not None:
                cluster.release()
        return state_dir
