# Fencing a replaced host

## Problem

Each write required that `deployment/replaced/HOST/IP` was absent for the writer's address, and an epoch's write for each member's too. That list needs the whole history of replacements, and version 0.3.0 wrote none
([OP122](bugs/OP122-earlier-replacement-has-no-fence.md)). It also checked a member only when an epoch began.

## Options

| Option | Comparisons in a transaction | Objection |
|---|---|---|
| The list of replaced addresses (0.4.0) | 1, and 1 a host in an epoch | Needs history |
| The root waits for its poll of the records | 0 | A replacement after the poll passes |
| Compare each host record's value | 1, and 1 a host in an epoch | A record has two encodings, with and without a checksum, and a DNS name that link states lack |
| Compare the revisions of the range `deployment/host/` | 1 | etcd reads each record of the range in every commit |
| Compare the write count of `deployment/version` (chosen) | 1 | The writer needs a copy of the records |

None but the chosen one was built.

## Design

`HostFence` has a copy of the records, and the write count of `deployment/version` at which it was read. It compares the writer's and the members' addresses with the copy, by the rule that nodes apply to link states:
another address with a later generation replaces one. A host without a record has its first address with generation 1, and an unpublished address has generation 0. The transaction requires the same write count,
so the comparison holds at the moment of the commit. If the condition fails, the same transaction returns the current records.

- The count is that of one key. A revision counts all writes of a member, so a member whose revision had drifted would take another branch for the log's head.
- The members of the latest epoch are checked in every commit, at no further cost. A root thus acknowledges no step after a member's replacement, which it previously learned of within 5 s.
- Link states still carry the rejected addresses. Deleting that was considered, since each host's poll reaches the same verdict, but until then the machines would compute different components ([OP118](bugs/OP118-fenced-host-stops-larger-side.md)).

## Cost

A client's first request also reads the records. After a record changes, the next commit fails once, and `StoreCall` repeats it after 200 ms. An immediate repetition in the etcd client could pair an abandoned epoch with the members of a later one.
The keys of the old list stay in etcd, and are ignored.
