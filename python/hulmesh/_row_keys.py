"""Identifies the rows that a rank has received, across dispatches of the same tokens."""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from hulmesh._arrays import Array, convert_from_numpy, convert_to_numpy
from hulmesh.results import ReceivedTokens

# Per received row, ascending: its source rank in the high bits and its token index in the low bits.
RowKeys: TypeAlias = NDArray[np.int64]


def make_row_keys(received: ReceivedTokens) -> RowKeys:
    return received.source_ranks.numpy().astype(np.int64) << 32 | received.token_indexes.numpy()


def arrange_rows(rows: Array, keys: RowKeys, output_keys: RowKeys, fill_value: int = 0) -> Array:
    """Returns the row of each of `output_keys`, with `fill_value` for absent rows.

    The keys differ only after a fault, which can remove a source's rows or move rows to a replica.
    """
    if np.array_equal(keys, output_keys):
        return rows
    array = convert_to_numpy(rows, "rows")
    output = np.full((len(output_keys), array.shape[1]), fill_value, array.dtype)
    indexes = np.flatnonzero(np.isin(output_keys, keys))
    output[indexes] = array[np.searchsorted(keys, output_keys[indexes])]
    return convert_from_numpy(output, as_tensor=True)
