# OP220: a rebuilt host of an upgraded cluster takes a new default

## Found by

A test of upgrades from 0.4.0.

## Symptom

A host lost its disk and repeated its first command before a root of the new version had served. It got 2 data threads where the others have 1, and all neighbors rejected its links.

## Cause

A new directory took the values of etcd's record of the settings, and kept its own for keys that the record of 0.4.0 lacks.

## Fix

It takes only the fixed settings from its own flags. A key that the record lacks gets the value that an old `cluster.json` implies.

## Cost

None.

## Test

`test_rebuilt_host_takes_no_new_default_for_a_setting_that_the_record_lacks`. `tools/check_upgrade.py` also rebuilds a host.
