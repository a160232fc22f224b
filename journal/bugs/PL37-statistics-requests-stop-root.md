# PL37: open requests for statistics can stop the root

## Found by

review of the rebalancer

## Symptom

By reading: with 64 open requests of clients, the rebalancer's own request threw out of the node's event loop.

## Cause

One limit counted both kinds of request.

## Fix

The client gateway has the limit, and counts only the requests of clients.

## Cost

None.

## Test

`OpenRequestsOfClientsDoNotFailThatOfTheRebalancer`.
