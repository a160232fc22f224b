# OP831: a first start of four hosts ended without a quorum of etcd

**Open, and not reproduced.**

## Found by

One run of the test suite under load, in `test_results_survive_the_loss_of_all_disks_of_a_rack`.

## Symptom

Three hosts ran `up --create --no-wait`. The fourth failed after 120 s: "etcd member 2 has no data, and waits for member 0 of host a". The test deleted the logs.

## Cause

Unknown. The message means that member 0 answered no request for pairing, and that no member had seen a quorum. So either member 0 ended, or it ran etcd after member 1 had ended. Nothing restarts a member after `up --no-wait` has returned.

## Attempts

- About 800 first starts of the same hosts passed at loads of 30 to 240. In about 200 of them the members were paused at random for up to 3.2 s, which exceeds the timeout of a request.
- Reading the pairing found no order of lost answers that leaves a member without a partner.
- Two concurrent tests could draw the same loopback network, with a chance of about 1% a run. Each now reserves its own. A collision should fail the check of the ports instead, so this is no proven cause.

## Test

None shows it. A command that fails in a test now prints the end of each member's log.
