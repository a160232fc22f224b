"""The named cases of scripts/measure; see docs/benchmarking.md."""
