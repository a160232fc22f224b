import importlib.util

# install_vllm creates the environment that runs these tests.
collect_ignore_glob = [] if importlib.util.find_spec("vllm") else ["test_*.py"]
