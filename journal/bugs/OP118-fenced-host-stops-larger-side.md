# OP118: beside a fenced host, the larger side of a split stops

## Found by

Independent testing of the fix of OP113.

## Symptom

On a ring of six hosts, one neighbor of the root's host had a fenced address, and the other crashed. The root's side continued with 2 of 10 members. The side with 6 did not serve, and about 75 acknowledged results counted as lost until both hosts returned.

## Cause

Only the machine whose write had failed knew of the fence. The others still reached it through the fenced host, so none of them became a candidate.

## Fix

Each link state lists all fences that its machine knows, so all machines compute the same components.

## Failed attempts

A first version listed only the fences from a machine's own writes. Review showed a gap: after that machine restarts, the next root applies the fence, but no machine that starts later learns of it.

## Cost

A link state has one more field. Each new fence makes each machine flood its state once. A fence stays in the states until all nodes stop, and has no effect on a later generation of its host.

## Test

`test_larger_side_serves_when_only_a_fenced_host_links_it_to_the_root` in `tests/network/test_dns_names.py`, and `LinkStateDatabaseTest.PublishesReceivedFenceAfterItsSourceRestarts`.
