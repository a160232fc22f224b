# OP4: a replaced host acknowledges steps

## Found by

Independent testing of the operator's tools.

## Symptom

A host with half of the machines was cut off and replaced. When its network returned, it elected a root and acknowledged steps, whose copies left with it.

## Cause

It stopped only at its next poll of the records, which raced with its takeover of the log.

## Fix

The transaction that publishes an address also puts `deployment/replaced/HOST/OLD_IP`, and deletes that key of the new address. Each conditional transaction of a node requires its own host's key to be absent.
Since OP122, [the current host records](../host-fence.md) serve in place of those keys.

## Cost

One more comparison in each commit of a cluster of several hosts.

## Test

`ClusterTest.ReplacedHostCannotWriteUntilItsAddressIsPublishedAgain`.
