# Experts that move, change and train

A parallelized model's caller writes its experts in its own thread, a worker serves them in another, and the cluster moves them at any time.
Version 0.4.0 inferred the writes from checksums, traversal hooks and timers, and published them through the model ids of idle clients. Each fix narrowed a window and added a mechanism.
Twelve bugs stayed open (CN61, CN63, CN65, CN83, CN86, CN113, PL55, PL60, PL64, PL65, PL72, PL87), most of them wrong answers.

## What no fix can reach

These arguments assume that a program can write without telling the library. They show that the interface had to change.

**A move between two processes' accesses (PL60).** B lists its experts, expert e moves from A to B, and A lists its experts. In one program both then overwrite e if they have it; in another they only read.
Neither program writes anything, so the library sees the same events, and the right outputs differ. It could only refuse or delay the move from B's access until A's.
But a third program reads only in B, and its experts would then never move, nor be repaired. A fix thus needs a call by which the program announces its write.

**A write during an outage (CN65, PL64).** A's machine dies. In one run A dies with it; in another A lives, and overwrites e. No message of A reaches the others, so they see the same events.
A repair is needed in the first run, and serves wrong weights in the second. The rebalancer therefore does not repair, and a command does, on the operator's word that A has ended.
The exception is an A whose caller has never had a parameter: its first access can wait for the cluster.

## Invariants

1. **No caller has an alias of a served tensor.** Parameters are handles without storage: a read copies, a view is another handle, and a write outside of an update raises.
2. **Served weights change only in a collective update.** It commits if all processes have the same manifest of digests. The manifest's hash is part of the workers' `model_id`.
3. **The receiver of an expert verifies it** against the manifest, or rejects the move. No previous host approves anything.
4. **Training is a collective, irreversible state**, with a fixed placement and no worker. Its job is named after the step of the transition, so no later process can join.

## Options

| Option | Result |
|---|---|
| Read-only tensors, or copies | PyTorch has none, and a write to a copy is lost without an error |
| A move copies from the previous host | A repair's host is dead |
| A counter as the version | It can repeat after a restart; a digest cannot |
| An argument selects training | It breaks every training program. The first training pass is collective anyway |
| Each process hashes only its own experts for the model id | Two checkpoints would merge into one id, and a process could not restart alone. So each hashes all |
| The launch id by broadcast | It needs the current GPU under NCCL, and blocks a process that reconnects alone. The group's store needs neither |
| Record every MoE layer for the backward pass, as a prototype did | Frozen lower layers cost three steps each. One vote in each pass names the lowest layer that any process needs, and also drives `join_passes` |
| A vote through mismatching labels | It works with replicas, but fails a step for each pass of an uneven evaluation. The vote goes through the host of expert 0 instead, and a model with replicas or a rebalancer keeps serving |

The prototype ran 60 updates during 338 random placement changes, and all 540 passes had the bits of the expected version. Of 400 iterations with 299 injected events, exactly the 209 affected ones failed, on all ranks.

## What failed

- **Operator schemas omit writes.** `torch.distributed.broadcast` and `batch_norm` changed served weights silently. Now only views get a served tensor; other operators get a copy, which is compared afterwards. A collective counts as a write, and the commit copies the staged tensors, since it may still be running.
- **A tensor without storage has a null pointer.** `to_dlpack(handle)` and `other.data = handle` ended in SIGSEGV. PyTorch's flag against mutable data pointers stopped both writes, but a read of `other` still crashed. The assignment is refused between different backends, so a handle has the meta backend and reports its real device, as a fake tensor does.
  `Tensor.untyped_storage(handle).fill_(0)` then did nothing without an error, so `__torch_function__` rejects such methods.
- **`swap_tensors` drops a parameter's hooks and attributes** at the start of training. They are copied.
- **Wrapping the model's `load_state_dict`** missed the loads of DDP and PEFT, which do not call it. A pre-hook performs the update instead.
- **A load that raises for an installed placement blocks the placement that would undo it**, since the worker must hold both. An updated expert without a file is now skipped by the load and rejected by the approval. Its previous host keeps it, as it may have the only copy.
- **Files named by their digest alone cannot be deleted safely.** A process that is paused before its deletion would remove the files of a later update with equal content. The names include the update's step.
- **A training job that fixes the placement itself** is rejected for good if the placement changes while its machines are down. A separate client fixes it, so the previous placement restores the job.

## Cost

Three CPU processes ran a model with three MoE layers and eight experts, on a heavily loaded host. The figures are the medians of two alternating runs, in ms.

| | Version 0.4.0 | Now |
|---|---|---|
| Forward pass while serving | 34, 27 | 26, 26 |
| Training pass | 189, 150 | 136, 156 |
| The same within `run_iteration` | | 144, 163 |
| First training pass (one sample) | 283, 250 | 437, 338 |
| Update of all experts, without files | | 98, 74 |

- The default model id reads all experts. Eight threads hashed 4.7 and 6.2 GB/s from memory; for a large checkpoint, the disk is the limit unless the caller passes `model_id`.
  When each process hashed them all, the start of four processes on a 2.4 GB checkpoint took 6.1 CPU seconds each, against 2.2 to 2.5 in version 0.4.0. SHA-256 alone took 2.2, so fewer copies could not close the gap.
  Processes that read the same files (by inode, size and times) now take batches from a counter in the process group's store and publish the digests there: 2.7 seconds. Each still verifies the experts that it loads.
  A cache on disk would also serve restarts, but needs a writable directory and an eviction rule.
- A pass in training takes one more step, and an update one for each layer and six more.
- An update holds a second copy of each written expert. Staging in host memory was not built, since operators would mix devices.
- Uneven evaluation after training needs `join_passes()`, and recovery from an exception needs `run_iteration(index)`.
- DDP's own collectives did not resume after two of three locations of an exception. With `no_sync()` and an all-reduce after the iteration, all three did.
