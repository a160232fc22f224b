# NW420: the kernel kills nodes that share a control group

## Found by

A load test of 8 nodes in one memory control group of 600 MiB.

## Symptom

A step of 750 MiB failed with `NO_CAPACITY`, but the kernel also killed one or two nodes.

## Cause

After each measurement a node could allocate half of the free memory, up to 16 MiB, without another. Its margin did not cover these credits of the other nodes, and a credit never expired.

## Fix

A credit is at most an eighth of the node's share of the free memory, and lasts a second. A step's allocations also leave room for the credits that the host's other nodes had at its admission.

## Cost

Up to three measurements of 0.1 ms a second on a busy node, and more when memory is short.

## Test

`test_refused_step_kills_no_node_of_a_shared_control_group` in `tests/network/test_node_memory.py`. It needs cgroup v1; v2 is untested.
