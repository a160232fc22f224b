# Slow links and crowded ports at a hot machine

This entry describes the router of commit fbe2bc7. `routing-duals.md` says why it was replaced.

This file supersedes "Slow links at a hot machine" in `routing-rounds.md`. Planner figures are from
`experiments/routing_study.cc`, as the mean and the worst load ratio of seeds 1-8 unless stated. Real
figures are from `scripts/measure` on 512 processes, one run of each case.

## The problem

The fault table had load ratios above 1.2 after a hot machine's link dropped to 50%, after it slowed in one
direction, and after most link faults on `two_replicas`. Without faults, the planner missed 1.2 in the worst
steps of `prefill` and `two_replicas`.

## The transport undid the plan for a link at 50%

The planner gave `reference` 1.034 in the step after the fault, and real processes gave 1.20-1.26. So the
routes were right. The link gets half a share of tokens, and therefore has a queue as long, in time, as those
of the other five. The transport detoured any queue above 5 ms on a degraded link, onto those five.

Detours cannot simply be dropped there: the step that is open when the link slows down was planned for
the full rate. A link at 40% or more is now detoured only in such steps.

## A port that is slow only inbound

`routing-rounds.md` concluded that a detour cannot help, because the slow link would send dispatch records for
the whole step. That holds only if the link sends any. Now the port keeps half a share, as in the outbound
case, and *all* of its dispatch is detoured, evenly over the detours (`Detour::takes_all_dispatch`). The port
then serves only for results. The planner test on 4x4x4, which had allowed 1.25 for this direction, now
requires 1.2.

Load ratio on real processes in the two steps after a fault in combine. "Before" is commit 7d0d406, whose
second step was recorded only as the largest of three cases. "After" is 230a7c6, which has the changes of the
next section too.

| Hot link | `reference`, before | After | `two_replicas`, before | After |
|---|---|---|---|---|
| 50% | 1.21, up to 1.26 | 1.04, 1.03 | 1.26, up to 1.22 | 1.12, 1.12 |
| 10%, outbound only | 1.14, up to 1.15 | 1.14, 1.14 | 1.32, up to 1.27 | 1.22, 1.18 |
| 10%, inbound only | no case | 1.15, 1.14 | no case | 1.23, 1.21 |

## Changes to the prices, each by itself

Each row removes one change from commit 8937828. `two_replicas` ran 3 steps and `prefill` 4.

| Without | Why it was made | `two_replicas` | `prefill` |
|---|---|---|---|
| Nothing | | 1.131, 1.193 | 1.093, 1.271 |
| Backups of a hot source avoid a hot neighbor | The neighbor forwards its whole share over one link, which its own results fill | 1.142, 1.216 | Equal |
| Shared counts | The root counted a token once for each expert of a host, but it enters the host once | Equal | 1.107, 1.254 |
| A phase gain that grows with the round count | Gains decay by round, and `prefill` has 24 rounds | Does not apply | 1.105, 1.252 |
| `phase_slope` 30 (was 10) | | 1.132, 1.195 | 1.099, 1.290 |
| `hot_mean_fraction` 0.75 (was 0.9) | | 1.131, 1.210 | 1.093, 1.202 |
| All changes (the commit before) | | 1.144, 1.212 | 1.112, 1.281 |

The worst step of `prefill` does not follow the mean: two changes lower the mean and raise the worst step, and
`hot_mean_fraction`, which helps `two_replicas`, raises it by 0.07. On seeds 301-310 with 6 steps, `prefill` went from 1.111, 1.298 to 1.086,
1.217, and `two_replicas` (4 steps) from 1.140, 1.201 to 1.133, 1.190.

Two changes concern a hot replica with a link at 10%. The first step with that link, on `two_replicas`:

| Without | Both directions | Outbound only |
|---|---|---|
| Nothing | 1.099, 1.158 | 1.171, 1.248 |
| Weighting a hot machine's mean error by capacity, so that a drained port does not hide the overload of the others | 1.108, 1.160 | 1.173, 1.255 |
| A feed-forward price on the replica that an even split would overload (`replica_price_gain`) | 1.105, 1.156 | 1.168, 1.255 |
| All changes (the commit before) | 1.118, 1.194 | 1.187, 1.267 |

Each gains less than 0.01.

## What did not help

**One slow direction on `two_replicas`.** Volume limits these steps, so the slow port is drained. The two
replicas then have 11.1 links where the switch has 12 in the healthy direction, which is 1.08 times a load
ratio that is already 1.09-1.19. The guess was that half a share, as in steps that ports limit, would recover
half of that. Seeds 1-6, the first step with the slow link:

| Variant | Inbound | Outbound | Overlapped ratio, outbound |
|---|---|---|---|
| Drained (kept) | 1.175, 1.261 | 1.169, 1.248 | 1.033 |
| Half a share | 1.191, 1.310 | 1.158, 1.237 | 1.054 |
| Half a share, also in the estimate of the replicas' loads | 1.199, 1.330 | 1.156, 1.235 | 1.058 |

Inbound, the detours only move the excess to dispatch, whose ratio rose from 1.10 to 1.19. Outbound, the load
ratio gains 0.013 and the step gets 2% longer. Six changes of constants on the first and last variant
(`replica_price_gain` 0.5 and 3, `phase_gain` 2, `replica_gain` 0.12, `volume.round_port_gain` 1,
`port_dispatch_weight` 0.1) left the worst seed at 1.25 or more inbound, and 1.208 or more outbound.

**`hot_ring`.** `cut_price_gain` 1.2 with `port.hot_gain` 0.3 reached 1.262, 1.275, but raised the overlapped
ratio from 1.21 to 1.27. `port.round_port_gain` 0.15 and 1, `peak_level` 4, `port.step_port_gain` 0.7,
`port_dispatch_weight` 0.1 and `phase_slope` 3 gave means of 1.27-1.32. The conflict with step time that
`routing-rounds.md` describes remains.

## A silent fault between two steps

A machine or link that goes silent during a commit usually does not hold that commit up. The next step's first
report then cannot reach the root, so every source stops after its early 6% of tokens until the fault is
detected, 0.8 s later. That step takes its normal time plus most of the detection time. When the fault lands in
dispatch, the sources have their prices and work on meanwhile, and the step costs 1.13-1.18 times normal.

Sources could plan on their own counts when the guidance is late. It was not built. A late rank looks the
same as a silent one, so ordinary skew between clients would trigger it; without the root's feedback,
`two_replicas` has a load ratio of 1.86; and the result could be no better than a fault in dispatch, which is
still above 1.1.
