# A manual for a newcomer

## Problem

The manual had 31,600 words on 30 pages. It mixed what a user must do with wire formats, tuning constants and measurement logs, and packed paragraphs into table cells.

## Options

| Option | Result |
|---|---|
| Shorten each page | It keeps the order of the implementation, and terms such as rank, epoch and holder stay undefined where they first appear. |
| Delete the internals | Contributors would lose the only overview of the protocol, the log's keys and the checkers' rules. |
| Sort by reader (chosen) | Users get a tutorial, the concepts, task pages and a reference: 9,500 words with the README. Design notes (9,100 words) are `README.md` files beside their modules, and the tables of version 0.2.0 are in [the journal](figures-0.2.0.md). |

What `--help`, a docstring or a public header already said was cut, such as the tables of arguments. The table of Prometheus metrics went too, since each has a help text.

## Keeping it true

The old reference said that `--window` was 1 and that `--fsync` was off, a release after both had changed. `tests/tools/test_manual.py` now runs each page's blocks in order, and
checks every flag of a command and every link. It cannot check a default in a table, or a block that needs other hosts or root, beyond its flags.
`tests/client/test_released_interface.py` reads the first release's manual and examples from git, and runs them on a smaller torus.

## Version 0.5.0

The pages on failures had grown by one sentence for each fixed bug, so a reader needed that bug to understand the sentence. They now give numbered rules, one procedure, and tables from a situation to its effect.
The guarantees name the four things that only the caller can ensure. The retry loop ran on three processes through a killed client, a restarted node and a pause beyond the timeout, and each published all 600 iterations.

### What a user of 0.4.0 meets

All runnable blocks of that manual, its five examples, and its blocks on Transformers and on importing ran unchanged. A comparison of both builds found no removed command, flag, JSON field or metric, and no other exit code in 25 commands.
The calls that changed are in the changelog. These were tried on both builds:

| Break | Why it stays |
|---|---|
| The first `up` of several hosts needs `--create` | Two lost disks [created a second cluster](explicit-creation.md) |
| `backward` through `exchange` needs `trainable=True`; frozen inference needs `no_grad` | The old way could give [wrong gradients](gradients.md#exchange) |
| Writing, exporting or narrowing a served expert raises | The old way could [serve other weights](moving-experts.md) |

Three hosts with stored results were upgraded by the changelog's steps. Results, a ticket and the step numbers were kept, and version 0.4.0 then refused the cluster without harming it.
Following the text found two gaps that no test of its flags could: `--data-threads` needs stopped hosts, and a spare needs the cluster's `--base-port`.
