# OP53-r: a host that loses its disk while a setting changes needs a restart

**Not changed: it is a refusal that names its remedy.**

## Found by

A review of the fixes of [OP53](OP53-settings-from-outdated-record.md), OP7, OP55 and OP57.

## Symptom

All hosts stop, and start with a new setting. One has lost its disk or is restored, and repeats its old command. It stays out, and logs that it needs `up --settings`.

## Cause

Until a root has recorded the new settings, the host has two candidates, and no evidence for either. Its nodes cannot change a setting while they run.

## Why it stays

The manual asks for a changed setting on each host's `up`, and a host with an intact disk that lacks the flag stays out too. Taking either value without the record lost results ([OP57](OP57-sole-host-restores-first-settings.md)). Restarting the nodes by themselves would need a supervisor, which `up` is not.

## Test

`test_settings_from_an_outdated_record_are_reported` in `tests/operations/test_spares.py` checks the message and the remedy.
