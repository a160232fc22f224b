"""Recognizes the libraries that call a model, since those take rank 0 for the whole model."""

import sys
import traceback
from collections.abc import Iterator
from types import FrameType
from typing import Any

_TRAINER_MODULE = "transformers.trainer"


def _walk_frames() -> Iterator[tuple[str, FrameType]]:
    """Yields each frame of the call stack with the name of its module, from the innermost."""
    for frame, _ in traceback.walk_stack(sys._getframe(1)):
        yield frame.f_globals.get("__name__") or "", frame


def _list_trainer_frames() -> list[FrameType]:
    return [frame for module, frame in _walk_frames() if module == _TRAINER_MODULE]


def is_called_by_trainer(method_name: str | None = None) -> bool:
    return any(method_name in (None, each.f_code.co_name) for each in _list_trainer_frames())


def is_called_by_accelerate(method_name: str) -> bool:
    return any(
        module == "accelerate.accelerator" and frame.f_code.co_name == method_name
        for module, frame in _walk_frames()
    )


def list_calling_modules() -> list[Any]:
    """Returns the PyTorch modules whose calls are running, which include a model's wrappers."""
    frames = (frame for module, frame in _walk_frames() if module == "torch.nn.modules.module")
    return [frame.f_locals.get("self") for frame in frames]


def find_trainer() -> Any:
    """Returns the Trainer of Transformers that is the caller, or None."""
    owners = (frame.f_locals.get("self") for frame in _list_trainer_frames())
    return next((each for each in owners if hasattr(each, "state")), None)


def find_trainer_step() -> int | None:
    """Returns the count of optimizer steps of the Trainer that is the caller, if there is one."""
    trainer = find_trainer()
    return None if trainer is None else trainer.state.global_step


def is_state_saved_by_library() -> bool:
    """Returns whether Trainer or Accelerate itself writes the running `state_dict()`. Another
    caller, such as a callback or an adapter's library, selects what it writes and where."""
    for module, frame in _walk_frames():
        name = frame.f_code.co_name
        if not module.startswith(("hulmesh.", "torch.")) and "state_dict" not in name:
            is_library = module == _TRAINER_MODULE or module.startswith("accelerate.")
            return is_library and "save" in name
    return False


def is_strict_load() -> bool:
    """PyTorch passes `strict=True` to every hook, and reports missing keys after the last."""
    code = sys.modules["torch"].nn.Module.load_state_dict.__code__
    frames = (frame for _, frame in _walk_frames() if frame.f_code is code)
    return next((frame.f_locals["strict"] for frame in frames), False)


def _mark_call(module_name: str, function_name: str, mark: str) -> bool | None:
    """Returns whether the innermost such call already had `mark`, or None if none is running."""
    for module, frame in _walk_frames():
        if module == module_name and frame.f_code.co_name == function_name:
            has_mark, frame.f_locals[mark] = mark in frame.f_locals, True
            return has_mark
    return None


def is_later_in_generate(mark: str) -> bool:
    """Returns whether the running `generate` of Transformers has made this call before."""
    return _mark_call("transformers.generation.utils", "generate", mark) is True


def is_first_in_trainer(mark: str) -> bool:
    """Returns whether `Trainer.train` is running, and has not made this call before."""
    return _mark_call(_TRAINER_MODULE, "train", mark) is False
