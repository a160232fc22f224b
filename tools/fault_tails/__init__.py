"""Measures how much a fault delays the steps of running jobs; see docs/benchmarking.md."""
