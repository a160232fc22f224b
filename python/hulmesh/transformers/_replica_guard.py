"""Prevents other processes from serving the checkpoint's weights of a modified expert."""

import contextlib
import enum
import os
import threading
import time
from collections.abc import Callable
from typing import Any

from hulmesh._native import ReplicaStatus
from hulmesh.client import Client
from hulmesh.errors import Error
from hulmesh.transformers._local_experts import ExpertKey, LocalExperts
from hulmesh.transformers._missed_writes import MissedWriteDetector
from hulmesh.transformers._parameter_access import ParameterAccess
from hulmesh.transformers._processes import call_with_retries

# Seconds for which a process waits for its own write to an expert that another one has written.
_WRITE_TIMEOUT = 5
_WRITE_POLL_SECONDS = 0.1
_POLL_INTERVAL_FACTOR = 10  # The minimum interval of a poll, as a multiple of its CPU time.
_POLL_CONNECT_TIMEOUT = 5  # In seconds. `close` waits for a poll, and the next poll retries.


class _WeightState(enum.Enum):
    """The values are kWeightStateSuffixes of src/control/registry/worker_table.h."""

    ORIGINAL = " with original experts"
    MODIFIED = " with modified experts"
    INCONSISTENT = " with outdated or unassigned experts"
    UNACCESSED = " with unaccessed experts"


class ReplicaGuard:
    """Declares the state of one process's experts to the cluster, and checks the placements that
    were installed without its approval.

    `connect_marker(suffix)` connects an idle client whose model id has that suffix. `read_slots()`
    asks the cluster for this rank's current slots. The worker's callbacks `update_replicas`,
    `approve_placement` and `drop_experts` run in one thread.
    """

    def __init__(
        self,
        experts: LocalExperts,
        rank: int,
        size: int,
        connect_marker: Callable[[str], Client],
        read_slots: Callable[[], list[list[int]]],
        writes: MissedWriteDetector,
        timeout: float,
    ) -> None:
        self._experts = experts
        self._rank = rank
        self._world = set(range(size))
        self._connect_marker = connect_marker
        self._read_current_slots = read_slots
        self._writes = writes
        self._missed_write_lock = threading.Lock()
        self._missed_key: ExpertKey | None = None  # Makes the declared state inconsistent.
        self._recovery_thread: threading.Thread | None = None
        self._approval_thread: threading.Thread | None = None
        self._has_approved_move = False  # Until the decision on that move.
        self._timeout = timeout
        # The hosts of this rank's experts: in use, in the latest consistent placement, in the
        # prepared one, and in that one once this process has approved it.
        self._hosts: dict[ExpertKey, set[int]] = {}
        self._accepted_hosts: dict[ExpertKey, set[int]] = {}
        self._prepared_hosts: dict[ExpertKey, set[int]] = {}
        self._approved_hosts: dict[ExpertKey, set[int]] = {}
        self._source_hosts: dict[ExpertKey, set[int]] = {}  # Of the experts that it would gain.
        self._has_status = False
        self._is_accessed = False  # The caller has traversed the experts, or had a parameter.
        self._is_writable = False  # The caller has asked for a parameter.
        self._first_access_lock = threading.Lock()
        # Set from `allow_replacement` until the first access has succeeded.
        self._read_placement: Callable[[], list[Any]] | None = None
        self._access = ParameterAccess(self._is_change_installed)
        self._process_id = os.getpid()
        self._callback_thread_id: int | None = None
        # A prepared placement changes this rank's slots, or adds a host to one of its experts.
        self._is_moving = False
        self._current_keys: list[ExpertKey] = []  # In slot order.
        self._prepared_keys: list[ExpertKey] | None = None  # None unless they differ from those.
        self._retiring_keys: set[ExpertKey] = set()
        self._modified_peers: set[int] = set()
        self._inconsistent_peers: set[int] = set()
        # Assigned without this process's approval, while a process had modified experts.
        self._unverified_keys: set[ExpertKey] = set()
        self._is_modified = False
        self._is_inconsistent = False
        self._is_checked = threading.Event()  # Clear while `_is_inconsistent` may be outdated.
        self._is_checked.set()
        self._declaration_lock = threading.Lock()
        self._declared_state: _WeightState | None = None  # None if unknown.
        self._marker: Client | None = None  # Shows an inconsistent state in the status.
        self._is_closed = False
        experts.on_traversal = self._order_traversal
        experts.on_access = self._declare_access

    def close(self) -> None:
        self._is_closed = True
        self._access.end_change()
        self._is_checked.set()
        with self._declaration_lock:
            self._close_marker()
        for thread in (self._recovery_thread, self._approval_thread):
            if thread is not None:
                thread.join()
        self._writes.close()

    def get_connect_timeout(self) -> float:
        """Returns the timeout for the connection of a marker by the current thread."""
        is_polling = threading.current_thread() is self._approval_thread
        return min(self._timeout, _POLL_CONNECT_TIMEOUT) if is_polling else self._timeout

    def allow_replacement(self, read_placement: Callable[[], list[Any]]) -> None:
        """Lets the rebalancer replace this process while its machine is absent, until the caller
        accesses a parameter. `read_placement()` returns an array [machines, slots] for each row."""
        with self._first_access_lock:
            if not self._is_writable:
                self._read_placement = read_placement
                self._declare_state()

    def get_writable_weights(self) -> dict[ExpertKey, dict[str, Any]]:
        """Waits for a move in progress. Omits the unchanged experts that only await their drop."""
        self._declare_access()
        with self._access.exclude_changes():
            self._experts.request_checksums()
            self._writes.request_scan()
            return {
                key: weights
                for key, weights in dict(self._experts.weights).items()
                if key not in self._retiring_keys or self._experts.has_change([key])
            }

    def check_consistency(self) -> None:
        """Raises while a process may have the checkpoint's weights of a modified expert."""
        if self._writes.publish_writes():
            self._declare_state()
        if key := self._update_missed_key():
            raise Error(
                f"a move has given expert {key[1]} of MoE layer {key[0]} to rank={self._rank}, "
                "which has the checkpoint's weights although a process has overwritten another "
                "copy, or that rank's other experts during the move. Overwrite it there too, "
                "through a new result of get_expert_parameters(), or remove it from that rank"
            )
        if ranks := [self._rank] if self._is_inconsistent else sorted(self._inconsistent_peers):
            raise Error(
                f"ranks {ranks} have found that the placement has changed although experts differ "
                "from the checkpoint; get_expert_parameters() still has them. Apply the previous "
                "placement, unless a pass on those ranks names another remedy"
            )

    def wait_for_check(self) -> None:
        """A step can overtake the check of a placement that this process has missed."""
        if not self._is_checked.wait(min(self._timeout, threading.TIMEOUT_MAX)):
            raise Error(f"the check of the placement has not ended in timeout={self._timeout}")
        self.check_consistency()

    def declare_changes(self, keys: list[ExpertKey]) -> None:
        """Must precede each use of `keys`, so that no output is ahead of the declared state."""
        if not self._is_modified and (
            self._experts.has_sampled_change(keys)
            or (self._is_accessed and self._experts.has_unsampled_change(keys))
        ):
            self._writes.request_scan()
            self._is_modified = True
        if self._is_modified:
            self._declare_state()

    def update_replicas(self, rank: int, status: ReplicaStatus) -> None:
        self._callback_thread_id = threading.get_ident()
        self._is_checked.clear()
        awaits_decision = False
        try:
            self._read_status(status)
            self._read_slots(status)
            self._writes.update_hosts(self._hosts, self._modified_peers | self._inconsistent_peers)
            self._writes.request_scan()
            has_change = self._experts.has_sampled_change(list(self._experts.weights))
            if not has_change and not self._list_replicated_keys():
                self._is_checked.set()
            # A process that was paused gets a prepared placement that is already in use.
            awaits_decision = (
                has_change and not self._is_modified and any(self._prepared_hosts.values())
            )
            self._is_modified |= has_change
            held_keys = self._experts.weights.keys()
            missed_keys = self._hosts.keys() - self._accepted_hosts.keys() - held_keys
            if missed_keys or self._inconsistent_peers:
                self._is_modified = self._experts.has_change(held_keys)
            if self._is_modified or self._modified_peers:
                self._unverified_keys |= missed_keys
            self._update_consistency()
        finally:
            if not awaits_decision:
                self._is_checked.set()

    def approve_placement(self, rank: int, experts: list[list[int]]) -> None:
        if self._is_moving and not self._is_modified:
            self._access.delay_approval()
        self._is_modified = self._experts.has_change(self._experts.weights)
        self._declare_state()
        if self._is_inconsistent or self._inconsistent_peers or self._missed_key:
            # The previous placement must remain applicable.
            self._experts.check_lost_experts(experts)
        elif self._is_modified:
            self._experts.check_unchanged()
        else:
            self._experts.check_trainable_names()
        if not self._is_modified:
            self._approved_hosts = self._prepared_hosts
            if self._is_moving:
                self._start_write_polling()
        self._is_checked.set()

    def drop_experts(self, rank: int, experts: list[list[int]]) -> None:
        self._experts.drop_experts(rank, experts)
        if self._prepared_keys is None:
            self._access.end_change()
        self._update_consistency()

    def _is_caller_thread(self) -> bool:
        # A forked child gets no decision, and may have inherited a held lock.
        return os.getpid() == self._process_id and threading.get_ident() != self._callback_thread_id

    def _order_traversal(self, layer: int) -> None:
        if self._is_caller_thread():
            self._is_accessed = True
            self._access.order_traversal(layer)

    def _declare_access(self) -> None:
        """Returns once the rebalancer can no longer replace this process without its approval."""
        if (self._is_writable and self._read_placement is None) or not self._is_caller_thread():
            return
        with self._first_access_lock:
            self._is_accessed = self._is_writable = True
            if self._read_placement is not None and not self._is_closed:
                with self._access.suspend_approvals():
                    self._end_replacement(self._read_placement)
            self._read_placement = None

    def _end_replacement(self, read_placement: Callable[[], list[Any]]) -> None:
        """Raises if a write could miss a replica of which this process has not known."""
        prepared_hosts, hosts = self._prepared_hosts, self._hosts
        self._declare_state()
        rows = call_with_retries(read_placement, self._timeout)
        for (layer, expert), ranks in hosts.items():
            is_host = (rows[layer % len(rows)] == expert).any(axis=1)
            known_ranks = ranks | prepared_hosts.get((layer, expert), set())
            if new_ranks := sorted(rank for rank in self._world - known_ranks if is_host[rank]):
                raise Error(
                    f"ranks {new_ranks} have loaded expert {expert} of MoE layer {layer} while the "
                    f"machine of rank={self._rank} was absent. Repeat this access to the "
                    "parameters; if it is for a write, repeat it in all processes"
                )

    def _start_write_polling(self) -> None:
        self._has_approved_move = True
        if self._approval_thread is None:
            thread = threading.Thread(target=self._poll_writes, daemon=True)
            thread.start()
            self._approval_thread = thread

    def _poll_writes(self) -> None:
        """Declares a write that follows this process's approval, which abandons the move."""
        poll_time = time.monotonic()
        while not self._is_closed:
            time.sleep(_WRITE_POLL_SECONDS)
            if self._has_approved_move and self._is_accessed and time.monotonic() >= poll_time:
                start_cpu_time = time.thread_time()
                with contextlib.suppress(Error, KeyError):  # The switch may drop an expert.
                    self.declare_changes(self._current_keys)
                duration = time.thread_time() - start_cpu_time
                poll_time = time.monotonic() + _POLL_INTERVAL_FACTOR * duration

    def _update_missed_key(self) -> ExpertKey | None:
        """Waits for a write that other processes have made, unless it is already overdue."""
        with self._missed_write_lock:
            old_key = self._missed_key
            if old_key is None and (self._is_inconsistent or self._inconsistent_peers):
                return None
            key = self._writes.find_missed_key(is_read_forced=old_key is not None)
            deadline = time.monotonic() + (0 if old_key else _WRITE_TIMEOUT)
            while key is not None and not self._is_closed and time.monotonic() < deadline:
                time.sleep(_WRITE_POLL_SECONDS)
                key = self._writes.find_missed_key(is_read_forced=True)
            self._missed_key = key
            if key is not None and self._recovery_thread is None:
                thread = threading.Thread(target=self._poll_missed_key, daemon=True)
                thread.start()
                self._recovery_thread = thread
        if key != old_key:
            self._declare_state()
        return key

    def _poll_missed_key(self) -> None:
        """The other processes raise before any expert call, so no call would find the remedy."""
        start_time = poll_time = time.monotonic()
        while not self._is_closed:
            time.sleep(_WRITE_POLL_SECONDS)
            now = time.monotonic()
            if self._missed_key is None:
                start_time = poll_time = now
            elif now >= poll_time or self._experts.has_sampled_change([self._missed_key]):
                poll_time = now + (now - start_time) / 10
                with contextlib.suppress(Error):
                    self._update_missed_key()

    def _is_change_installed(self) -> bool:
        try:
            return self._experts.list_keys(self._read_current_slots()) == self._prepared_keys
        except Error:
            return False

    def _read_slots(self, status: ReplicaStatus) -> None:
        current_keys = self._experts.list_keys(status.current_slots)
        next_keys = self._experts.list_keys(status.prepared_slots or status.current_slots)
        prepared_keys = None if next_keys == current_keys else next_keys
        adds_host = any(self._prepared_hosts[key] - ranks for key, ranks in self._hosts.items())
        self._is_moving = prepared_keys is not None or adds_host
        self._has_approved_move &= self._is_moving
        if self._is_writable or (self._is_accessed and not self._current_keys):
            gained_keys = set(current_keys) - set(self._current_keys)
            self._experts.stale_optimizers.record_move(gained_keys, bool(self._current_keys))
        self._experts.installed_keys.update(self._hosts)
        self._experts.set_slot_order(status.current_slots, self._experts.list_keys(status.experts))
        self._retiring_keys = self._experts.get_assigned_keys() - {*current_keys, *next_keys}
        if prepared_keys != self._prepared_keys:
            if self._access.record_decision():
                self._check_omitted_keys(set(current_keys) - set(self._current_keys))
            # An owner must remain able to write, since that rejects the new replica.
            if prepared_keys is not None:
                self._access.begin_change()
        self._current_keys, self._prepared_keys = current_keys, prepared_keys
        if prepared_keys is None and not self._retiring_keys:
            self._access.end_change()

    def _check_omitted_keys(self, keys: set[ExpertKey]) -> None:
        """A traversal after the approval has omitted `keys`, so a write may have missed them."""
        if self._experts.has_change(self._current_keys) and not self._experts.has_change(keys):
            self._writes.add_omitted_keys(keys)

    def _read_status(self, status: ReplicaStatus) -> None:
        hosts = self._index_hosts(status.experts, status.hosts)
        self._hosts = {key: ranks for key, ranks in hosts.items() if self._rank in ranks}
        self._prepared_hosts = self._index_hosts(status.experts, status.prepared_hosts)
        if not self._has_status:
            self._has_status, self._accepted_hosts = True, dict(self._hosts)
        for key in self._hosts.keys() & self._approved_hosts.keys():
            known_ranks = self._approved_hosts[key] | self._source_hosts.get(key, set())
            approved_ranks = self._hosts[key] & known_ranks
            self._accepted_hosts[key] = self._accepted_hosts.get(key, set()) | approved_ranks
        self._source_hosts = {key: ranks for key, ranks in hosts.items() if key not in self._hosts}
        if self._approved_hosts != self._prepared_hosts:
            self._approved_hosts = {}
        peers = self._world - {self._rank}
        self._modified_peers = peers.intersection(status.modified_ranks)
        self._inconsistent_peers = peers.intersection(status.inconsistent_ranks)
        recorded_state = self._get_unmodified_state()
        if self._rank in status.modified_ranks:
            recorded_state = _WeightState.MODIFIED
        elif self._rank in status.inconsistent_ranks:
            recorded_state = _WeightState.INCONSISTENT
        with self._declaration_lock:
            if recorded_state != self._declared_state:
                self._declared_state = None

    def _index_hosts(
        self, experts: list[list[int]], hosts: list[list[list[int]]]
    ) -> dict[ExpertKey, set[int]]:
        rows = [dict(zip(*pair, strict=True)) for pair in zip(experts, hosts, strict=True)]
        return {
            (layer, expert): self._world.intersection(rows[layer % len(rows)][expert])
            for layer, expert in self._experts.list_keys(experts)
        }

    def _list_replicated_keys(self) -> list[ExpertKey]:
        """Returns the experts with an unapproved replica in a process that has modified nothing. A
        modified process has overwritten its replica after the load, or has it as unverified."""
        exempt_ranks = {self._rank} | self._modified_peers | self._inconsistent_peers
        return [
            key
            for key, ranks in self._hosts.items()
            if ranks - exempt_ranks - self._accepted_hosts.get(key, set())
        ]

    def _update_consistency(self) -> None:
        lost_keys = self._accepted_hosts.keys() - self._hosts.keys()
        self._unverified_keys &= self._hosts.keys()
        has_conflict = self._experts.has_unassigned_changes() or self._experts.has_change(
            [*lost_keys, *self._list_replicated_keys()]
        )
        self._is_modified |= has_conflict
        self._is_inconsistent = has_conflict or bool(self._unverified_keys)
        if not self._is_inconsistent and not self._inconsistent_peers:
            self._accepted_hosts = dict(self._hosts)
        self._declare_state()

    def _get_unmodified_state(self) -> _WeightState:
        is_replaceable = self._read_placement is not None and not self._is_writable
        return _WeightState.UNACCESSED if is_replaceable else _WeightState.ORIGINAL

    def _declare_state(self) -> None:
        """Returns once the cluster has recorded the state."""
        self._writes.publish_writes()
        with self._declaration_lock:
            is_modified = self._is_modified or self._writes.has_published_writes()
            state = _WeightState.MODIFIED if is_modified else self._get_unmodified_state()
            if self._is_inconsistent or self._missed_key:
                state = _WeightState.INCONSISTENT
            if state == self._declared_state:
                return
            self._declared_state = None
            self._close_marker()
            self._marker = call_with_retries(
                lambda: None if self._is_closed else self._connect_marker(state.value),
                self.get_connect_timeout(),
            )
            self._declared_state = state
            if state != _WeightState.INCONSISTENT:
                self._close_marker()

    def _close_marker(self) -> None:
        marker, self._marker = self._marker, None
        if marker is not None:
            marker.close(wait=False)
