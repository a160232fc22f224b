# NW25: a client's text forges lines in `events`, `steps` and the log

## Found by

Independent testing of the inputs and limits.

## Symptom

A line break in a rejection's reason added a line that read as an eviction, and an escape sequence reached the operator's terminal.

## Cause

Clients' texts were printed as raw bytes.

## Fix

`EscapeText` escapes unprintable characters in every message of the log, in `events`, `steps` and the problems of `status`, and in the failures of `bench`.
A command's final error keeps its line breaks, and has the rest escaped. Exceptions and JSON keep the original text.

## Cost

A traceback is one line in those outputs.

## Test

`test_control_characters_of_a_rejection_are_escaped` and `TextTest`.
