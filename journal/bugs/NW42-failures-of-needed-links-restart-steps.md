# NW42: repeated failures of all links of one host restart the steps of other hosts (open)

## Found by

Independent testing of the core.

## Symptom

The connections of one host were reset every 5 s, and connected again before it was evicted. A step with an expert call of 12 s on another host failed
with `TIMEOUT`.

## Cause

All links of the host are held down (NW3), but the members need them, so each further failure starts an epoch, which voids the expert calls. The machines
never leave, so they do not count as being in a crash loop.

## Fix

None yet. Steps that are shorter than the interval of the failures commit. Stopping the host ends the restarts.

## Failed attempts

Evicting a part that only held-down links connect was rejected unbuilt. It would lose the ranks and the unreplicated experts of that host, also for jobs whose
short steps are now merely delayed. An eviction is right only once a call has been restarted several times, and the root does not know of the calls that
are in flight on other machines. The probe of NW40 does not apply, since these connections carry large packets.

## Test

`test_long_expert_call_finishes_while_all_links_of_another_machine_keep_failing`, which is expected to fail.
