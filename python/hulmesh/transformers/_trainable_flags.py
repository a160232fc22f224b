"""Gives a process's first expert in a layer the `requires_grad` of the other processes' experts."""

import contextlib
import threading
from collections.abc import Callable

from hulmesh._native import ReplicaStatus
from hulmesh.client import Client
from hulmesh.errors import Error, Unavailable
from hulmesh.transformers._local_experts import LocalExperts
from hulmesh.transformers._processes import PeerProcesses

# In a model id, before one comma-separated mask for each layer. An unknown mask is empty.
_MASKS_SUFFIX = " with requires_grad "


class TrainableFlagExchange:
    """While a placement is prepared, each process shows its flags in the cluster's status.

    `connect_marker(suffix)` connects an idle client whose model id has that suffix.
    """

    def __init__(
        self, experts: LocalExperts, peers: PeerProcesses, connect_marker: Callable[[str], Client]
    ) -> None:
        self._experts = experts
        self._peers = peers
        self._connect_marker = connect_marker
        self._lock = threading.Lock()
        self._marker_cleanup = contextlib.ExitStack()
        self._published_suffix: str | None = None
        self._is_closed = False

    def close(self) -> None:
        with self._lock, self._marker_cleanup:
            self._is_closed = True

    def exchange_flags(self, status: ReplicaStatus, has_selection: bool) -> None:
        """Must precede the load for `status`. The caller cannot have set any flag unless
        `has_selection`."""
        if not status.prepared_slots:
            self._publish_suffix(None)
            return
        masks = self._experts.read_trainable_masks()
        texts = [str(mask) if has_selection and mask is not None else "" for mask in masks]
        self._publish_suffix(_MASKS_SUFFIX + ",".join(texts))
        keys = self._experts.list_keys(status.prepared_slots)
        if has_selection and (layers := {layer for layer, _ in keys if masks[layer] is None}):
            self._copy_peer_flags(sorted(layers))

    def _copy_peer_flags(self, layers: list[int]) -> None:
        rows = [each.split(",") for each in self._peers.collect_marker_values(_MASKS_SUFFIX)]
        for layer in layers:
            masks = {int(row[layer]) for row in rows if row[layer]}
            if len(masks) > 1 and not self._experts.is_fully_trainable(layer):
                raise Error(
                    f"the other processes' experts of MoE layer {layer} differ in requires_grad, "
                    "so a process without experts there cannot get any"
                )
            if len(masks) == 1:
                self._experts.set_trainable_mask(layer, masks.pop())

    def _publish_suffix(self, suffix: str | None) -> None:
        # A worker whose machine is unavailable gets another status when it returns.
        with self._lock, contextlib.suppress(Unavailable):
            if self._is_closed or suffix == self._published_suffix:
                return
            self._published_suffix = None
            self._marker_cleanup.close()
            if suffix is not None:
                self._marker_cleanup.callback(self._connect_marker(suffix).close, wait=False)
                self._published_suffix = suffix
