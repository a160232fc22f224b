# OP20: root's `dashboard` and `fault` damage another user's cluster

## Found by

Independent testing of inputs and limits.

## Symptom

The owner could not read the token, so `rotate` stopped halfway. A restarted node ran as root and never joined.

## Cause

Only the commands that lock the directory checked its owner.

## Fix

`ServeDashboard` and `PrepareFaults` share that check. `status` and `down` still work for root.

## Cost

Root must run these two commands as the owner.

## Test

`test_root_creates_nothing_in_the_cluster_of_another_user` in `tests/operations/test_state_directory.py`.
