"""A peer's own ext4 file system on a loop device, which can lose power, fill up and roll back."""

import asyncio
import contextlib
import ctypes
import errno
import fcntl
import os
import struct
import subprocess
from pathlib import Path

CLONE_NEWNS = 0x00020000
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
VOLUME_BYTES = 1 << 30  # the image is sparse
HOST_RECORD_DIRECTORY = Path("/var/tmp")
UNMOUNT_TIMEOUT_SECONDS = 60


def enter_mount_namespace() -> None:
    """The kernel removes all later mounts and their loop devices when the last process exits."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        code = ctypes.get_errno()
        raise OSError(code, f"unshare(CLONE_NEWNS) failed: {os.strerror(code)}; it requires root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", HOST_RECORD_DIRECTORY], check=True)


async def run_program(*command: object) -> None:
    arguments = list(map(str, command))
    process = await asyncio.create_subprocess_exec(
        *arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    output, _ = await process.communicate()
    if process.returncode:
        raise OSError(f"{' '.join(arguments)} has failed: {output.decode()}")


class Volume:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._image = path.with_suffix(".image")
        self._snapshot = path.with_suffix(".snapshot")

    @property
    def has_snapshot(self) -> bool:
        return self._snapshot.exists()

    async def create_file_system(self, source_directory: Path) -> None:
        self.path.mkdir(parents=True)
        options = "-q", "-m", 0, "-I", 256, "-N", 16_384, "-J", "size=16", "-d", source_directory
        lazy = "-E", "lazy_journal_init=1"
        await run_program("mkfs.ext4", *options, *lazy, self._image, f"{VOLUME_BYTES // 1024}k")
        await self._mount()

    async def lose_power(self, takes_snapshot: bool = False) -> None:
        """Drop every write that has not reached the device. No process may use the volume."""
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            await asyncio.to_thread(fcntl.ioctl, descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)
        await self._unmount()
        if takes_snapshot:
            await run_program("cp", "--sparse=always", self._image, self._snapshot)
        await self._mount()

    async def restore_snapshot(self) -> None:
        """Inodes and birth times return too, so no witness on the volume reveals this."""
        await self._unmount()
        self._snapshot.replace(self._image)
        await self._mount()

    def fill_free_space(self) -> None:
        with (self.path / "filler").open("ab", buffering=0) as file:
            size = VOLUME_BYTES
            while size >= 1024:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    size //= 2

    def release_free_space(self) -> None:
        """The directory is synced, or a power loss would bring the filler back."""
        (self.path / "filler").unlink()
        descriptor = os.open(self.path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)

    async def _mount(self) -> None:
        # The journal is committed only by an fsync, and no rename implies a flush of the data.
        options = "loop,commit=600,noauto_da_alloc,noinit_itable"
        await run_program("mount", "-o", options, self._image, self.path)

    async def _unmount(self) -> None:
        """A gateway's workers, or a backup, can hold a file for a moment after the peer's end."""
        async with asyncio.timeout(UNMOUNT_TIMEOUT_SECONDS):
            while True:
                with contextlib.suppress(OSError):
                    return await run_program("umount", self.path)
                await asyncio.sleep(0.1)
