# NW51: a congested uplink has its links held down, and steps time out

## Found by

Independent testing of the core. The fixes of NW4 and NW5 had caused it; no release has it.

## Symptom

Eighteen links of one host shared an uplink of 5 Mbit/s. They kept leaving the epoch and returning, and steps that need 11 s failed with `TIMEOUT`.

## Cause

Each connection's share, 30 KB/s, counted as a stall. Each hold-down cost two epochs, which restart the transfers in flight. A held-down link also sent 16 KiB with
every heartbeat, more than its share, so the other links stalled too.

## Fix

A stall also needs 3 s in which under 4.5 KB/s got through, as between repeated retransmission timeouts. A held-down link is probed every 2 s.

Step times in seconds, of one or two runs with five steps on a loaded host:

| `--link-rate` | `615ae9a` | Before | After |
|---|---|---|---|
| `unlimited` | 10-11 | 13 to a timeout | 10-19 |
| `50Mbit` | 12-26 | 30-57 | 17-33 |

With a finite rate, some links were still held down: a run had 24 to 32 epochs. Those links use BBR, which does not yield to loss, so some connections starved the others.
A congested connection now [uses Reno](../packet-loss.md#bbr-behind-a-congested-uplink) and is not held down while over a third of its host's other links are slow. A change of rate [needs no epoch](../membership-deltas.md).

## Failed attempts

The round-trip time does not tell congestion from loss: it was about 100 ms in both. The new stall rule alone left steps of 42 s at `50Mbit`.

## Cost

A cable with moderate loss is held down later. At 30% loss the slowest step took 12.5 s instead of 7.8 s; at 45% it takes 8 s as before. A link that steadily delivers
more than 4.5 KB/s is never held down as stalled.

## Test

`AcceptsSteadyShareOfCongestedUplink` and `DistinguishesOneBackoffFromRepeatedOnes` in `ProgressCheckerTest`. The probes of held-down links were [deleted](../link-detectors.md).

`test_congested_uplink_causes_no_epoch` in `tests/network/test_real_links.py`, whose one step used to cause 9 to 11 epochs.
