# Writes to experts that move

The caller writes a parallelized model's experts in its own thread, and the library cannot intercept a write. Another thread changes the placement.

## Invariants

1. `model.parameters()` and `state_dict` have the experts of an installed placement, in slot order, and any modified expert that a placement has taken away. A prepared placement changes neither.
2. An access (a traversal of the parameters, or `get_expert_parameters()`) is ordered before or after each change of its process's slots. If before, a write within 1 s rejects the change. If after, it has the new slots.
3. A replica that a move has added does not serve the checkpoint's weights once another host has found that expert modified.
4. No modified expert that may have served is dropped.

`tests/test_python_torch_random_moves.py` checks them with random writes, moves, rejections and pauses of separate processes.
