# Machines that a drain has called safe

## Problem

A `drain` can need several placement changes, and reverts them if one fails. That reversal broke "safe to stop" twice, for another command's machines (OP885) and for its own (OP889).
It also returned a spare machine to service that another drain had reported. Each check was in the command, on a state that it had read earlier.

## Options

They were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| No reversal: drop nothing before all loads have succeeded | A full worker must drop before it loads. Refusing such drains would lose those that work today |
| No reversal: a failed drain stays drained | "Exit code 1, and nothing has changed" would never hold after a failed load |
| No placement gives an expert to an empty, drained machine | It needs no state, but a failed drain of a host with a spare machine could never be undone |
| A drain waits for the other commands | The root would need a lease for each, and a paused command would block all |
| The latest command owns a machine, and only it may revert | The earlier drain can report while the later one runs |
| **The log records the machines that a drain is about to report** | Chosen. A command without an overlap reverts as before |

## Decision

`PlacementTable::stoppable_machines` is a function of the log, so a takeover or the order within a batch cannot open a window.

- A machine becomes stoppable only while it is drained, and has no expert in the current or the prepared placement. A drain whose machine does not qualify starts over.
- A computed placement with a stoppable host is not prepared, whoever requests it.
- An epoch's drained machines include the stoppable ones. The root builds an epoch with no batch in flight, so a revert cannot pass a flag.
- `undrain` clears the flag first, and sets it again if it fails without a change.

An explicit placement is installed as given, also on drained machines, as users and tests rely on. Its switch clears their flag.
