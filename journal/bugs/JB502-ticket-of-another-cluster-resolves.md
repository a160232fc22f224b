# JB502: a ticket of another cluster resolves to another client's call

## Found by

A test of the client with real processes.

## Symptom

After a cluster was created again, an old ticket resolved as committed, and `fetch` returned another caller's rows.

## Cause

Job ids begin at 1 in every cluster, and a ticket did not name its cluster.

## Fix

A ticket has the cluster's id, which the client compares with that of the node before it sends the query.

## Cost

A ticket has a fourth field. One that an earlier version has issued is rejected.

## Test

`test_ticket_of_another_cluster_resolves_to_no_outcome` in `tests/client/test_python_tickets.py`.
