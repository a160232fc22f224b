"""Serves one machine's experts of a checkpoint to vLLM engines, without attention or a cache."""

import argparse
import signal
import sys

from vllm.engine.arg_utils import EngineArgs
from vllm.utils.argparse_utils import FlexibleArgumentParser
from vllm.v1.executor.uniproc_executor import UniProcExecutor

from hulmesh.errors import Error
from hulmesh.vllm._flags import complete_flags, make_loader_flags


def parse_engine_arguments() -> EngineArgs:
    parser = argparse.ArgumentParser(
        prog="python -m hulmesh.vllm.expert_server",
        description=__doc__,
        epilog="All other flags are vLLM's engine arguments, such as --quantization.",
        allow_abbrev=False,
    )
    parser.add_argument("model", help="a checkpoint's directory, or its name on Hugging Face")
    parser.add_argument("--state-dir", required=True, help="that of the running cluster")
    parser.add_argument("--rank", type=int, required=True, help="the machine to serve")
    arguments, vllm_flags = parser.parse_known_args()
    vllm_parser = EngineArgs.add_cli_args(FlexibleArgumentParser(prog=parser.prog))
    flags = complete_flags(vllm_parser, [f"--model={arguments.model}", *vllm_flags])
    flags += make_loader_flags(state_dir=arguments.state_dir, rank=arguments.rank)
    return EngineArgs.from_cli_args(vllm_parser.parse_args(flags))


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    config = parse_engine_arguments().create_engine_config()
    try:
        # vLLM's own worker loads the model, so the kernels and the model id are an engine's.
        worker = UniProcExecutor(config).driver_worker
        model = worker.get_model()
        model.hulmesh_engine.serve_experts(model, worker.device)
    except Error as error:
        sys.exit(f"hulmesh: {error}")
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
