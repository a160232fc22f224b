import importlib.util

# `scripts/test vllm` has the interpreter that runs these tests.
collect_ignore_glob = [] if importlib.util.find_spec("vllm") else ["test_*.py"]
