"""The command line of the history checker. Exit code 1 means that a promise was violated."""

import argparse
import dataclasses
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import TypeVar

import hulmesh

from .campaign import STAGES, run_campaign
from .checker import HistoryChecker
from .cluster import RunAborted
from .episodes import EPISODES
from .history import load_history
from .limit_run import LimitSettings, run_under_limits
from .scenario import ClientSettings, Scenario, record_attached, record_scenario

DEFAULT_PROGRAM = Path(__file__).resolve().parents[2] / "build" / "bin" / "hulmesh"
PRINTED_VIOLATIONS_PER_PROMISE = 5
OPTION_HELP = {
    "seed": "determines the inputs and the fault schedule",
    "tokens": "the largest batch of a rank",
    "distinct_tokens": "draw all batches from this many tokens; with 0 each token is new",
    "hosts": "hosts, on loopback addresses; the episodes that lose one need at least 3",
    "deferred_hosts": "the last of --hosts, which join one by one before the other episodes",
    "clients": "client processes of each host, which divide its ranks",
    "separate_groups": "make each client a group by itself",
    "expert_api": "where the experts run",
    "workers": "dedicated workers of each host for streaming; with 0 the clients are the workers",
    "model_id": "the model id of the workers; by default none for one process, and else 'model'",
    "window": "the most calls that a client has in flight",
    "pipelined": "make each call when the previous one has its early outputs",
    "call_timeout": "the timeout of each client call, in seconds",
    "retain_steps": "the cluster's --retain-steps",
    "seconds": "how long to keep the load running",
    "non_durable_jobs": "also run two jobs with durable=False",
    "episodes": "stop after this many fault episodes",
    "kinds": "the fault episodes to draw from",
    "faults": "stop after this many faults",
    "batch_mebibytes": "the most rows that a rank has in flight",
}
OPTION_CHOICES = {"expert_api": ["builtin", "streaming", "two_call"], "kinds": list(EPISODES)}

Settings = TypeVar("Settings", Scenario, ClientSettings, LimitSettings)


def add_settings(parser: argparse.ArgumentParser, defaults: ClientSettings | LimitSettings) -> None:
    for name, default in dataclasses.asdict(defaults).items():
        flag, choices = "--" + name.replace("_", "-"), OPTION_CHOICES.get(name)
        text = OPTION_HELP.get(name, "as in `hulmesh up`")
        if isinstance(default, bool):
            parser.add_argument(flag, action="store_true", help=text)
        elif isinstance(default, list):
            parser.add_argument(flag, nargs="+", default=default, choices=choices, help=text)
        else:
            text += " (%(default)s)"
            parser.add_argument(
                flag, type=type(default), default=default, choices=choices, help=text
            )


def extract_settings(arguments: argparse.Namespace, kind: type[Settings]) -> Settings:
    return kind(**{item.name: getattr(arguments, item.name) for item in dataclasses.fields(kind)})


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="scripts/check-history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a cluster, record it under faults, and check")
    add_settings(run, Scenario())
    attach = commands.add_parser("attach", help="record a running cluster's local ranks, and check")
    attach.add_argument("--state-dir", type=Path, required=True)
    add_settings(attach, ClientSettings(retain_steps=8, call_timeout=30))
    campaign = commands.add_parser("campaign", help="run all modes and sizes")
    campaign.add_argument("--seed", type=int, default=1)
    campaign.add_argument("--stages", nargs="+", choices=list(STAGES), default=list(STAGES))
    limits = commands.add_parser("limits", help="run random jobs on nodes at their limits")
    add_settings(limits, LimitSettings())
    for command in (run, attach, campaign, limits):
        command.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
        command.add_argument("--record-dir", type=Path, help="a new directory (a temporary one)")
    commands.add_parser("check", help="check a record").add_argument("record_dir", type=Path)
    return parser


def check_record(record_directory: Path) -> bool:
    """Prints the violations and the counts of a record, and returns whether it passed."""
    checker = HistoryChecker(load_history(record_directory))
    violations = checker.find_violations()
    promise_counts: Counter[str] = Counter()
    for violation in violations:
        promise_counts[violation.promise] += 1
        if promise_counts[violation.promise] <= PRINTED_VIOLATIONS_PER_PROMISE:
            episodes = checker.timeline.find_episodes(violation.time, violation.time)
            context = "; ".join(sorted({episode.kind for episode in episodes})) or "no fault"
            print(
                f"{violation.promise} at {violation.time:.3f} ({context}): {violation.description}"
            )
    print(", ".join(f"{name}: {count}" for name, count in sorted(checker.counts.items())))
    verdict = f"FAILED {dict(promise_counts)}" if violations else "PASSED"
    print(f"{verdict}; the record is in {record_directory}")
    return not violations


def check_limits(settings: LimitSettings, program: Path, record_directory: Path) -> bool:
    findings = run_under_limits(settings, program, record_directory)
    for violation in findings.violations:
        print(violation)
    print(", ".join(f"{name}: {count}" for name, count in sorted(findings.counts.items())))
    print(f"{'FAILED' if findings.violations else 'PASSED'}; the logs are in {record_directory}")
    return not findings.violations


def run_command(arguments: argparse.Namespace) -> bool:
    if arguments.command == "check":
        return check_record(arguments.record_dir)
    if directory := arguments.record_dir:
        directory.mkdir(parents=True)
    else:
        directory = Path(tempfile.mkdtemp(prefix="hulmesh-history-"))
    if arguments.command == "campaign":
        return run_campaign(arguments.stages, arguments.seed, arguments.program, directory)
    if arguments.command == "limits":
        return check_limits(
            extract_settings(arguments, LimitSettings), arguments.program, directory
        )
    if arguments.command == "run":
        record_scenario(extract_settings(arguments, Scenario), arguments.program, directory)
    else:
        settings = extract_settings(arguments, ClientSettings)
        record_attached(settings, arguments.program, arguments.state_dir, directory)
    return check_record(directory)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster, as Ctrl-C does.
    try:
        sys.exit(0 if run_command(create_parser().parse_args()) else 1)
    except (OSError, ValueError, RunAborted, hulmesh.Error) as error:
        print(f"check-history: {error}", file=sys.stderr)
        sys.exit(2)
