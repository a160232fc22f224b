# JB900: the tables of the largest batch end a node before its admission

## Found by

A test of this release's fix, on real processes.

## Symptom

A padded batch of 131,072 tokens at top-32 ended a node with 64 MiB to spare. With 80 MiB, the step failed with `NO_CAPACITY`.

## Cause

The `Submit` message of 24 MiB grew in the connection's buffer, and was decoded, before anything admitted it.

## Fix

`ClientMessageReader` admits any client's message of over 512 KiB when its size arrives, and collects it in a buffer of that size. Of a refused one it keeps only the head, which suffices to fail a step or a placement's request with both sizes.
Any other request closes its connection with that error. Sending the tables in parts would have fixed only this message.

## Cost

Tables of over 512 KiB, about 11,000 tokens at top-8, are copied once more.

## Test

`ClientMessageReaderTest`, and `test_node_survives_the_tables_of_the_largest_batch` in `tests/network/test_node_memory.py`.
