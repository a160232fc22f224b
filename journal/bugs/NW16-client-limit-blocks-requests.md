# NW16: with 256 clients a machine, `fetch` and `status` fail

## Found by

Independent testing of the inputs and limits.

## Symptom

Steps committed, but `fetch` raised `Unavailable`, and `status` said that no root answered.

## Cause

Each such request opens a connection of its own, which counted against the 256 clients.

## Fix

The limit of 256 applies to clients with ranks, and a node accepts 64 further connections. A request that every machine refuses is repeated until its timeout. `status` quotes the machine's reason.

## Cost

A node needs a limit of 1,024 open files instead of 896.

## Test

`test_fetch_and_status_work_beside_the_maximum_of_clients` and `test_request_waits_for_a_free_connection`.
