# Journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of
its time, and the [manual](../README.md#documentation) describes today's.

[bugs/](bugs) has one file for each bug: its finder, symptom, cause, fix, cost and test. The prefixes are ST (storage), PL (placement),
OP (operation), JB (jobs), CN (connectors) and NW (network and monitoring). K5 and K7 concern the identity of models. [Unconfirmed leads](unconfirmed-leads.md) have no reproducer yet.

## Jobs, commit and membership

- [Ids of launches, models and batches](launch-and-batch-identity.md)
- [Recording iterations](iteration-records.md)
- [One state for a worker](worker-state.md)
- [Machines that a drain has called safe](stoppable-machines.md)
- [Repairs beside a blocked change](overlapping-repairs.md)
- [Failures of jobs that store nothing](non-durable-failures.md)
- [Jobs, and how calls pair](jobs-and-pairing.md)
- [Resending only the lost attempts](local-repair.md)
- [Hedging overdue tokens and backups](hedging.md)
- [A commit tree that avoids silent machines](commit-tree.md)
- [Cheaper epochs, and none for a link's rate](membership-deltas.md)
- [One damper, and a root that moves without an eviction](flap-damping.md)
- [One policy for a link's health](link-detectors.md)
- [Jobs that store nothing](non-durable-jobs.md)
- [Isolating jobs](job-isolation.md)
- [Replacing a failed etcd leader](etcd-failover.md)
- [Iterations](iterations.md)
- [Changing and replacing a model](model-identity.md)
- [One decision log, with group commit](decision-log.md)
- [Worker failover, and the shape of the exchange](worker-failover.md)
- [The operator's history, and draining](history-and-draining.md)
- [Telling a slow machine from a dead one](false-suspicions.md)
- [Step identity, epochs and the commit](step-identity-and-commit.md)

## Routing

- [Prices for a layer's whole demand](routing-layer-demand.md)
- [A first pass without waiting](routing-first-steps.md)
- [Holds and stretches only where they can keep the load promise](routing-replicas.md)
- [One pace rule in place of the holds](routing-pace.md)
- [Finding a slow link without a rate, and in short steps](slow-links-without-a-rate.md)
- [Rotating over a hot host's links](routing-port-rotation.md)
- [Routing when the price waves are slow](routing-lag.md)
- [A router on dual prices](routing-duals.md)
- [Building multicast trees at the source](routing-trees.md)
- [Slow links and crowded ports at a hot machine](routing-slow-links.md)
- [The link price update rule](routing-prices.md)
- [Fewer planning rounds](routing-rounds.md)
- [Early tokens and the epoch between two steps](early-tokens.md)
- [The ideal switch and the workloads' skew](ideal-switch.md)
- [A true lower bound on link load](lower-bound.md)

## Placement

- [Rebalancing while serving](rebalancing.md)
- [Computing time as a resource](slow-workers.md)
- [Placement search](placement-search.md)

## Data plane

- [Where the time of small steps goes at full size](time-small-steps.md)
- [Why a job's first passes are slower than in 0.5.0](first-passes.md)
- [The critical path of a decode layer](decode-handoffs.md)
- [Padding](padding.md)
- [The send window after drops](send-window.md)
- [Bounding every queue](memory-bounds.md)
- [A boundary between the data plane and the control plane](data-plane-boundary.md)
- [A plane for each thread](data-threads.md)
- [The client's path with several threads](client-path.md)
- [Copies of rows between a node and its client](row-copies.md)
- [Sums in one pass](sum-tiles.md)
- [Decode latency](decode-latency.md)
- [Where the time of a decode layer goes](time-decode.md)
- [Where the time of a step on fast links goes](time-fast-links.md)
- [The first step: page faults, and a client that polled](first-step.md)
- [MXFP8, MXFP4 and NVFP4 rows](block-scaled-rows.md)
- [Generations for relay handles](handle-generations.md)
- [The cost of a round on cold caches](cold-rounds.md)
- [A node's memory](node-memory.md)
- [The instructions of a merge](sum-kernels.md)
- [Scheduling small steps: nobody sleeps](small-step-scheduling.md)
- [What one node forwards, and what 600 Gbit/s would need](forwarding-rate.md)
- [Lossless row compression](row-compression.md)
- [What limits a compressed step](data-plane-limits.md)
- [Shared memory between a client and its node](shared-memory.md)
- [Waiting for a batch of expert rows](expert-batching.md)
- [Bringing separate jobs to the same layer](layer-alignment.md)
- [Exact sums: encoding and kernels](exact-sums.md)
- [The data path of a hop](link-data-path.md)
- [Links without a copy on the sending side](zero-copy-links.md)
- [The CPU cost of a loaded step](node-cpu-cost.md)
- [The daemon's event loop](event-loop.md)
- [The latency of small steps](small-step-latency.md)
- [The cost of a pipelined layer](pipelined-layers.md)

## Storage

- [Copies that follow their holder's disk](backup-flow-control.md)
- [Evidence for retention and for a safe stop](retention-evidence.md)
- [One synced log a machine](result-log.md)
- [Backups on the data threads](backups-on-data-threads.md)
- [The disk's bandwidth in large steps](disk-bandwidth.md)
- [Reading from non-members instead of a copy in each part](reads-from-non-members.md)
- [Slow disks](slow-disks.md)
- [Syncs of small steps on one host](small-syncs.md)
- [Result storage](result-storage.md)

## Clients

- [Which models `parallelize` accepts](model-acceptance.md)
- [Saving and gradients of several processes](saving-and-gradients-of-several-processes.md)
- [Calls of a vLLM worker](vllm-worker-calls.md)
- [The client's state machine](client-state-machine.md)
- [The client's threads and memory](client-threads-and-memory.md)
- [Experts hosted by a client](client-experts.md)
- [The Python binding](python-binding.md)
- [Pairing DeepEP's calls](deep-ep-pairing.md)
- [Tensors on a GPU](gpu-tensors.md)
- [Gradients](gradients.md)
- [Whole Transformers models](whole-models.md)
- [The vLLM plug-in](vllm-plugin.md)
- [Experts that move, change and train](moving-experts.md)

## Hosts and operation

- [Links on real cables](real-links.md)
- [What real hosts showed](many-hosts.md)
- [Where the time of a step goes at full size](time-full-size.md)
- [A machine that forwards slowly](slow-machines.md)
- [Busy time when a real network is the limit](slow-networks.md)
- [TCP under packet loss between hosts](packet-loss.md)
- [Starting and stopping a cluster](launcher.md)
- [Spares, moves and rotations while serving](planned-changes.md)
- [Adding hosts while serving](growth.md)
- [Changing settings while serving](live-settings.md)
- [IPv6, cables in one subnet, and the readiness probe](ipv6-and-readiness.md)
- [Starting at long round trips](start-at-long-round-trips.md)
- [4,096 machines](scale-4096.md)
- [Creating a cluster of several hosts](explicit-creation.md)
- [Fencing a replaced host](host-fence.md)
- [A corrupt etcd member, defragmentation, and the supported versions](etcd-corruption.md)
- [Recovery from one etcd member](etcd-recovery.md)
- [The status under many pollers](status-under-polling.md)
- [Monitoring: one source, the root](monitoring.md)
- [Naming what limits a step](step-limits.md)
- [Input files](input-files.md)
- [Reading dumps and placements of other frameworks](foreign-files.md)

## Tests and measurements

- [The history checker](history-checker.md)
- [The simulator and what it found](simulator-findings.md)
- [The simulator's time against real processes](wire-model.md)
- [Checking every token without disturbing the measurement](result-checker.md)
- [Fuzzing: edits to live traffic instead of a corpus](fuzzing.md)
- [Fitting all checks into 90 minutes on 2 cores](continuous-integration.md)
- [The baseline](baseline.md)
- [Baselines: MPI and the roofline](baselines.md)
- [Fewer timing constants, and where 15,000 lines went](code-size.md)
- [A manual for a newcomer](manual.md)
- [What the fixes of version 0.6.0 cost](costs-of-the-0.6.0-fixes.md)
- [Version 0.5.0 against 0.4.0](measurements-0.5.0.md)
- [What the fixes of version 0.4.0 cost](measurements-0.4.0.md)
- [Measuring version 0.3.0](measurements-0.3.0.md)
- [Measuring version 0.2.0](measurements-0.2.0.md)
- [All figures of version 0.2.0](figures-0.2.0.md)
