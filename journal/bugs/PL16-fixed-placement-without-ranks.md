# PL16: `fixed_placement` is ignored for a client without ranks

## Found by

independent testing of the clients

## Symptom

The placement changed while such a client was connected.

## Cause

The log knows only clients with ranks.

## Fix

`connect` raises `InvalidArgument`. Such a client makes no step that a fixed placement could protect.

## Cost

A program that passed both must pass its ranks.

## Test

`test_fixed_placement_without_ranks_is_invalid`.
