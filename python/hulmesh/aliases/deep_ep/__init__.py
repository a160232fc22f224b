"""`hulmesh.deep_ep` under DeepEP's name."""

from hulmesh.deep_ep import *  # noqa: F403

from . import utils as utils
