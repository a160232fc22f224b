# NW23: a deleted dashboard token stays valid

## Found by

Independent testing of the inputs and limits.

## Symptom

After `credentials/dashboard.token` was deleted, a running dashboard still accepted that token.

## Cause

It read the file only at its start.

## Fix

Each request checks the directory's owner, reads the file, and creates it if it is missing. If any of that fails, the answer is 401.

## Cost

One small read for each request.

## Test

`test_deleting_the_token_file_revokes_the_token`.
