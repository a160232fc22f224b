# Writes to experts that move

The caller writes a parallelized model's experts in its own thread, and the library cannot intercept a write. Another thread changes the placement.

## Invariants

1. `model.parameters()` and `state_dict` have the experts of an installed placement, in slot order, and any modified expert that a placement has taken away. A prepared placement changes neither.
2. An access (a traversal of the parameters, or `get_expert_parameters()`) is ordered before or after each change of its process's slots. If before, a write within 1 s rejects the change. If after, it has the new slots.
3. A replica that a move has added does not serve the checkpoint's weights once another host has found that expert modified.
4. No modified expert that may have served is dropped.

Invariant 2 holds for the first 10 s of a change. A later write abandons the change if its process finds it before the switch. `tests/pytorch/test_python_torch_random_moves.py` checks the first three with random writes, moves, rejections and pauses of separate processes.

## What no fix can reach

**A move between two processes' accesses (PL60).** B lists its experts, expert e moves from A to B, and A lists its experts. In one program both then overwrite e if they have it; in another they only read.
Neither program writes anything, so the library sees the same events, and the right outputs differ. It could only refuse or delay the move from B's access until A's.
But a third program reads only in B, and its experts would then never move, nor be repaired. A fix thus needs a call by which the program announces its write.

**A write during an outage (CN65, PL64).** A's machine dies. In one run A dies with it; in another A lives, and overwrites e. No message of A reaches the others, so they see the same events.
A repair is needed in the first run, and serves wrong weights in the second. The rebalancer therefore does not repair, and a command does, on the operator's word that A has ended.
The exception is an A whose caller has never had a parameter: its first access can wait for the cluster.
