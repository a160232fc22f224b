# OP53: a new directory trusts an outdated record of the settings

## Found by

Independent testing of the operator's tools, by reading; reproduced on real processes.

## Symptom

The other hosts had restarted with new settings, but had no root yet. A new directory took the old ones from etcd and stayed out, and its log did not
name them. No result was lost: once the others have an epoch without that host, it cannot have the root.

## Cause

Only a root updates the record, and one equal answer counted as final. By reading, a candidate with such settings could also replace the newer record.

## Fix

Each new directory with machines keeps OP43's mark until one of its nodes has served. Until then it repeats the comparison, and never writes the
record.

## Cost

Such a host still needs a restart with `--settings`.

## Test

`test_settings_from_an_outdated_record_are_reported` in `tests/operations/test_spares.py`.
