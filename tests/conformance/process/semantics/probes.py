"""Behavior of Linux that engines rely on. Each probe gets a new process and an empty directory."""

import ctypes
import errno
import fcntl
import mmap
import os
import select
import signal
import socket
import stat
import struct
import time
from collections.abc import Callable
from functools import partial

NO_RESULT = "no result"
PROBE_TIMEOUT_SECONDS = 120
libc = ctypes.CDLL(None)
Operation = Callable[[], object]


def capture_outcome(operation: Operation) -> object:
    try:
        return operation()
    except OSError as error:
        return errno.errorcode[error.errno or 0]


def start_child(operation: Operation) -> Callable[[], str]:
    """Returns the function that waits for the outcome of `operation` in a new process."""
    reader, writer = os.pipe()
    process_id = os.fork()
    if process_id == 0:
        try:
            signal.alarm(PROBE_TIMEOUT_SECONDS)
            os.write(writer, repr(capture_outcome(operation)).encode())
        finally:
            os._exit(0)
    os.close(writer)

    def wait_for_outcome() -> str:
        status = os.waitpid(process_id, 0)[1]
        return os.read(reader, 4096).decode() or f"{NO_RESULT}, status {status}"

    return wait_for_outcome


def run_in_child(operation: Operation) -> str:
    return start_child(operation)()


def create_file(path: str, mode: int = 0o666) -> int:
    return os.open(path, os.O_RDWR | os.O_CREAT, mode)


def probe_flock_of_directory_and_build_file() -> object:
    def lock_path(path: str, mode: int) -> None:
        fcntl.flock(os.open(path, os.O_RDONLY), mode | fcntl.LOCK_NB)

    paths = [".", __file__]
    for path in paths:
        lock_path(path, fcntl.LOCK_SH)
    modes = [fcntl.LOCK_SH, fcntl.LOCK_EX]
    return [run_in_child(partial(lock_path, path, mode)) for path in paths for mode in modes]


def probe_robust_mutex() -> object:
    mutex = ctypes.byref(ctypes.c_char.from_buffer(mmap.mmap(-1, 4096)))
    attributes = ctypes.create_string_buffer(8)
    libc.pthread_mutexattr_setpshared(attributes, 1)
    libc.pthread_mutexattr_setrobust(attributes, 1)
    libc.pthread_mutex_init(mutex, attributes)

    def exit_with_mutex() -> object:
        status = libc.pthread_mutex_lock(mutex)
        time.sleep(0.01)
        return status

    children = [start_child(exit_with_mutex) for _ in range(2)]
    return sorted(wait_for_outcome() for wait_for_outcome in children)


def probe_record_lock_deadlock() -> object:
    descriptor = create_file("locked")
    ends = socket.socketpair()

    def lock_both_bytes(index: int) -> None:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, index)
        ends[index].send(b"x")
        ends[index].recv(1)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1 - index)

    children = [start_child(partial(lock_both_bytes, index)) for index in range(2)]
    return sorted(wait_for_outcome() for wait_for_outcome in children)


def probe_record_lock_holder() -> object:
    descriptor = create_file("locked")
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    layout = struct.Struct("hhqqi4x")
    query = partial(fcntl.fcntl, descriptor, fcntl.F_GETLK, layout.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
    return run_in_child(lambda: layout.unpack(bytes(query()))[4] == os.getppid())


def probe_modification_times() -> object:
    def is_recent(path: str) -> bool:
        return abs(time.time() - os.stat(path).st_mtime) < PROBE_TIMEOUT_SECONDS

    descriptor = create_file("file")
    os.mkdir("directory")
    results: list[object] = [is_recent("file"), is_recent("directory")]
    changes: list[Operation] = [
        lambda: os.write(descriptor, b"x"),
        lambda: create_file("directory/entry"),
        lambda: os.rename("directory/entry", "entry"),
        lambda: os.chmod("file", 0o600),
        lambda: os.utime("directory"),
    ]
    for change in changes:
        for path in ("file", "directory"):
            os.utime(path, (1000, 2000))
        change()
        results += [is_recent(path) or os.stat(path).st_mtime for path in ("file", "directory")]
    return results


def probe_modes() -> object:
    os.umask(0o027)
    create_file("file", 0o444)
    os.fchmod(create_file("changed"), 0o751)
    os.mkdir("directory")
    os.mkfifo("fifo")
    socket.socket(socket.AF_UNIX).bind("socket")
    return [stat.filemode(os.stat(name).st_mode) for name in sorted(os.listdir())]


def probe_symbolic_links() -> object:
    os.makedirs("releases/1")
    os.symlink("releases/1", "current")
    os.symlink("loop", "loop")
    os.write(create_file("current/../file"), b"abc")
    return [
        os.readlink("current"),
        os.lstat("current").st_size,
        os.stat("releases/file").st_size,
        capture_outcome(lambda: os.stat("loop")),
        capture_outcome(lambda: os.open("current", os.O_NOFOLLOW)),
        capture_outcome(lambda: os.unlink("current")),
        sorted(os.listdir("releases")),
        os.path.islink("/proc/self/exe"),
    ]


def probe_renamed_directory() -> object:
    os.mkdir("old")
    descriptor = os.open("old", os.O_RDONLY)
    inode = os.fstat(descriptor).st_ino
    os.rename("old", "new")
    os.mkdir("child", dir_fd=descriptor)
    return os.listdir("new"), os.stat("new").st_ino == inode


def probe_private_mapping() -> object:
    descriptor = create_file("mapped")
    os.write(descriptor, b"o" * 8192)
    mapping = mmap.mmap(descriptor, 8192, mmap.MAP_PRIVATE)
    mapping[0:1] = b"p"
    os.pwrite(descriptor, b"n" * 8192, 0)
    return mapping[:2], mapping[4096:4098], os.pread(descriptor, 2, 0)


def probe_directory_order() -> object:
    for index in range(32):
        create_file(f"{index * 13 % 32:04}.log")
    return os.listdir() == sorted(os.listdir()), os.listdir() == os.listdir()


def probe_cpu_time_of_sleep() -> object:
    start = time.process_time()
    time.sleep(0.3)
    return time.process_time() - start < 0.25


def probe_timer_signals() -> object:
    numbers = {signal.SIGALRM, signal.SIGPROF}
    signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
    timer = ctypes.c_void_p()
    libc.timer_create(time.CLOCK_MONOTONIC, None, ctypes.byref(timer))
    libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 0, 1000), None)
    code = signal.sigwaitinfo(numbers).si_code
    signal.setitimer(signal.ITIMER_PROF, 0.0001)
    while not signal.sigpending():
        pass
    return code, signal.sigpending(), libc.timer_delete(timer)


def probe_asynchronous_input() -> object:
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGIO})
    sender, receiver = socket.socketpair()
    fcntl.fcntl(receiver, fcntl.F_SETFL, os.O_ASYNC)
    fcntl.fcntl(receiver, fcntl.F_SETOWN, os.getpid())
    return signal.sigpending(), sender.send(b"x"), signal.sigpending()


def probe_passed_descriptors() -> object:
    sender, receiver = socket.socketpair()
    reader, writer = os.pipe()
    sender.send(b"a")
    for payload in (b"b", b"c", b"d"):
        socket.send_fds(sender, [payload], [writer])
    os.close(writer)
    payload, [passed_writer], _, _ = socket.recv_fds(receiver, 10, 1)
    os.write(passed_writer, payload + b"|" + receiver.recv(10))
    os.close(passed_writer)
    receiver.close()
    return os.read(reader, 10), os.read(reader, 10)


def probe_full_pipe() -> object:
    _, writer = os.pipe()
    os.set_blocking(writer, False)
    while select.select([], [writer], [], 0)[1]:
        os.write(writer, bytes(select.PIPE_BUF))
    return "no write failed"


def probe_shared_port() -> object:
    first = socket.create_server(("127.0.0.1", 0), reuse_port=True)
    listeners = [first, socket.create_server(first.getsockname(), reuse_port=True)]
    clients = [socket.create_connection(first.getsockname()) for _ in range(50)]
    return len(clients), [len(select.select([listener], [], [], 60)[0]) for listener in listeners]
