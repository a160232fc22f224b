# U8: an SGLang capture with a too large shape is read as fewer tokens

## Found by

A review of the journal.

## Symptom

With three times the true `--model-layers`, three tokens were read as one.

## Cause

The response's token counts were only an upper bound, since a capture may start after the prompt.

## Fix

A capture with too few tokens is refused if its size is a multiple of the response's routed tokens. A response without counts has no evidence of its shape.

The other half of the report, that a trace's padding counts as tokens, is no defect: `token_count` is defined as the submitted rows, and the rates and ratios omit padding.

## Cost

A capture that starts later is refused if its size happens to fit; the message has the remedy.

## Test

The case `fits the 3 routed` in `tests/tools/test_import.py`.
