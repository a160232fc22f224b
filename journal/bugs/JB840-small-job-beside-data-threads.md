# JB840: with data threads, a small job loses its turn on a busy emulated link

## Found by

A test of latency on real processes.

## Symptom

Beside another job's backups on a link at 10% of 800 Mbit/s, a high-priority step of 8 tokens took 0.24 to 0.47 s with two data threads, and 0.025 s with one.

## Cause

Jobs take turns within one queue. A small batch stays on the node's own connection, which shares the link's token bucket with those of the planes. Whichever thread asked first took all credit.

## Fix

The node's connection has the weight of the job whose turn it is, 1 or 15, against all planes together. Each byte of a plane earns it that many bytes, up to 25 ms of the rate, and the planes leave that much credit in the bucket while it has a backlog. So no thread wakes another, and a node's thread that does not run costs the planes no rate. A repair has no weight. The step's median is now 0.033 s, against 0.017 s on an idle link (one run on a loaded host).

## Failed attempts

Without a debt for the bytes beyond its share, a weight of 1 got 1.87 times the planes' bytes. Making the node's connection always urgent was rejected unbuilt: a stream of small steps would starve the planes.

## Cost

None outside emulated links with data threads. There, fetches and small steps can take half of a link from the planes, as they do in one queue.

## Test

The last three cases of `RateLimiterTest`. That a node passes the weight on has no test.
