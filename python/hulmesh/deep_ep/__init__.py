"""DeepEP's interfaces: replace `import deep_ep` with
`from hulmesh import deep_ep`. docs/deep-ep.md lists the differences."""

import torch

from hulmesh.deep_ep.buffer import Buffer, Config
from hulmesh.deep_ep.ep_buffer import EPBuffer, EPHandle
from hulmesh.deep_ep.events import EventHandle, EventOverlap

ElasticBuffer = EPBuffer
topk_idx_t = torch.int64

__all__ = [
    "Buffer",
    "Config",
    "EPBuffer",
    "EPHandle",
    "ElasticBuffer",
    "EventHandle",
    "EventOverlap",
    "topk_idx_t",
]
