"""Finds an expert that a move has loaded from the checkpoint, and that a write has then missed."""

import contextlib
import textwrap
import threading
import time
from collections.abc import Callable

from hulmesh.client import Client
from hulmesh.errors import Unavailable
from hulmesh.transformers._local_experts import CHECK_INTERVAL_FACTOR, ExpertKey, LocalExperts
from hulmesh.transformers._processes import PeerProcesses

# In a model id, before entries of the form `layer:mask`. A mask has a hexadecimal bit per expert.
_WRITES_SUFFIX = " with written experts "
_MAX_MARKER_LENGTH = 400  # A model id has at most 1,024 bytes.


def _encode_keys(keys: set[ExpertKey]) -> list[str]:
    masks: dict[int, int] = {}
    for layer, expert in sorted(keys):
        masks[layer] = masks.get(layer, 0) | 1 << expert
    text = " ".join(f"{layer}:{mask:x}" for layer, mask in masks.items())
    return textwrap.wrap(text, _MAX_MARKER_LENGTH, break_long_words=False)


def _decode_keys(text: str) -> set[ExpertKey]:
    entries = (each.split(":") for each in text.split())
    return {
        (int(layer), expert)
        for layer, mask in entries
        for expert in range(4 * len(mask))
        if int(mask, 16) >> expert & 1
    }


class MissedWriteDetector:
    """Each process shows in the cluster's status which experts it has written after a move gave
    them to another host. That host compares them with its own.

    `connect_marker(suffix)` connects an idle client whose model id has that suffix.
    """

    def __init__(
        self,
        experts: LocalExperts,
        rank: int,
        peers: PeerProcesses,
        connect_marker: Callable[[str], Client],
    ) -> None:
        self._experts = experts
        self._rank = rank
        self._peers = peers
        self._connect_marker = connect_marker
        # The hosts that each expert has had since the first status.
        self._initial_hosts: dict[ExpertKey, set[int]] | None = None
        self._replicated_keys: set[ExpertKey] = set()  # A move has given them to another rank.
        self._gained_keys: set[ExpertKey] = set()  # A move has given them to this rank.
        self._overwritten_keys: set[ExpertKey] = set()  # Those of them that were found changed.
        self._omitted_keys: set[ExpertKey] = set()  # Those that a local write may have missed.
        self._write_lock = threading.Lock()
        self._marker_cleanup = contextlib.ExitStack()
        self._published_keys: set[ExpertKey] = set()
        self._next_scan_time = float("-inf")
        self._read_lock = threading.Lock()
        self._modified_peers: set[int] = set()
        self._peer_keys: dict[int, set[ExpertKey]] = {}  # As of the latest read of the status.
        self._peer_change_time = self._next_read_time = float("-inf")
        self._is_closed = False

    def close(self) -> None:
        with self._write_lock, self._marker_cleanup:
            self._is_closed = True

    def update_hosts(self, hosts: dict[ExpertKey, set[int]], modified_peers: set[int]) -> None:
        """`hosts` has the hosts of each of this rank's experts."""
        initial_hosts = hosts if self._initial_hosts is None else self._initial_hosts
        self._initial_hosts = {key: hosts[key] & initial_hosts.get(key, set()) for key in hosts}
        new_hosts = {key: hosts[key] - ranks for key, ranks in self._initial_hosts.items()}
        self._replicated_keys = {key for key, ranks in new_hosts.items() if ranks - {self._rank}}
        self._gained_keys = {key for key, ranks in new_hosts.items() if self._rank in ranks}
        self._overwritten_keys &= self._gained_keys
        self._omitted_keys &= self._gained_keys
        self._modified_peers = modified_peers

    def add_omitted_keys(self, keys: set[ExpertKey]) -> None:
        self._omitted_keys |= keys

    def request_scan(self) -> None:
        """Makes the next call of `publish_writes` check the experts, whatever its interval."""
        self._next_scan_time = float("-inf")

    def has_published_writes(self) -> bool:
        return bool(self._published_keys)

    def publish_writes(self) -> bool:
        """Returns whether the published experts have changed."""
        with self._write_lock, contextlib.suppress(Unavailable):
            if self._is_closed or (start_time := time.monotonic()) < self._next_scan_time:
                return False
            start_cpu_time = time.thread_time()
            keys = self._find_written_keys()
            duration = time.thread_time() - start_cpu_time
            self._next_scan_time = start_time + CHECK_INTERVAL_FACTOR * duration
            if keys != self._published_keys:
                self._replace_markers(keys)
                return True
        return False

    def find_missed_key(self, is_read_forced: bool = False) -> ExpertKey | None:
        """Returns a gained expert that is unchanged here, although a process has written it."""
        keys = self._gained_keys - self._overwritten_keys
        if not keys:
            return None
        written_keys = self._published_keys.union(*self._read_peer_keys(is_read_forced))
        for key in sorted(keys & (written_keys | self._omitted_keys) & set(self._experts.weights)):
            if not self._experts.has_sampled_change([key]) and not self._experts.has_change([key]):
                return key
            self._overwritten_keys.add(key)
        return None

    def _find_written_keys(self) -> set[ExpertKey]:
        keys = self._replicated_keys | (self._gained_keys - self._overwritten_keys)
        changed_keys = {key for key in keys if self._experts.has_sampled_change([key])}
        self._overwritten_keys |= changed_keys & self._gained_keys
        return (changed_keys & self._replicated_keys) | self._experts.dropped.find_written_keys()

    def _replace_markers(self, keys: set[ExpertKey]) -> None:
        with contextlib.ExitStack() as cleanup:
            for text in _encode_keys(keys):
                cleanup.callback(self._connect_marker(_WRITES_SUFFIX + text).close, wait=False)
            self._marker_cleanup.close()
            self._marker_cleanup, self._published_keys = cleanup.pop_all(), keys

    def _read_peer_keys(self, is_forced: bool) -> list[set[ExpertKey]]:
        """A modified peer can write more experts with no event, so the read repeats with a backoff.
        An absent peer keeps its entry."""
        with self._read_lock:
            start_time, ranks = time.monotonic(), self._modified_peers
            if ranks != self._peer_keys.keys():
                self._peer_keys = {rank: self._peer_keys.get(rank, set()) for rank in ranks}
                self._peer_change_time = self._next_read_time = start_time
            if ranks and (is_forced or start_time >= self._next_read_time):
                values = self._peers.read_marker_values(_WRITES_SUFFIX)
                for rank in ranks & values.keys():
                    self._peer_keys[rank] = _decode_keys(" ".join(values[rank]))
                self._next_read_time = start_time + max(
                    CHECK_INTERVAL_FACTOR * (time.monotonic() - start_time),
                    (start_time - self._peer_change_time) / 4,
                )
            return list(self._peer_keys.values())
