# OP1045: `rack=R#1` and `rack=R#2` are read as one rack

## Found by

Independent testing of the operator's tools, on real processes.

## Symptom

The cluster had no racks, so both copies of a result could share one.

## Cause

`#` starts a comment anywhere in a line.

## Fix

A `#` that directly follows a rack's name is refused. Taking it as part of the name would misread `rack=R1#comment` instead.

## Cost

Such a comment needs a space before it.

## Test

`HostFileTest.RackNameThatACommentCutsOffIsRefused`.
