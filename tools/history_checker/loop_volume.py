"""A file system of its own for a cluster, whose unsynced writes can be dropped. Requires root."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path
from typing import Self

IMAGE_BYTES = 16 << 30  # The image is sparse.
# From linux/ext4.h. The shutdown writes neither dirty pages nor the journal.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class LoopVolume:
    def __init__(self, mount_point: Path) -> None:
        self._image = mount_point.with_suffix(".img")
        self.mount_point = mount_point

    def __enter__(self) -> Self:
        self.mount_point.mkdir()
        with self._image.open("wb") as image:
            image.truncate(IMAGE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", self._image], check=True)
        self._mount()
        return self

    def __exit__(self, *exception: object) -> None:
        subprocess.run(["umount", "--lazy", self.mount_point], check=True)

    def _mount(self) -> None:
        subprocess.run(["mount", "-o", "loop", self._image, self.mount_point], check=True)

    def drop_unsynced_writes(self) -> None:
        """Recovers the file system as after a power loss. Open files of it get EIO."""
        if not self.mount_point.is_mount():
            raise OSError(f"{self.mount_point} is not mounted")
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)
        # The watchdog of a killed etcd member or another mount namespace may keep the stopped file
        # system alive, and its image with it.
        subprocess.run(["umount", "--lazy", self.mount_point], check=True)
        copy = self._image.with_suffix(".copy")
        subprocess.run(["cp", "--sparse=always", self._image, copy], check=True)
        copy.rename(self._image)
        self._mount()
