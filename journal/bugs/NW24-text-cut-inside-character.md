# NW24: an error text is cut inside a UTF-8 character

## Found by

Independent testing of the inputs and limits.

## Symptom

After one long rejection or load error in Chinese, `get_outcome` raised `UnicodeDecodeError`, `status --json` exited with 1, and `/metrics` answered 503.

## Cause

Eight places cut a text at byte 1,024, and the three outputs demanded valid UTF-8.

## Fix

All use `TruncateText`, which cuts between characters. The outputs replace invalid bytes, which earlier releases have stored and C++ clients can send.

## Cost

None.

## Test

`tests/client/test_client_text.py` and `TextTest`.
