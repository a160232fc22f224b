# Input files

## Problem

Each reader had been tested on files that its own tests wrote. Samples of each kind were therefore written again as editors and
spreadsheets save them, about 230 variants in all, and the formats were compared with the sources of the serving frameworks.

## Findings

| Input | Before | Now |
|---|---|---|
| Counts with CR line endings | All layers read as one | Loads |
| An empty cell in counts | Skipped; an empty column shifted all later experts | Error with line and column |
| A cell such as `#N/A` in counts or edge lists | Read as a comment, which dropped the rest of the row | Error |
| The header `0,1,2,...` of pandas | Read as a layer | Error from 8 columns on; fewer may be counts |
| Semicolons, quoted cells; counts as `.npy` of floats | Rejected | Load |
| An SGLang capture with half the true `--top-k` | Read as twice the tokens | Error, from the response's token counts |

Counts, edge lists and host files had one line splitter each, and now share `src/topology/text_table.h`. Host files use only its
lines: with commas as separators, `a,b` would be read as host `a` at address `b`.

## Left as it is

- An empty last column cannot be told from a trailing separator, which earlier versions accepted.
- Ids written as `3.0` or `0E+00` are rejected with their value. No framework writes them.
- A too large SGLang shape gives fewer tokens, as a capture that starts after the prompt does, so it is caught only if it does not
  divide the bytes.
- A trace cannot mark a token as absent, so the padding of short batches counts as tokens. Dropping tokens without experts would
  change the reports of existing traces.

## Routing logs from public repositories

The capture reader had been written from the serving frameworks' documentation. It refused all 11 files that were then collected from
public repositories, because researchers log with their own hooks.

| Form | Now |
|---|---|
| JSON Lines with `layer` and `topk_ids`, one file per layer or all in one (6 files) | Loads. Rows are collected per layer number and joined by position. Their `token_idx` restarts in every forward pass, so it cannot be the key. |
| JSON Lines with one token's `layers`; `{layer: rows}` | Load |
| `.npz` of `[layers, tokens, top_k]` arrays | Loads. Before, such an array saved as `.npy` was read as 48 tokens of 1,000 layers. |
| `.npz` of 513 arrays, of which a quarter hold selections | An error that names `--array`; loads with it |
| CSV with project-specific columns; an engine's own format | Still refused, now with the cause |

In the hook logs, 66% and 80% of the rows were one selection, from vLLM's warm-up passes. The importer now says so and names the
`--skip-tokens` value. It does not drop them by itself, since an incast is legitimate traffic.

A trace was replayed from a file mapping, and `numpy.save` to the same name ended the run with SIGBUS. Reading each step with `pread`
would mix two files silently, so the ids are now copied once, at 2 bytes each, in the pass that already validated them.
