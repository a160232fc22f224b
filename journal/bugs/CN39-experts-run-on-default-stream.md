# CN39: expert threads are unordered with updates on another stream

## Found by

Review of the connectors' code.

## Symptom

On emulated streams, an expert ran before a queued update of its weights.

## Cause

A new thread has the default stream.

## Fix

The worker's functions run on the stream that was current at `connect`, and an optimizer's stream is synchronized before updated experts are served. Synchronizing the whole device could deadlock with a collective that waits for a peer. No real GPU has run this.

## Cost

One wait for the stream after each optimizer step.

## Test

`test_experts_run_after_the_updates_on_the_stream_of_connect` in `tests/pytorch/test_python_torch_streams.py`.
