"""What the injected faults permit and require during an interval."""

import itertools

from .history import Episode, History, Outage, PlacementChange, PlacementSample, Status

# A peer's silence just before a fault is removed can still cause an eviction this much later.
EVICTION_DELAY_SECONDS = 1.5
# How much later than another a machine may learn of a new placement.
PLACEMENT_DELAY_SECONDS = 1.5
# How long before or after a status sample an external fault may take effect.
EXTERNAL_FAULT_MARGIN_SECONDS = 5.0


def infer_episodes(statuses: list[Status], machine_count: int) -> list[Episode]:
    """Returns an episode for each status sample that shows a fault or a new epoch.

    While the root does not answer, any machine may be dead.
    """
    episodes = []
    for previous, current in itertools.pairwise([*statuses[:1], *statuses]):
        document = current.document
        is_serving = document["state"] == "serving"
        dead_machines = document["dead_machines"] if is_serving else list(range(machine_count))
        if is_serving and not dead_machines and document["epoch"] == previous.document.get("epoch"):
            continue
        episodes.append(
            Episode(
                kind="external",
                start=previous.time - EXTERNAL_FAULT_MARGIN_SECONDS,
                end=current.time + EXTERNAL_FAULT_MARGIN_SECONDS,
                affected_machines=dead_machines,
                affected_hosts=document.get("absent_workers", []),
                permits_failed_steps=not is_serving,
                permits_unknown_outcomes=not is_serving,
            )
        )
    return episodes


class Timeline:
    def __init__(self, history: History) -> None:
        self._outages = history.get_events(Outage)
        self._episodes = history.get_events(Episode)
        self._placement_changes = history.get_events(PlacementChange)
        self._placement_samples = history.get_events(PlacementSample)
        if history.header.has_external_faults:
            self._episodes += infer_episodes(
                history.get_events(Status), history.header.machine_count
            )

    def find_episodes(self, start: float, end: float) -> list[Episode]:
        return [item for item in self._episodes if item.start <= end and start <= item.end]

    def find_affected_machines(self, start: float, end: float) -> set[int]:
        """Returns the machines that may be unavailable at some time of the interval."""
        episodes = self.find_episodes(start - EVICTION_DELAY_SECONDS, end)
        return {machine for episode in episodes for machine in episode.affected_machines}

    def find_affected_ranks(self, start: float, end: float) -> set[int]:
        """Returns the ranks that may be lost at some time of the interval."""
        episodes = self.find_episodes(start - EVICTION_DELAY_SECONDS, end)
        return {rank for item in episodes for rank in item.affected_machines + item.affected_ranks}

    def find_affected_hosts(self, start: float, end: float) -> set[int]:
        """Returns the machines whose experts may be unavailable at some time of the interval."""
        episodes = self.find_episodes(start - EVICTION_DELAY_SECONDS, end)
        return {host for item in episodes for host in item.affected_machines + item.affected_hosts}

    def find_other_placements(self, start: float, end: float) -> list[list[list[int]]]:
        changes = self._placement_changes
        return [item.placement for item in changes if item.start <= end and start <= item.end]

    def find_sampled_placements(self, start: float, end: float) -> list[list[list[int]]]:
        """Returns the placements that may be in use in the interval; none if one is unknown."""
        samples = self._placement_samples
        earlier = [item for item in samples if item.start <= start]
        later = [item for item in samples if item.end >= end]
        if not earlier or not later:
            return []
        # A change begins only after all members have applied the one before it.
        first = earlier[-1].version - (earlier[-1].start > start - PLACEMENT_DELAY_SECONDS)
        last = later[0].version + (later[0].end < end + PLACEMENT_DELAY_SECONDS)
        versions = set(range(max(first, 0), last + 1))
        if not versions <= {item.version for item in samples}:
            return []
        return [item.placement for item in samples if item.version in versions]

    def find_covering_outages(self, start: float, end: float) -> list[Outage]:
        return [item for item in self._outages if item.start <= start and end <= item.end]

    def find_dead_machines(self, start: float, end: float) -> set[int]:
        """Returns the machines that are certainly unavailable during the whole interval."""
        outages = self.find_covering_outages(start, end)
        outages = [
            item for item in outages if len(item.sides) == 1 and not item.blocks_only_commits
        ]
        return {machine for item in outages for machine in item.sides[0]}
