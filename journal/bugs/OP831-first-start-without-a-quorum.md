# OP831: a first start of four hosts ended without a quorum of etcd

**One cause of this symptom is fixed. Whether it was the cause of the one observed failure is unknown.**

## Found by

One run of the test suite under load, in `test_results_survive_the_loss_of_all_disks_of_a_rack`.

## Symptom

Three hosts ran `up --create --no-wait`. The fourth failed after 120 s: "etcd member 2 has no data, and waits for member 0 of host a". The test deleted the logs.

## Cause

If `accept` fails, cpp-httplib closes the port on which a new member pairs, and returns. The member did not notice, and waited forever without a port. One `ECONNABORTED`, injected with strace, gave exactly that message. `EINTR` did not.

## Fix

The member opens the port again. Its record of the pairing is on disk, so that equals a restart.

## Other attempts

- About 800 first starts of the same hosts passed at loads of 30 to 240. In about 200 of them the members were paused at random for up to 3.2 s, which exceeds the timeout of a request.
- Two readings of the pairing found no order of lost answers that leaves a member without a partner.
- With 0.6 or 1.2 s for each sync of two members, they formed a quorum, and the third printed another message.
- Two concurrent tests could draw the same loopback network, with a chance of about 1% a run. Each now reserves its own.

## Cost

None.

## Test

`test_new_member_listens_again_after_a_failed_accept` in `tests/etcd/test_etcd_identity.py`. A command that fails in a test prints the end of each member's log.
