"""Loopback networks that concurrent tests do not share, since their clusters use the same ports."""

import contextlib
import random
import socket

_reservations = []


def reserve_loopback_network():
    """Returns the first three parts of an address, which no other caller gets until this exits."""
    reservation = socket.socket(socket.AF_UNIX)
    while True:
        network = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
        with contextlib.suppress(OSError):
            reservation.bind(f"\0hulmesh-test-network-{network}")
            _reservations.append(reservation)
            return network
