# Creating a cluster of several hosts

## Problem

Two etcd members without data paired into a new cluster when the third did not answer. That is a first start, but also two lost disks beside a host that is down. In the second case, step numbers
restarted at 0, and the old outcomes were missing ([OP1](bugs/OP1-empty-member-votes-under-old-id.md)). The expected-failure test showed it on three hosts.

## Options

| Option | Two lost disks, third member down | All members' disks lost | First start |
|---|---|---|---|
| Any two new members pair (0.4.0) | Second cluster | Second cluster | Needs two etcd hosts |
| They pair only under `--create` | Safe, unless the flag stays in a script | The same | Needs the flag |
| `--create` is refused on an existing directory | Safe, unless the script's first repetition follows the loss | The same | Cannot be repeated after an interruption |
| All three members must be new | Safe | Second cluster | Needs three etcd hosts |
| `--create`, and all three must be new (chosen) | Safe | Safe without the flag | Needs both |

The table is from reasoning about the protocol; no option has a figure, since none affects a running cluster.

The first guess was that no rule can tell the two cases apart, so that only a flag helps. That holds only if two members must suffice. The survivor is the evidence, and a creation that needs its answer cannot
miss it. Little is lost, since a first `up` already waited for all machines. The flag covers the rest, mainly a host file that marks one host, which then has all three members.

## Design

- `up --create` writes `etcd/N/may_create` for each member that has never run. Only such a member listens for pairing, and it asks for a token only once both others listen.
- The permission is a file, so the systemd units, job scripts and containers need no flag, and an interrupted start resumes with `--state-dir` alone. The file has no effect once the member has run.
- Without the flag, a new directory needs an open client port of a member within 5 s. The check precedes all writes, and also applies under `--no-wait` and `--prepare-only`, which would otherwise succeed and leave members that wait forever.

## Costs and limits

- A host with a new disk cannot be prepared while all members are down, except with `--create`.
- If all three members have lost their data, `--create` creates a cluster although other hosts have directories of the old one. Those refuse to join, and keep their results. Asking every host would make a creation on 1,000 hosts depend on each of them,
  and without a member's data there is nothing to recover.

## The default link rate

The default of 50 Mbit/s emulates a wire that one host lacks. On several hosts it throttled real links, unless the operator noticed it. A new cluster of several hosts therefore has unlimited links.
The cost is that no link counts as degraded or busy until a rate is given, which [can be done while serving](live-settings.md). An existing cluster keeps its rate. No alternative was built or measured.
