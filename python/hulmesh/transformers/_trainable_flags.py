"""Gives a process's first expert in a layer the `requires_grad` of the other processes' experts."""

import contextlib
import threading
import time
from collections.abc import Callable

from hulmesh._native import ReplicaStatus
from hulmesh.client import Client
from hulmesh.errors import Error, Unavailable
from hulmesh.transformers._local_experts import LocalExperts
from hulmesh.transformers._processes import PeerProcesses

# In a model id, before one comma-separated mask for each layer. An unknown mask is empty.
_MASKS_SUFFIX = " with requires_grad "
_LATE_MASKS_SUFFIX = " with late requires_grad "  # For a host that has missed the preparation.
_FROZEN_COLUMN = ",frozen"  # After the masks of a process that trains no parameter.
_REFRESH_SECONDS = 0.25


def _format_masks(masks: list[int | None]) -> str:
    return ",".join("" if mask is None else str(mask) for mask in masks)


def _find_receivers(rank: int, status: ReplicaStatus) -> set[int]:
    """Returns the ranks to which the prepared placement gives one of the experts of `rank`."""
    return {
        receiver
        for rows in zip(status.hosts, status.prepared_hosts, strict=True)
        for hosts, prepared_hosts in zip(*rows, strict=True)
        for receiver in prepared_hosts
        if rank in hosts and receiver not in hosts
    }


def _find_current_hosts(status: ReplicaStatus, layer: int) -> set[int]:
    """Returns the current hosts of the experts that a rank has or prepares in `layer`."""
    return {host for hosts in status.hosts[layer % len(status.hosts)] for host in hosts}


class TrainableFlagExchange:
    """While a placement is prepared, each process shows its flags in the cluster's status. An
    expert's previous hosts continue to do so until its new hosts are available.

    `connect_marker(suffix)` connects an idle client whose model id has that suffix.
    """

    def __init__(
        self, experts: LocalExperts, peers: PeerProcesses, connect_marker: Callable[[str], Client]
    ) -> None:
        self._experts = experts
        self._peers = peers
        self._connect_marker = connect_marker
        self._lock = threading.Lock()
        self._markers: dict[str, tuple[str, Client]] = {}  # With their masks, by suffix.
        self._is_closed = threading.Event()
        self._prepared_receivers: set[int] = set()  # They would gain one of this rank's experts.
        self._receiver_lock = threading.Lock()
        self._late_receivers: set[int] = set()  # They may not have loaded those experts yet.
        self._decision_masks: list[int | None] = []  # For layers whose last expert has left since.
        self._late_thread: threading.Thread | None = None  # Runs while there are any.

    def close(self) -> None:
        self._is_closed.set()
        if (thread := self._late_thread) is not None:
            thread.join()
        self._publish_masks(_MASKS_SUFFIX, None)

    def exchange_flags(self, rank: int, status: ReplicaStatus, has_selection: bool) -> None:
        """Must precede the load for `status`. The caller cannot have set any flag unless
        `has_selection`."""
        masks = self._experts.read_trainable_masks()
        keys = self._experts.list_keys(status.prepared_slots or status.current_slots)
        layers = sorted({layer for layer, _ in keys if has_selection and masks[layer] is None})
        if status.prepared_slots:
            self._prepared_receivers = _find_receivers(rank, status) if has_selection else set()
            text = _format_masks(masks if has_selection else [None] * len(masks))
            if has_selection and not any(masks) and self._experts.is_fully_frozen():
                text += _FROZEN_COLUMN
            self._publish_masks(_MASKS_SUFFIX, text)
            texts = self._peers.collect_marker_values(_MASKS_SUFFIX) if layers else {}
            for layer in self._copy_peer_flags(layers, list(texts.values())):
                self._experts.reset_inherited_flags(layer)
                if not self._experts.is_fully_trainable(layer):
                    raise Error(
                        f"the other processes' experts of MoE layer {layer} differ in "
                        "requires_grad, so a process without experts there cannot get any"
                    )
                # A process that only evaluates has made no selection of experts.
                hosts = _find_current_hosts(status, layer) & texts.keys()
                hosts = {host for host in hosts if not texts[host].endswith(_FROZEN_COLUMN)}
                self._copy_peer_flags([layer], [texts[host] for host in hosts])
                self._experts.record_inherited_flags(layer)
            return
        receivers, self._prepared_receivers = self._prepared_receivers, set()
        if receivers and receivers & self._peers.find_unavailable_ranks():
            self._add_late_receivers(receivers, masks)
        self._publish_masks(_MASKS_SUFFIX, None)
        # A host connects its late marker before it closes the other, so this order finds one.
        for suffix in (_MASKS_SUFFIX, _LATE_MASKS_SUFFIX) if layers else ():
            values = self._peers.read_marker_values(suffix).values()
            self._copy_peer_flags(layers, [each[-1] for each in values if each])

    def _copy_peer_flags(self, layers: list[int], texts: list[str]) -> list[int]:
        """Returns those of `layers` in which the masks of `texts` differ."""
        rows, differing_layers = [each.split(",") for each in texts], []
        for layer in layers:
            masks = {int(row[layer]) for row in rows if row[layer]}
            if len(masks) > 1:
                differing_layers.append(layer)
            elif masks:
                self._experts.set_trainable_mask(layer, masks.pop())
        return differing_layers

    def _add_late_receivers(self, ranks: set[int], masks: list[int | None]) -> None:
        with self._receiver_lock:
            self._decision_masks = masks
            with contextlib.suppress(Error):  # The placement is decided, so its load must follow.
                self._publish_masks(_LATE_MASKS_SUFFIX, _format_masks(masks))
            is_running = bool(self._late_receivers)
            self._late_receivers = self._late_receivers | ranks
            if not is_running:
                thread = threading.Thread(target=self._publish_late_masks, daemon=True)
                thread.start()
                self._late_thread = thread

    def _publish_late_masks(self) -> None:
        start_time = check_time = time.monotonic()
        while not self._is_closed.is_set():
            if (now := time.monotonic()) >= check_time:
                check_time = now + (now - start_time) / 4
                receivers = self._late_receivers
                unavailable_ranks = self._peers.find_unavailable_ranks()
                with self._receiver_lock:
                    if receivers is self._late_receivers and not receivers & unavailable_ranks:
                        self._late_receivers = set()
                        self._publish_masks(_LATE_MASKS_SUFFIX, None)
                        return
            pairs = zip(self._experts.read_trainable_masks(), self._decision_masks, strict=True)
            masks = [old_mask if mask is None else mask for mask, old_mask in pairs]
            with contextlib.suppress(Error):  # The cluster may have been removed.
                self._publish_masks(_LATE_MASKS_SUFFIX, _format_masks(masks))
            self._is_closed.wait(_REFRESH_SECONDS)
        self._publish_masks(_LATE_MASKS_SUFFIX, None)

    def _publish_masks(self, suffix: str, text: str | None) -> None:
        # A worker whose machine is unavailable gets another status when it returns.
        with self._lock, contextlib.suppress(Unavailable):
            if suffix in self._markers:
                if self._markers[suffix][0] == text:
                    return
                self._markers.pop(suffix)[1].close(wait=False)
            if text is not None and not self._is_closed.is_set():
                self._markers[suffix] = text, self._connect_marker(suffix + text)
