# ST45: a large fetch times out at a long round trip

## Found by

Independent testing of the core.

## Symptom

Four hosts had a round trip of 280 ms, and no fault. A result of 8,192 tokens of hidden size 7,168 was acknowledged after 10 s.
`fetch` raised `Unavailable` after 60 s on the two hosts without a copy.

## Cause

A download requested 256 KiB in each round trip, which is 0.9 MB/s at one hop.

## Fix

From a round trip of 20 ms on, a fetch doubles its window, up to 4 MiB, while a window takes at most 1.5 times as long as the shortest one. Otherwise it halves it.
The fetches above now take 11 and 19 s. Repairs keep the small window, so that they leave the links to steps.

## Failed attempts

At first a window also had to take at most 1 s. At a round trip of 1.2 s it then never grew, and 25 MB were not fetched within 60 s.

## Cost

Such a fetch holds up to 4 MiB on its holder and on its own machine. On a slow link, every other window has 512 KiB. A read request has one more byte.
A much larger result still needs a longer `timeout`.

## Test

`CopyTransferTest`.
