"""Gives a test a small file system, or a disk whose syncs it observes. Neither needs root."""

import ctypes
import os
from pathlib import Path

from support.commands import run_program
from support.files import FIXTURES
from support.outcome import UnavailableError

CLONE_NEWNS = 0x20000
CLONE_NEWUSER = 0x10000000


def mount_tmpfs(path: Path | str, size_mebibytes: int) -> None:
    """The mount is in a new user and mount namespace, so it ends with the test."""
    libc = ctypes.CDLL(None, use_errno=True)
    user_id = os.geteuid()
    group_id = os.getegid()
    options = f"size={size_mebibytes}m".encode()
    try:
        if libc.unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0:
            raise OSError(ctypes.get_errno(), "unshare failed")
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"{user_id} {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"{group_id} {group_id} 1")
        if libc.mount(b"tmpfs", os.fsencode(path), b"tmpfs", 0, options) != 0:
            raise OSError(ctypes.get_errno(), "mount failed")
    except OSError as error:
        raise UnavailableError(f"no tmpfs in a user namespace: {error}") from error


def limit_store_disk(size_mebibytes: int) -> None:
    """Moves the new data directory of store node 1 to a tmpfs."""
    identity_path = Path("farm/store-1/data/store.json")
    identity = identity_path.read_bytes()
    mount_tmpfs(identity_path.parent, size_mebibytes)
    identity_path.write_bytes(identity)


def build_sync_interposer() -> dict[str, str]:
    """Returns an environment that preloads fixtures/sync_interposer.c."""
    library = Path("sync_interposer.so").absolute()
    run_program("cc -shared -fPIC -o", library, FIXTURES / "sync_interposer.c")
    return os.environ | {"LD_PRELOAD": str(library)}
