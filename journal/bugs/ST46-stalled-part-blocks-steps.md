# ST46: steps wait for, or fail beside, a part whose disks stall

## Found by

Independent testing of the fix of ST41.

## Symptom

On 4x4x6 with three interleaved racks and two stalled hosts, a step took 18-22 s instead of 0.02 s; ST41's fix caused that. On `mesh:2x2x3` with one stalled host, each step timed out; version 0.3.0 took 0.2 s.

After the first fix, a step still timed out if the disks of all its initial holders stalled, or two of one host, or four in sequence, although enough others were healthy.

## Cause

A disk counted as slow only in comparison with a confirmed one. Each replacement received a whole copy before anything was known of its disk, so replacements
had to be capped, by count and by host, to protect a saturated device.

## Fix

The source probes candidates with one row, and sends the copy only to one that has answered fast. The caps are gone. [slow-disks.md](../slow-disks.md#replacing-every-stalled-holder)
has the rule and its measurements. Each seal also has its own backoff of reports: a shared one, which grew with the oldest seal, let a disk that had stalled
minutes ago delay a new step by a quarter of that time.

Holders that were all slow, but not stalled, were still awaited until [ST1051](ST1051-two-slow-holders-are-never-replaced.md).

## Failed attempts

The first fix preferred another host for the replacement, and allowed three of them on distinct hosts. Each cap left a pattern of stalls that timed out.
Replacing every holder after 2 s, without probes, made steps on a saturated shared disk 2.3 to 3.3 times as long.

## Test

`OverdueHolderTest.BackupIsConfirmedIfAndOnlyIfEnoughDisksAreHealthy` stalls each subset of the disks of four layouts, with one to three copies.
`test_steps_are_stored_on_the_last_two_healthy_disks` stalls six of eight real nodes.
