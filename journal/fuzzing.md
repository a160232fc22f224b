# Fuzzing: edits to live traffic instead of a corpus

## Problem

Random bytes never pass a frame's checksum, and a frame that does is dropped unless its epoch, step and relay handle exist. A
fuzzer that calls `Node::HandleLinkBytes` on a new node would test one size check.

## Options

| Option | Assessment |
|---|---|
| A stored corpus of captured frames | Stale after each change of the wire format, and a frame means nothing without the node's state. Not built. |
| A build flag that turns checksums off | Tests other code than the product, and does not solve the state. Not built. |
| The input is a list of edits to the traffic of a simulated cluster | Every record type arrives in a state that expects it. The fuzzer repairs sizes and checksums itself. Chosen. |

The file parsers use the same idea: the product's encoder writes a valid sample, and the input edits it.

## Speed

One input runs four nodes through three steps, a fetch and a crash, so the rate is low. The numbers are from a heavily loaded machine.

- A profile showed 55% of the time in libFuzzer's `UpdateFeatureFrequency`, the bookkeeping of its entropic schedule, because each
  input touches tens of thousands of features. `-entropic=0` removed it from the profile, but four workers still did only 33 inputs/s.
- The real cost was stalled steps: 76,000 simulator events in three timeouts of 10 virtual seconds, against 700 events in a normal
  run, and the fuzzer favors such inputs. Timeouts of 0.7 s, together with edit positions that fit the length of a normal run, gave 185 inputs/s.
- `-fork` spent its whole budget on merging the corpus (37 inputs in 223 s). Independent workers are used for long runs.

## Findings

- The first input, with no edits, crashed in `Decode<Guidance>`. Routing and the control protocol each had a `hulmesh::Guidance`. g++ -O2 inlined
  both decoders and hid it; clang -O1 emitted them, and the linker kept one. A search found a second pair, `RankOutput`. Both are
  renamed, and `scripts/lint` now rejects two header types with one name.
- A segment header with a valid checksum and a wrong length throws `CorruptData` from `Segment::Recover`. That needs a forged checksum and is an
  explicit error, so the fuzzer accepts it for forged blocks only.
