"""What the injected faults permit and require during an interval."""

import itertools

from .history import Episode, History, InstalledPlacement, Outage, PlacementChange, Status

# A peer's silence just before a fault is removed can still cause an eviction this much later.
EVICTION_DELAY_SECONDS = 1.5
# How much later than another a healthy machine may learn of a new placement.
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
        self._installed_placements = history.get_events(InstalledPlacement)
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

    def find_disconnected_ranks(self, start: float, end: float) -> set[int]:
        """Returns the ranks that any client may lose with their machine in the interval."""
        episodes = self.find_episodes(start - EVICTION_DELAY_SECONDS, end)
        drained_machines = {machine for item in episodes for machine in item.drained_machines}
        return drained_machines | self.find_affected_machines(start, end)

    def find_affected_ranks(self, start: float, end: float) -> set[int]:
        """Also returns those that may be lost with a durable client."""
        episodes = self.find_episodes(start - EVICTION_DELAY_SECONDS, end)
        client_ranks = {rank for item in episodes for rank in item.affected_ranks}
        return client_ranks | self.find_disconnected_ranks(start, end)

    def find_affected_hosts(self, start: float, end: float) -> set[int]:
        """Returns the machines whose experts may be unavailable at some time of the interval."""
        episodes = self.find_episodes(start - EVICTION_DELAY_SECONDS, end)
        return {host for item in episodes for host in item.affected_machines + item.affected_hosts}

    def find_other_placements(self, start: float, end: float) -> list[list[list[int]]]:
        changes = self._placement_changes
        return [item.placement for item in changes if item.start <= end and start <= item.end]

    def find_installed_placements(
        self, ranks: set[int], start: float, end: float
    ) -> list[list[list[int]]]:
        """Returns the placements that the machines of `ranks` may use in the interval."""
        start_versions = dict.fromkeys(ranks, 0)
        # Of any machine, since a killed one may not have written its last lines.
        end_version = 0
        stale_ranks = self.find_affected_ranks(start - PLACEMENT_DELAY_SECONDS, end)
        for item in self._installed_placements:
            for machine, start_time in enumerate(item.start_times):
                if start_time is None or start_time > end:
                    continue
                end_version = max(end_version, item.version)
                if start_time <= start - PLACEMENT_DELAY_SECONDS:
                    for rank in ranks - stale_ranks:
                        start_versions[rank] = max(start_versions[rank], item.version)
                if start_time <= start and machine in ranks:
                    start_versions[machine] = max(start_versions[machine], item.version)
        versions = range(min(start_versions.values()), end_version + 1)
        return [item.placement for item in self._installed_placements if item.version in versions]

    def find_covering_outages(self, start: float, end: float) -> list[Outage]:
        return [item for item in self._outages if item.start <= start and end <= item.end]

    def find_dead_machines(self, start: float, end: float) -> set[int]:
        """Returns the machines that are certainly unavailable during the whole interval."""
        outages = self.find_covering_outages(start, end)
        outages = [
            item for item in outages if len(item.sides) == 1 and not item.blocks_only_commits
        ]
        return {machine for item in outages for machine in item.sides[0]}
