# Checking every token without disturbing the measurement

A reference step has 150,016 tokens and 1.2 billion terms at hidden size 1024. The check must be exact,
independent of the relays, and absent from the timed steps, which use all cores.

## The reference sum

| Option | Verdict |
|---|---|
| The relays' `RoundPartialSums` | A defect there would cancel out |
| A float32 or float64 accumulator alone | Wrong for {1, 2^-8, 2^-30} and {1, 2^-8, 2^-100} |
| One counter per binary digit for every element | Exact, but 272 carry steps an element; not timed |
| Chosen: float64 when provably exact, else the counters | 0.78 CPU seconds a step, plus 0.45 for the experts |

Float64 is exact if an element's nonzero terms span fewer than 39 binary orders. The loop tracks their
largest and smallest magnitude, and a block of 64 elements falls back as a whole. GCC vectorizes it at
`-O2` given the fixed block size, and function clones select the instruction set. The figures are from
one thread on a busy Zen 5 host; ranks are checked in parallel.

The reference and the relays' kernels agreed on the first run of a test with random bit patterns, 1 to
32 terms and exponent spreads up to the whole range.

## Token values

Drawing and quantizing 154 million normal values a step would take longer than the step. Each block of
128 values is instead a slice of one quantized pool at a random offset, with a new scale: 0.026 CPU
seconds a step. Rows still differ between steps, so a contribution from the previous step is a
mismatch, which a test shows.

## When to check

| Option | Problem |
|---|---|
| Check step `s` while step `s + 1` runs | Takes cores from the nodes |
| Generate, run and check one step at a time | Gives the cluster a pause after each step, in which deferred work could hide |
| Generate the whole run first | 465 MB a step |
| Chosen: batches that fit in 3 GiB | Six reference steps back to back; only the counter reads separate them |

On 512 processes at 25 Mbit/s, with the counter reads, `tokens_per_second` was 55,849 against 56,027
from the mean step time. The nodes' byte counts equalled the kernel's exactly (103,834,766,275 bytes
in 8 steps), and `plan` was within 0.7% of the measured mean link and 1.1% of the load ratio in every
step. The host had other load, so the times of that run are no performance result.

## Which refusals are right

Accepting any refusal after any fault would pass a router that refuses too much. The checker gets two
sets for each step: the machines that are members throughout, and those that may be at any moment. A
refusal must cover the experts with no host in the second, and name none with a host in the first.
The sets are equal from the step after a kill, so the refusals are then determined exactly.

Two corrections:

- A kill at the commit can land after the outcome has included the machine. Using the dead machine's
  capacity for that step doubled the switch's time on `two_replicas` at 4x4x4 and gave a time
  ratio of 0.7. The
  outcome now decides which view applies.
- Injecting a fault parsed the cluster's settings first, at the moment that should hit a commit of
  about 10 ms. The parsing now happens before the step is submitted.

## A user's expert

A Python function cannot be run again for the reference: a matrix product may give other bits in
another batch. The benchmark hosts the experts itself, forwards batches to interpreter processes and
records each output by layer, expert and row. That costs top_k result rows a token, which count
against the batch's memory.
