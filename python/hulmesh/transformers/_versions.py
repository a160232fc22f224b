"""Identifies the weights of the experts by their digests, and stores updated ones in files."""

import contextlib
import dataclasses
import functools
import hashlib
import itertools
import json
import os
import uuid
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self

import safetensors.torch
import torch

from hulmesh._model_identity import (
    HASHING_THREAD_COUNT,
    Digests,
    ExpertKey,
    ExpertWeights,
    compute_digest,
    derive_model_id,
    format_key,
    hash_manifest,
    verify_digest,
)
from hulmesh.errors import Error, InvalidArgument
from hulmesh.transformers._expert_function import describe_function, trace_activation
from hulmesh.transformers._weights import WeightSource

_HASHING_BATCH_SIZE = 2 * HASHING_THREAD_COUNT  # Experts.


def _compute_source_digests(source: WeightSource, keys: list[ExpertKey], store: Any) -> Digests:
    """Processes that read the same files divide the work through their `store`. None waits for
    another: it also hashes the batches that others have taken and not finished."""
    prefix = f"hulmesh/digests/{hashlib.sha256(source.identity.encode()).hexdigest()}"
    starts = range(0, len(keys), _HASHING_BATCH_SIZE)
    batches = [keys[start : start + _HASHING_BATCH_SIZE] for start in starts]
    with ThreadPoolExecutor(HASHING_THREAD_COUNT) as pool:

        def get_batch_digests(index: int) -> list[str]:
            name = f"{prefix}/{index}"
            if not store.check([name]):
                digests = pool.map(
                    lambda key: compute_digest(source.read_expert(*key)), batches[index]
                )
                store.set(name, " ".join(digests))
            return store.get(name).decode().split()

        while (index := store.add(prefix, 1) - 1) < len(batches):
            get_batch_digests(index)
        digests = [each for index in range(len(batches)) for each in get_batch_digests(index)]
    return dict(zip(keys, digests, strict=True))


def _format_file_name(digest: str, step: int | str) -> str:
    return f"{digest}-{step}.safetensors"


def _sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@dataclasses.dataclass(frozen=True)
class Version:
    """`digests` is the manifest: it lists the experts that differ from the initial ones.

    `weights_id` names the initial weights, and `base_id` also the function that they belong to.
    `step` is that of the update, and `expert_steps` has the one that wrote each expert. A file's
    name includes it, so a process that deletes old files late cannot hit those of a later update.
    """

    weights_id: str
    base_id: str
    launch_id: str  # Of this process.
    digests: Digests = dataclasses.field(default_factory=dict)
    step: int = 0
    expert_steps: dict[ExpertKey, int] = dataclasses.field(default_factory=dict)
    update_count: int = 0  # Within the launch, whose versions it orders.

    def apply_update(self, digests: Mapping[ExpertKey, str | None], step: int) -> "Version":
        """Returns the version in which experts have `digests`. None stands for the initial one."""
        entries = {key: each for key, each in digests.items() if each is not None}
        steps = {
            key: self.expert_steps[key] if each == self.digests.get(key) else step
            for key, each in entries.items()
        }
        return dataclasses.replace(
            self, digests=entries, step=step, expert_steps=steps, update_count=self.update_count + 1
        )

    @functools.cached_property
    def name(self) -> str:
        return hash_manifest(self.weights_id, self.digests)

    @property
    def model_id(self) -> str:
        return f"{self.base_id}@{self.name}" if self.digests else self.base_id

    def encode_manifest(self) -> bytes:
        entries = [(*key, each, self.expert_steps[key]) for key, each in self.digests.items()]
        return json.dumps([self.step, self.update_count, sorted(entries), self.launch_id]).encode()

    def get_file_name(self, key: ExpertKey | None = None) -> str:
        """Returns that of the manifest without `key`. Each name has a hash of the file's content,
        so no write changes a file, although each cluster numbers its steps anew."""
        if key is None:
            return f"{self.name}-{hashlib.sha256(self.encode_manifest()).hexdigest()[:16]}.json"
        return _format_file_name(self.digests[key], self.expert_steps[key])

    def list_file_names(self) -> set[str]:
        return set(map(self.get_file_name, [None, *self.digests]))


class VersionDirectory:
    """Has a file for each updated expert and for each manifest."""

    def __init__(self, path: Path) -> None:
        self._path = path

    @classmethod
    def create(cls, path: str | os.PathLike[str]) -> Self:
        try:
            Path(path).mkdir(parents=True, exist_ok=True)
            # Another process may have created any of them, and not yet synced its entry.
            directory = Path(path).resolve()
            while not os.path.ismount(directory):
                directory = directory.parent
                with contextlib.suppress(PermissionError):  # Then it is older than this job.
                    _sync_directory(directory)
        except OSError as error:
            raise InvalidArgument(f"version_directory={path} cannot be created: {error}") from None
        return cls(Path(path).absolute())

    def read_version(self, initial: Version, name: str) -> Version:
        """Reads the latest manifest, since several updates may have reached this version."""
        if name == initial.name:
            return initial
        manifests = {each: each.stem.partition("-")[0] for each in self._path.glob("*.json")}
        paths = [each for each in manifests if manifests[each] == name]
        if not paths:
            names = sorted(set(manifests.values()))
            raise InvalidArgument(
                f"version={name!r} is absent; {self._path} has the versions {names}"
            )
        path = max(paths, key=lambda each: each.stat().st_mtime_ns)
        try:
            step, update_count, entries, *launch_ids = json.loads(path.read_bytes())
            digests = {(layer, expert): digest for layer, expert, digest, _ in entries}
            steps = {(layer, expert): each for layer, expert, _, each in entries}
        except (OSError, TypeError, ValueError) as error:
            raise InvalidArgument(f"{path} cannot be read: {error}") from None
        # This launch may have rolled the updates of another back.
        update_count = update_count if launch_ids == [initial.launch_id] else 0
        version = dataclasses.replace(
            initial, digests=digests, step=step, expert_steps=steps, update_count=update_count
        )
        if version.name != name:
            raise InvalidArgument(
                f"version={name!r} is no update of model_id={initial.weights_id!r}"
            )
        return version

    def read_expert(self, version: Version, key: ExpertKey) -> ExpertWeights:
        """Each update that has reached an expert's values has a file, and any of them will do."""
        path = self._path / version.get_file_name(key)
        if not path.exists():
            path = next(self._path.glob(_format_file_name(version.digests[key], "*")), path)
        try:
            weights = safetensors.torch.load(path.read_bytes())
        except (OSError, safetensors.SafetensorError) as error:
            raise Error(f"{format_key(key)} cannot be read from {path}: {error}") from None
        verify_digest(key, weights, version.digests[key])
        return weights

    def write_expert(self, digest: str, step: int, weights: ExpertWeights) -> None:
        self._write_file(_format_file_name(digest, step), safetensors.torch.save(weights))

    def write_manifest(self, version: Version) -> None:
        """Follows all processes' `write_expert`. Also makes the names of those files durable."""
        for key, step in version.expert_steps.items():
            if step == version.step and not (self._path / version.get_file_name(key)).exists():
                raise InvalidArgument(
                    f"version_directory={self._path} lacks the updated {format_key(key)}; pass the "
                    "same shared directory to parallelize in all processes"
                )
        self._write_file(version.get_file_name(), version.encode_manifest())
        _sync_directory(self._path)

    def list_file_names(self) -> set[str]:
        return {each.name for each in self._path.iterdir()}

    def delete_files(self, names: Iterable[str]) -> None:
        for name in names:
            (self._path / name).unlink(missing_ok=True)

    def _write_file(self, name: str, content: bytes) -> None:
        """The hosts of an expert's replicas write the same file."""
        temporary_path = self._path / f"{uuid.uuid4().hex}.tmp"
        try:
            with temporary_path.open("wb") as file:
                file.write(content)
                file.flush()
                os.fsync(file.fileno())
            temporary_path.replace(self._path / name)
        finally:
            temporary_path.unlink(missing_ok=True)


class VersionedWeights:
    """Reads and stores the experts of the current `version`.

    `source` has the initial experts, or is None once a loaded model's are freed. `source_digests`
    is empty if the caller has named the model. Files that existed at the start are never deleted.
    """

    def __init__(
        self,
        source: WeightSource,
        source_digests: Digests,
        version: Version,
        directory: VersionDirectory | None,
    ) -> None:
        self.source: WeightSource | None = source
        self.version = version
        self._source_digests = source_digests
        self.has_directory = directory is not None
        self._directory = directory
        self._initial_file_names = directory.list_file_names() if directory else set()

    def can_read(self, key: ExpertKey) -> bool:
        return (self._directory if key in self.version.digests else self.source) is not None

    def read_expert(self, key: ExpertKey) -> ExpertWeights:
        """Verifies the digest, so a move needs no approval from the expert's previous host."""
        if key in self.version.digests:
            if self._directory is None:
                raise Error(
                    f"{format_key(key)} has been updated, and cannot move unless parallelize gets "
                    "a version_directory"
                )
            return self._directory.read_expert(self.version, key)
        if self.source is None:
            raise Error(f"{format_key(key)} cannot move unless parallelize gets a checkpoint")
        weights = self.source.read_expert(*key)
        if key in self._source_digests:
            verify_digest(key, weights, self._source_digests[key])
        return weights

    def refresh_version(self, update_count: int) -> None:
        """Follows updates that have restored this process's version without it, in other files."""
        version = self.version
        if self._directory is not None:
            initial = Version(version.weights_id, version.base_id, version.launch_id)
            version = self._directory.read_version(initial, version.name)
        self.version = dataclasses.replace(version, update_count=update_count)

    def save_expert(self, key: ExpertKey, weights: ExpertWeights, step: int) -> str | None:
        """Returns the manifest's entry for `weights`, or None if they are the initial ones."""
        if (digest := compute_digest(weights)) == self._source_digests.get(key):
            return None
        if self._directory is not None:
            self._directory.write_expert(digest, step, weights)
        return digest

    def save_manifest(self, version: Version) -> None:
        if self._directory is not None and version.digests:
            self._directory.write_manifest(version)

    def delete_version(self, version: Version) -> None:
        """Keeps the files that the current version shares."""
        if self._directory is not None:
            kept_names = self.version.list_file_names() | self._initial_file_names
            self._directory.delete_files(version.list_file_names() - kept_names)


def open_versioned_weights(
    source: WeightSource,
    modules: list[Any],
    model_id: str | None,
    directory_path: str | os.PathLike[str] | None,
    version_name: str | None,
    store: Any,
    launch_id: str = "",
    device: torch.device | str = "cpu",
) -> VersionedWeights:
    """Takes the arguments of `parallelize`. Without `model_id`, hashes all experts of `source`."""
    if version_name is not None and directory_path is None:
        raise InvalidArgument(f"version={version_name!r} needs a version_directory")
    directory = None if directory_path is None else VersionDirectory.create(directory_path)
    digests: Digests = {}
    weights_id = base_id = model_id or ""
    if not model_id:
        expert_count = modules[0].expert_shapes["down_proj"][0]
        keys = list(itertools.product(range(len(modules)), range(expert_count)))
        digests = _compute_source_digests(source, keys, store)
        model_type = modules[0].config.model_type
        weights_id = derive_model_id(model_type, digests)
        functions = [(describe_function(each), trace_activation(each, device)) for each in modules]
        base_id = derive_model_id(model_type, {}, repr([weights_id, functions]))
    version = Version(weights_id, base_id, launch_id)
    if directory is not None and version_name is not None:
        version = directory.read_version(version, version_name)
    return VersionedWeights(source, digests, version, directory)
