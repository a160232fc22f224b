"""Adds the plug-in's flags to the caller's flags for vLLM, and overrides none of those."""

import argparse
import json
from typing import Any

from hulmesh.vllm import LOAD_FORMAT

# For each option, the flag that is added unless the caller has chosen a value.
_DEFAULT_FLAGS = {"dtype": "--dtype=bfloat16", "enforce_eager": "--enforce-eager"}


def complete_flags(
    parser: argparse.ArgumentParser, flags: list[str], reserved_names: tuple[str, ...] = ()
) -> list[str]:
    """Returns `flags` with the defaults. Exits if they set an option that the program sets itself.

    `parser` is vLLM's, which alone knows its abbreviations and its --config files.
    """
    reserved_names += ("load_format", "model_loader_extra_config")
    # argparse assigns no default to an attribute that exists.
    unset_values = argparse.Namespace(**dict.fromkeys((*_DEFAULT_FLAGS, *reserved_names)))
    values = vars(parser.parse_args(flags, unset_values))
    if values["load_format"] == LOAD_FORMAT:
        values["load_format"] = None
    for name in reserved_names:
        if values[name] is not None:
            parser.exit(
                2,
                f"{parser.prog} sets vLLM's --{name.replace('_', '-')} itself; remove "
                f"{values[name]!r} from the flags or the --config file\n",
            )
    return [*flags, *(flag for name, flag in _DEFAULT_FLAGS.items() if values[name] is None)]


def make_loader_flags(**options: Any) -> list[str]:
    """`options` are those of `EngineOptions`."""
    return [f"--load-format={LOAD_FORMAT}", f"--model-loader-extra-config={json.dumps(options)}"]
