# PL60: a new replica misses an overwrite of selected experts

## Found by

Independent testing of the fix of PL55.

## Symptom

All processes called `get_expert_parameters()`, and overwrote one expert 0.6 s later. A replica that was added meanwhile served the checkpoint's weights, with no error.

## Cause

A process delayed its approval only if its own set of experts changed. The owner thus approved at once, and the receiver had nothing to write.

## Fix in version 0.4.0

A placement that adds a host to one of a process's experts also counts as a move in that process.

A write that still misses a moved expert becomes an error, which is not a whole fix. In its passes and expert calls, a process checks the experts that a move has given to another host, and the dropped parameters that the caller still had.
It lists the written ones in the model ids of idle clients, and declares itself modified. A host that has loaded one of them for a move, and has it unchanged, waits 5 s for its own write.
It then declares the model inconsistent, until the write is repeated or reverted, or the replica removed.

## What that left

- If the expert leaves its owner between the receiver's access and the owner's, no process writes it. [No fix is possible](../moving-experts.md#what-no-fix-can-reach) without a new call.
- A pass that ends before the owner's report reaches the receiver gets the checkpoint's weights. An owner with no pass and no expert call never reports.
- A write to a dropped expert is not found if it goes through an old `state_dict()`, or spares the first and last rows.

## Its cost

A new replica can wait 1 s for its owner. After a move, the checks take up to 2% of a process's time, and its reads of the status as much while a peer is modified.
If processes overwrite a replica more than 5 s apart while passes run, those raise, where they had mixed both weights. A process that wrote a dropped expert counts as modified until it restarts.

## Fix

The [design](../moving-experts.md) replaces the above. An update is the call that announces a write. No process loads or drops an expert within it, and it commits only if all holders of an expert have the same digest. A write through a handle of a departed expert raises.

## Test

`test_move_within_an_update_is_abandoned_and_an_old_handle_of_a_moved_expert_raises` and `test_passes_have_the_exact_version_during_updates_and_random_moves` in `tests/pytorch/test_python_torch_moving_experts.py`.
