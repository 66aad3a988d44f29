"""Probes of two services, `first` and `second`, that run on one device. Only `first` reports."""

import ctypes
import errno
import mmap
import os
import signal
import socket
import time

PORT = 7002
libc = ctypes.CDLL(None)


def map_shared_file() -> mmap.mmap:
    descriptor = os.open("/data/shared", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, mmap.PAGESIZE)
    return mmap.mmap(descriptor, 0)


def observe_mutex(_: str) -> str | None:
    """`second` holds a robust mutex from 1 s to 5 s, and then writes a file before its unlock."""
    mapping = map_shared_file()
    mutex = ctypes.byref(ctypes.c_char.from_buffer(mapping))
    start = time.monotonic()
    if socket.gethostname() == "second":
        log_descriptor = os.open("/data/log", os.O_WRONLY | os.O_CREAT)
        time.sleep(1)
        libc.pthread_mutex_lock(mutex)
        time.sleep(4)
        os.write(log_descriptor, b"commit")
        mapping[-1] = 1
        libc.pthread_mutex_unlock(mutex)
        signal.pause()
    attributes = ctypes.create_string_buffer(8)
    libc.pthread_mutexattr_setpshared(attributes, 1)
    libc.pthread_mutexattr_setrobust(attributes, 1)
    libc.pthread_mutex_init(mutex, attributes)
    time.sleep(2)
    result = errno.errorcode.get(libc.pthread_mutex_lock(mutex), "locked")
    return f"{result} at {time.monotonic() - start:.0f} s with {mapping[-1]}"


def observe_peer_name(_: str) -> str | None:
    """Returns the name of the address from which `second` connects."""
    if socket.gethostname() == "second":
        time.sleep(1)
        with socket.create_connection(("first", PORT)):
            signal.pause()
    address = socket.create_server(("", PORT)).accept()[1]
    return socket.gethostbyaddr(address[0])[0]
