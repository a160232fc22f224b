"""A vLLM plug-in that runs the routed experts on a cluster. See docs/vllm.md."""

LOAD_FORMAT = "hulmesh"


def register_plugin() -> None:
    """The entry point in `vllm.general_plugins`. It changes only engines that select LOAD_FORMAT,
    and vLLM rejects that format unless this call has succeeded."""
    from vllm.model_executor.model_loader import register_model_loader

    from hulmesh.vllm._loader import ModelLoader

    register_model_loader(LOAD_FORMAT)(ModelLoader)
