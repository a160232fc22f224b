# JB45: a survivor enters its peers' next job without `JOIN`

## Found by

A campaign of the simulator.

## Symptom

A client numbered its calls in a job that had ended, while its nodes ran them in the group's next job. No step committed again.

## Cause

A client repeats an `Attach` through another node. The first node was cut off, and forwarded its copy after the client's job had ended. A first
`Attach` names no job, so the root admitted a new client. The client took the ranks' states for those of its own job, since they had its attach number.

## Fix

A client that has been active gives up a rank whose state names a later job, and attaches again. The root then removes it from that job, and
replies that its own has ended. It enters the next job as any survivor does (JB29).

## Cost

None.

## Test

`ClientSessionTest.SubmitsNoCallOfItsJobToARankOfTheNextOne` and `RootRoleTest.TellsAClientThatItsJobHasEndedAfterALateCopyOfItsFirstAttach`.
