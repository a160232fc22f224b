# OP417: `up` with the configured value of a setting keeps its host out

## Found by

A review of the documented limits, and then a script with real processes.

## Symptom

After `configure --retain-steps 64`, `up --retain-steps 64` on one host kept that host out, also after a later plain `up`.

## Cause

`up` wrote the flag into `cluster.json`, whose digest the links compare.

## Fix

`up` leaves the file as it is if the log has that value, and the latest root answers a probe with the digest of that file.

## Failed attempts

The first version read only the log. If all hosts restart in turn with the flag, the first ones find no quorum and change their files, so the later ones must do the same.

## Cost

An `up` that changes one of the four settings reads the log if etcd runs. Without an answer it changes the file, as before.

## Test

`test_host_joins_with_the_flag_of_a_configured_value` and `test_hosts_restart_in_turn_with_the_flag_of_a_configured_value`.
