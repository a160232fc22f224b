# OP22: a running member's certificate lacks the name of its peer URL

## Found by

Independent testing of the operator's tools.

## Symptom

After names were added on running hosts, members could not reconnect to each other.

## Cause

The URL changed, but the member's certificate was issued only at its start.

## Fix

`UpdatePeerUrls` first rewrites `identity.pem`, which etcd loads at each handshake.

## Cost

None.

## Test

`test_running_member_presents_the_name_of_its_peer_url` in `tests/network/test_dns_names.py`.
