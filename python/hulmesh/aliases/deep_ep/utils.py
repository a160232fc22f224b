"""The names that frameworks import from `deep_ep.utils`."""

from hulmesh.deep_ep import EventHandle, EventOverlap

__all__ = ["EventHandle", "EventOverlap"]
