# ST29: a restart beside a paused client ends its job and expires its results

## Found by

Independent testing of the core.

## Symptom

A job's only process was paused while its machine restarted. After ten steps of another job, the fetch of its latest step raised `ResultExpired`, and
its next step ran in a new job.

## Cause

A restarted node reported a client without peers as having left once it had not reconnected in time. The job then ended, and with it its window of
recent steps.

## Fix

Only a closed connection says that a client has left. Otherwise its ranks are lost and it may return, as in a job with peers.

## Cost

A job whose only process has died together with its node stays in the status, with all ranks lost, until the limit of jobs removes it. It keeps its
recent results as in ST1.

## Test

`test_job_of_a_client_that_is_paused_while_its_machine_restarts_keeps_its_results` in `tests/storage/test_durability.py`.
It waits for the reconnection before its call. Without that it failed once: the resumed process sent the call on its dead connection, which gives the
documented `ABANDONED`. A call that was queued before the resumption failed so in 1 of 12 runs, and one 2 s after it in none of 12.

It also failed once in its wait for the rank's return. Load was the wrong guess: it passed 20 runs of the test, 183 on two shared cores, 48 at nice 19, and over 500
cycles with random stalls of the nodes and of etcd. The only failures of those cycles came in the second in which the shell that had started them in the background exited.
That orphans the process group, and the stopped clients died of `SIGHUP`. Ending the shell during the pause gave the same failed assertion.
`ClientProcess` now has its own process group, passes that experiment, and `resume` reports a dead client.
