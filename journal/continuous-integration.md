# Fitting all checks into 90 minutes on 2 cores

## Problem

The checks compile the sources four times: release, sanitizers, fuzzers and clang-tidy. They must pass on 2 cores, on a machine with nothing installed.

## Decisions

- **An explicit list of 33 clang-tidy checks.** Version 14 matches every check against all system headers, so whole groups and the static
  analyzer were left out without a trial. The list takes 4 CPU seconds a file (589 s for 140 files).
- **Separate sanitizer and fuzzer builds.** One clang build would save a compilation, but the unit tests would run with coverage hooks, which
  take a quarter of the time in a profile of `node_fuzzer`. Two compilers also find different defects: only g++'s sanitizer reported a signed
  overflow inside an AVX-512 reduction, and only the clang build crashed on two types with one name.
- **`policy-rc.d` during the installation, then `update-rc.d disable`.** Stopping the services afterwards would leave Prometheus listening on all
  interfaces for a moment, and would fail the installation if etcd's port were in use.

CPU seconds by stage, with about 250 source files and a partly filled compiler cache: lint 1,200, release build and unit tests 1,000, sanitizer build and tests 1,800.
With the fuzzers and 5 minutes of pytest, that suggests 45 to 50 minutes on 2 cores. Three complete runs on such virtual machines later took 45 to 46:
unit 3 minutes, python 5, sanitize 20, fuzz 6 and lint 12.

## The simulator's tests

`simulator_test` was the longest test program: 29 s in a release build on 32 busy cores, 21 s of them for the regression seeds in
sequence. Sharding by test would not divide that one test. With the seeds of both campaign tests on all cores, it takes 8 s.
Under the sanitizers its tests need 195 CPU seconds, so CTest also runs each of them as a process of its own.

## A clean Debian 12 root

With a debootstrap root, a user with sudo and 2 cores, the first run failed: Chromium did not start. It needs user namespaces, which a chroot refuses, or the
package `chromium-sandbox`, which `--no-install-recommends` had left out. The package is now listed.

The demo passes there with 18 tokens a machine at 1.56 Mbit/s, but shows the limits of scaling down: 12 CPU seconds a step on 2 cores that other programs
also used, a time ratio of 2.7, and a load ratio of 1.20 to 1.22 in the steps before any fault. Larger batches should reduce the share of control
bytes, but a run with 64 tokens did not end within its limit of 150 s on those cores, so the demo kept the proportional size at first.

The slow link also stays the busiest link at that size, relative to its capacity. On 2 cores, the load ratio was 4.8 in the step after
the fault and 5.1 in the step after the kill; at 274 tokens and 23 Mbit/s it was 1.05 one step after the fault. The simulator shows it too
(`--tokens 18 --link-rate 1.5625Mbit`: 3.0, 2.0, 1.9 and 2.5 in the four steps after the fault, with time ratios of 1.2 to 1.5), so CPU
overload is not the whole cause. [early-tokens.md](early-tokens.md) has the rest.

## The demo on 2 cores

The proportional size was the wrong choice. At 18 tokens a machine, wake-ups and control messages were the bottleneck. Below 8 cores the demo
now keeps 73 tokens and lowers only the link rate. On two virtual machines with 2 cores of their own, a step takes 10-14 s, the time ratio p50 is
1.18 and 1.33, the load ratio before any fault is at most 1.08, and one step after the link slows down it is 1.14-1.15.

## A status with stale link loads

On 2 cores, 15 of 64 runs of the history checker's drain episodes failed: the status showed a degraded link with its load from before the
fault. A step's telemetry arrives after its outcome, and the epoch that demotes the link discarded it. The root now
waits for a decided step's link loads before it answers, and none of 64 runs failed.

## Stages in parallel

On 32 cores the checks of version 0.2.0 took 25 minutes, and the CPUs were idle for most of it: pytest (13 minutes and 5 for the examples) waits for clusters, and
each fuzzer uses one core.

- One stage runs for every 8 cores, and one test file for every 4. With 2 cores both are 1, so the order and the memory use are as before.
- Test files are the unit, since modules share clusters through fixtures. With 4 files at a time on 16 cores that other programs also used, 523 tests took 198 s.
- Compilers and clang-tidy run at the lowest priority, so that they delay no concurrent test. The memory rule of 1.5 GiB a job is divided among the stages.
- A shell starts background jobs with SIGINT ignored, which their children inherit, and several tests interrupt programs. The stages therefore start with job control.

## Compilation time

A file of 70 lines took 7 s, and I guessed that the standard headers were the cause. A precompiled header with 38 of them gained nothing (6.8 s without, 7.9 s with it, on a loaded host).
clang's `-ftime-trace` showed half of the front end in `std::tie`: `HULMESH_FIELDS` defined two functions with deduced return types, so each file instantiated two tuple types for each of
about 110 structs that it included. The macro now defines templates that pass the fields to a visitor. With g++, that file went from 8.0 to 3.6 CPU seconds, and `node.cc` from 18.7 to 14.2.

The stages divide the memory's job count among themselves, which also left pytest 4 or 5 workers on 32 cores, and made it 20 of the 21 minutes. Its workers are now counted before that division.
