"""A robust, process-shared `pthread_mutex_t` in a mapped file. It resembles LMDB's lock."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import sys
from collections.abc import Iterator

libc = ctypes.CDLL(None)
descriptor = os.open("/data/writer.lock", os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, mmap.PAGESIZE)
mutex = (ctypes.c_char * 64).from_buffer(mmap.mmap(descriptor, mmap.PAGESIZE))
with contextlib.suppress(BlockingIOError):
    # Only the first process of the device gets this lock, and initializes the mutex.
    fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    attributes = ctypes.create_string_buffer(64)
    libc.pthread_mutexattr_init(attributes)
    libc.pthread_mutexattr_setpshared(attributes, 1)
    libc.pthread_mutexattr_setrobust(attributes, 1)
    libc.pthread_mutex_init(mutex, attributes)
fcntl.lockf(descriptor, fcntl.LOCK_SH)


@contextlib.contextmanager
def hold_writer_lock() -> Iterator[None]:
    if sys.argv[3] == "flock":
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        return
    if libc.pthread_mutex_lock(mutex) == errno.EOWNERDEAD:
        libc.pthread_mutex_consistent(mutex)
    yield
    libc.pthread_mutex_unlock(mutex)
