# PL47: `place --exclude-dead` does not repair the experts of a dead worker

## Found by

Independent testing of the operator's commands.

## Symptom

A worker exited, and its machine lived. The manual's remedy for `unhosted_experts` exited with 0, and the tokens stayed refused.

## Cause

The repair counted each undrained member as a host, with or without a worker.

## Fix

While any worker is attached, only machines with a worker or a two-call rank count. The others keep their experts, as with `drain`. The command fails
if an expert stays without a worker.

## Cost

A repair during the start of the workers adds replicas for those that have not connected yet.

## Test

`test_repair_places_the_expert_of_a_dead_worker_on_a_live_machine`.
