"""Records the placements that the rebalancer installs."""

import contextlib
import itertools
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import hulmesh

from .cluster import Cluster
from .history import PlacementSample

PLACEMENT_POLL_SECONDS = 0.01
VERSION_POLL_SECONDS = 0.5


def sample_placements(cluster: Cluster, stop_event: threading.Event) -> list[PlacementSample]:
    """Returns a sample for each change that was seen. Their versions are not set."""
    samples: list[PlacementSample] = []
    with cluster.connect([]) as client:
        while not stop_event.wait(PLACEMENT_POLL_SECONDS):
            with contextlib.suppress(hulmesh.Unavailable):
                request_time = time.monotonic()
                placement = client.get_placement()
                if not samples or placement != samples[-1].placement:
                    samples.append(PlacementSample(placement, time.monotonic(), request_time))
                samples[-1].end = request_time
    return samples


def sample_versions(
    cluster: Cluster, stop_event: threading.Event
) -> list[tuple[float, int, float]]:
    """Returns the version of each status between the times of its request and its reply."""
    readings = []
    while not stop_event.wait(VERSION_POLL_SECONDS):
        request_time = time.monotonic()
        if (version := cluster.get_status().get("placement_version")) is not None:
            readings.append((request_time, version, time.monotonic()))
    return readings


def assign_versions(
    samples: list[PlacementSample], readings: list[tuple[float, int, float]]
) -> None:
    """Numbers the samples that cover a reading, and those between them unless one was missed."""
    versions = {0: 0} | {
        index: version
        for index, sample in enumerate(samples)
        for start, version, end in readings
        if sample.start <= start and end <= sample.end
    }
    for index, version in versions.items():
        samples[index].version = version
    for first, last in itertools.pairwise(versions):
        if versions[last] - versions[first] == last - first:
            for index in range(first, last):
                samples[index].version = versions[first] + index - first


@contextlib.contextmanager
def record_placements(cluster: Cluster) -> Iterator[None]:
    """Must begin before the first step of a new cluster."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(2) as executor:
        samples = executor.submit(sample_placements, cluster, stop_event)
        readings = executor.submit(sample_versions, cluster, stop_event)
        try:
            yield
        finally:
            stop_event.set()
    assign_versions(samples.result(), readings.result())
    for sample in samples.result():
        if sample.version >= 0:
            cluster.writer.append_event(sample)
