# IPv6 and the readiness probe

The refusal of two cables in one subnet, and its options, are in [real-links.md](real-links.md#cables-in-one-subnet).

## IPv6

Addresses were IPv4 text in records, digests, certificates and URLs. They remain text: the resolver normalizes each one, so `FD09:0:0::03` and `[fd09::3]` give one digest, and each socket takes its family from its address.
Only URLs and messages add brackets. No stored format changed.

| Question | Options | Chosen |
|---|---|---|
| Hosts of both families | Dual-stack listeners; one family a cluster | One family. A host has one address, and links and etcd need all pairs to connect. Cables may differ from the hosts, but not within a cable |
| A name with both kinds | The resolver's order; IPv4 | IPv4, so that existing clusters keep their addresses |
| Link-local addresses | Carry the scope; refuse | Refused, since the scope names an interface of one host and the file is shared |
| IPv4-mapped addresses | Convert; refuse | Refused, since one host would have two spellings |

This table was written afterwards, from the code and its tests; the alternatives were not built. Three hosts in one network namespace serve and rejoin over IPv6, with and without a wiring file. Nothing ran on separate hosts.
The broadcast that names a miswired cable is IPv4, and is untested on a cable with only IPv6.

## Readiness

| Option | Verdict |
|---|---|
| An open TCP port | True before the node has an epoch, and while it is paused |
| `hulmesh status` | Asks the root and all etcd members, so 4,096 probes would load them, and it succeeds through any node of the host |
| An HTTP endpoint in each node | One more port a machine, without authentication |
| **`hulmesh ready`, which asks the node's admin socket** | Chosen. It is the report for which `up` waits, and needs no new code in the node |

A node without any link stays a member of its latest epoch until etcd tells it otherwise, so the probe also requires a link. A minority that still has links and cannot reach etcd passes the probe.
