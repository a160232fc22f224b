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
