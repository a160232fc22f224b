# ST820: the death of the only machine of a second host fails all durable steps

**Open: the two promises conflict, and P4 wins.**

## Found by

The simulator's campaign: seeds 71392, 410943 and 520446, "a single fault fails a step".

## Symptom

Three machines are on two hosts. The one that is alone on its host dies, and each durable step fails with `TOO_FEW_MACHINES` until it returns or is drained.

## Cause

The fix of [ST400](ST400-both-copies-on-one-host.md) acknowledges a result only if two hosts have it. P3 promises that other traffic goes on.

## No design keeps both

Let host B fall silent at time t, while host A has all other machines. If P3 holds, A acknowledges a later step in a bounded time, without a message from B.
A cannot tell that history from one in which B is only stalled for that time, so it acknowledges the step there too. Let B resume, and A be destroyed at that moment.
That is the only crash of this history, and no machine of B has the result, against P4. Racks are alike.

| Option | Verdict |
|---|---|
| Go on with one host if the other's machine is known to be dead, from a closed connection | It covers a killed process, but no power loss. Its restart and a later crash of A lose results that were acknowledged between two separate crashes, and a reset connection is no proof |
| Let steps wait without a limit | P3 bounds the time, so that only replaces the error with a hang |
| Refuse a cluster in which one machine's death leaves one host | It would refuse running clusters that are safe. With two machines on B, two kills still leave several machines and one host |
| Store the second copy in etcd, or with the client | Neither need be outside of A, and results are gigabytes |
| **Fail with the remedy** | Kept. `drain` of the dead machine is the operator's consent to one host. Non-durable jobs go on |

So P3 holds for durable steps while the live, undrained machines are in two of the configured hosts or racks, and the guarantees must say so. The checker was not changed, and still reports seed 71392.

## Cost

None.

## Test

The expected failure `test_death_of_the_only_machine_of_the_second_host_fails_no_step` in `tests/storage/test_missing_failure_domain.py`.
