"""Runs the function of `hulmesh bench --expert` on batches that arrive on standard input, a socket.

A request is int32 layer, expert and row count, and then the dispatch rows. A reply is the uint16
length of an error message, and then the message or, if it is empty, the BF16 rows. One reply
without rows reports the import of the function.
"""

import os
import pkgutil
import signal
import struct
import sys
import traceback
from typing import Any, BinaryIO

from hulmesh._arrays import convert_bf16_rows, unpack_rows

_REQUEST_HEADER = struct.Struct("<iii")
_MAX_MESSAGE_BYTES = 1000


def _send_reply(stream: BinaryIO, error: Exception | None = None, rows: bytes = b"") -> None:
    text = "" if error is None else f"{type(error).__name__}: {error}"
    message = text.encode(errors="replace")[:_MAX_MESSAGE_BYTES]
    sys.stdout.flush()
    stream.write(struct.pack("<H", len(message)) + message + rows)
    stream.flush()


def _import_function(name: str) -> Any:
    function = pkgutil.resolve_name(name)
    if not callable(function):
        raise TypeError(f"{name} is not callable; expected module:function")
    return function


def serve_batches(function_name: str, hidden_size: str, row_bytes: str, dtype: str) -> None:
    """Returns when the benchmark closes the socket. The arguments come from the command line."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    element_count = int(hidden_size)
    with open(os.dup(0), "rb") as requests, open(os.dup(0), "wb") as replies:
        try:
            function = _import_function(function_name)
        except Exception as error:
            _send_reply(replies, error)
            return
        _send_reply(replies)
        has_printed_traceback = False
        while header := requests.read(_REQUEST_HEADER.size):
            layer, expert, row_count = _REQUEST_HEADER.unpack(header)
            packed = bytearray(requests.read(row_count * int(row_bytes)))
            try:
                output = function(layer, expert, unpack_rows(packed, dtype, element_count, False))
                rows = convert_bf16_rows(output, "the output", row_count, element_count)
            except Exception as error:
                if not has_printed_traceback:
                    traceback.print_exc()
                has_printed_traceback = True
                _send_reply(replies, error)
            else:
                _send_reply(replies, rows=rows.tobytes())
