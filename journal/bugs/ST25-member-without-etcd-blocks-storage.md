# ST25: a member without a path to etcd blocks fetches and all repairs

## Found by

Independent testing of the core.

## Symptom

A machine returned on a host that could not reach etcd. Fetches of its rank timed out through every machine, and no copy in the cluster was replaced.

## Cause

It had a sealed copy whose outcome was only in etcd. Until it had read that, it answered no storage request and sent no inventory, for which all
repairs wait.

## Fix

A lookup of the result store that has waited 0.5 s also goes to the root, over the links. Answering without the outcome would have called a result
lost that the member has.

## Cost

Two storage messages.

## Test

`BackupTest.MemberWithoutAPathToEtcdIdentifiesItsCopyThroughTheRoot`.
