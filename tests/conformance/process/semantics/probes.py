"""Behavior of Linux that engines rely on. Each probe gets a new process and an empty directory."""

import ctypes
import errno
import fcntl
import mmap
import os
import resource
import select
import signal
import socket
import stat
import struct
import tempfile
import termios
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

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


def probe_stores_after_idle_comparisons() -> object:
    """The host protects a page again once it has stayed unchanged for some time."""
    descriptor = os.open("file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 3 * mmap.PAGESIZE)
    mapping = mmap.mmap(descriptor, 0)
    reader, writer = os.pipe()
    contents = []
    for value in (1, 2, 3):
        mapping[0] = value
        os.write(writer, bytes([value]))
        os.readv(reader, [memoryview(mapping)[mmap.PAGESIZE :]])
        run_in_child(partial(mapping.__setitem__, 2 * mmap.PAGESIZE, value))
        for _ in range(100):
            contents.append(os.pread(descriptor, len(mapping), 0)[:: mmap.PAGESIZE])
        mapping.resize(len(mapping) + 64 * mmap.PAGESIZE)
    return sorted({content[:4] for content in contents})


def probe_socket_options() -> object:
    stream = socket.socket()
    settings = {
        socket.SOL_SOCKET: [socket.SO_OOBINLINE, socket.SO_SNDLOWAT, socket.SO_PRIORITY, 999],
        socket.IPPROTO_TCP: [socket.TCP_NODELAY, socket.TCP_LINGER2, socket.TCP_KEEPCNT, 999],
        socket.IPPROTO_IP: [socket.IP_TTL, socket.IP_RECVTOS, socket.IP_MULTICAST_LOOP, 999],
    }
    outcomes = []
    for level, names in settings.items():
        for name in names:
            get_option = partial(stream.getsockopt, level, name)
            set_option = partial(stream.setsockopt, level, name, 5)
            outcomes.append(
                [capture_outcome(call) for call in (get_option, set_option, get_option)]
            )
    return outcomes


def probe_connection_states() -> object:
    listener = socket.create_server(("127.0.0.1", 0))
    client = socket.create_connection(listener.getsockname())
    server = listener.accept()[0]
    sockets = [socket.socket(), listener, client, server]
    states = [end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[0] for end in sockets]
    client.close()
    return states, server.recv(1), server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[0]


def probe_loopback_interface() -> object:
    address, netmask, mtu, hardware_address, index = 0x8915, 0x891B, 0x8921, 0x8927, 0x8933
    stream = socket.socket()
    return socket.if_indextoname(1), [
        capture_outcome(partial(fcntl.ioctl, stream, request, name.ljust(40, b"\0")))
        for request in (address, netmask, mtu, hardware_address, index)
        for name in (b"lo", b"absent")
    ]


def probe_copies_between_descriptors() -> object:
    source, target = (os.open(name, os.O_RDWR | os.O_CREAT) for name in ("source", "target"))
    os.pwrite(source, b"0123456789", 0)
    appender = os.open("target", os.O_WRONLY | os.O_APPEND)
    sender, receiver = (end.detach() for end in socket.socketpair())
    reader, writer = os.pipe()
    operations: list[Operation] = [
        partial(os.sendfile, sender, source, None, 4),
        partial(os.sendfile, sender, source, 8, 100),
        partial(os.sendfile, sender, source, 20, 100),
        partial(os.sendfile, sender, source, -1, 1),
        partial(os.sendfile, appender, source, 0, 1),
        partial(os.sendfile, reader, source, 0, 1),
        partial(os.splice, reader, target, 1, flags=os.SPLICE_F_NONBLOCK),
        partial(os.splice, receiver, writer, 5),
        partial(os.splice, source, writer, 2, offset_src=1),
        partial(os.splice, reader, target, 1, offset_src=0),
        partial(os.splice, source, target, 1),
        partial(os.splice, reader, target, 6, offset_dst=2),
        partial(os.copy_file_range, source, target, 3),
        partial(os.copy_file_range, source, appender, 3),
        partial(os.copy_file_range, source, writer, 3),
        partial(os.pread, target, 100, 0),
        partial(os.read, source, 100),
        partial(os.read, reader, 100),
        partial(os.read, receiver, 100),
    ]
    return [capture_outcome(operation) for operation in operations]


def probe_sendfile_waits_for_its_reader() -> object:
    content = bytes(range(256)) * 4096
    with open("file", "wb") as file:
        file.write(content)
    sender, receiver = socket.socketpair()
    wait_for_sender = start_child(lambda: sender.sendfile(open("file", "rb")))  # noqa: SIM115
    return receiver.recv(len(content), socket.MSG_WAITALL) == content, wait_for_sender()


def probe_shared_memory_device() -> object:
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        statuses = [os.stat(file.name), os.fstat(file.fileno()), os.stat("/var")]
        return [status.st_dev == os.stat("/dev/shm").st_dev for status in statuses]


def read_watch_events(queue: int) -> list[tuple[int, str, bool, bytes]]:
    events = []
    content = os.read(queue, 4096) if select.select([queue], [], [], 0)[0] else b""
    while content:
        watch, mask, cookie, length = struct.unpack_from("iIII", content)
        events.append((watch, hex(mask), cookie != 0, content[16 : 16 + length].rstrip(b"\0")))
        content = content[16 + length :]
    return events


def probe_inotify_events() -> object:
    def write_file(path: str) -> None:
        with open(path, "a") as file:
            file.write("text")

    all_events, only_directory, one_shot = 0xFFF, 1 << 24, 1 << 31
    queue = libc.inotify_init1(os.O_NONBLOCK)
    add_watch = partial(libc.inotify_add_watch, queue)
    operations: list[Operation] = [
        partial(add_watch, b".", all_events),
        partial(add_watch, b"absent", all_events),
        partial(write_file, "a"),
        partial(add_watch, b"a", all_events | only_directory),
        partial(add_watch, b"a", all_events),
        partial(os.rename, "a", "b"),
        partial(write_file, "b"),
        partial(os.chmod, "b", 0o600),
        partial(os.truncate, "b", 1),
        partial(os.unlink, "b"),
        partial(os.mkdir, "c"),
        partial(add_watch, b"c", all_events | one_shot),
        partial(os.symlink, "b", "c/d"),
        partial(os.unlink, "c/d"),
        partial(add_watch, b"c", all_events),
        partial(os.rmdir, "c"),
        partial(libc.inotify_rm_watch, queue, 1),
        partial(libc.inotify_rm_watch, queue, 1),
        partial(os.read, queue, 4096),
    ]
    return [(capture_outcome(operation), read_watch_events(queue)) for operation in operations]


def probe_inotify_wakes_its_reader() -> object:
    creation = 0x100
    queue = libc.inotify_init()
    libc.inotify_add_watch(queue, b".", creation)
    wait_for_reader = start_child(partial(os.read, queue, 16))
    os.mkdir("directory")
    return wait_for_reader(), fcntl.ioctl(queue, termios.FIONREAD, b"    "), os.read(queue, 32)


def probe_automatic_socket_name() -> object:
    sockets = [socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2)]
    for unnamed in sockets:
        unnamed.bind("")
    return [(name[0], len(name)) for name in {named.getsockname() for named in sockets}]


def probe_descriptor_links() -> object:
    descriptor = create_file("old")
    os.rename("old", "new")
    reader, writer = os.pipe()
    os.write(os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"text")
    return [
        os.path.relpath(os.readlink(f"/proc/self/fd/{descriptor}")),
        str(descriptor) in os.listdir("/proc/self/fd"),
        os.read(reader, 4),
        capture_outcome(partial(os.readlink, "/proc/self/fd/999")),
    ]


def probe_descriptor_link_of_unlinked_file() -> object:
    descriptor = create_file("file")
    os.unlink("file")
    os.write(descriptor, b"abc")
    results: list[object] = []
    for path in [f"/proc/self/fd/{descriptor}", f"/dev/fd/{descriptor}"]:
        reader = os.open(path, os.O_RDONLY)
        results += [os.read(reader, 9), capture_outcome(partial(os.write, reader, b"x"))]
        results += [os.stat(path).st_size, os.stat(path).st_nlink]
        os.write(os.open(path, os.O_WRONLY | os.O_TRUNC), b"de")
    return results, os.lseek(descriptor, 0, os.SEEK_CUR), os.pread(descriptor, 9, 0)


def probe_getifaddrs() -> object:
    def read_words(address: int) -> tuple[int, ...]:
        return struct.unpack("5Q", ctypes.string_at(address, 40))

    first_entry = ctypes.c_uint64()
    results: list[object] = [libc.getifaddrs(ctypes.byref(first_entry)), socket.if_nameindex()[0]]
    entry = first_entry.value
    while entry:
        entry, name, flags, address, mask = read_words(entry)
        if ctypes.string_at(name) == b"lo" and ctypes.string_at(address, 1)[0] == socket.AF_INET:
            results += [flags & 0xFFFF, ctypes.string_at(address, 8), ctypes.string_at(mask, 8)]
    return results


def probe_fsync_of_path_descriptor() -> object:
    return capture_outcome(partial(os.fsync, os.open(".", os.O_PATH)))


def probe_offset_of_reopened_descriptor() -> object:
    descriptor = create_file("reopened")
    os.write(descriptor, b"abc")
    return os.read(os.open(f"/dev/fd/{descriptor}", os.O_RDONLY), 9)


def probe_process_directories() -> object:
    if (child_id := os.fork()) == 0:
        os._exit(0)
    os.waitpid(child_id, 0)
    paths = [f"/proc/{os.getppid()}", f"/proc/{os.getppid()}/stat", f"/proc/{child_id}"]
    return [os.path.exists(path) for path in paths]


def probe_parent_death_signal() -> object:
    set_death_signal = 1
    reader, writer = os.pipe()

    def start_orphan() -> None:
        ready_reader, ready_writer = os.pipe()

        def wait_for_signal() -> None:
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
            libc.prctl(set_death_signal, signal.SIGUSR1)
            os.write(ready_writer, b"x")
            os.write(writer, b"%d" % signal.sigwait([signal.SIGUSR1]))

        start_child(wait_for_signal)
        os.read(ready_reader, 1)

    run_in_child(start_orphan)
    return os.read(reader, 9)


def probe_cycle_of_epoll_instances() -> object:
    first, second, third = [select.epoll() for _ in range(3)]
    first.register(second)
    second.register(third)
    return [
        capture_outcome(partial(outer.register, inner))
        for outer, inner in [(third, first), (first, third)]
    ]


def probe_write_from_beyond_a_mapped_file() -> object:
    descriptor = create_file("mapped")
    os.ftruncate(descriptor, 2 * mmap.PAGESIZE)
    views = [
        memoryview(mmap.mmap(descriptor, 0, flags)) for flags in [mmap.MAP_SHARED, mmap.MAP_PRIVATE]
    ]
    os.ftruncate(descriptor, 1)
    writer = os.pipe()[1]
    return [
        capture_outcome(partial(os.write, writer, view[offset : offset + 1]))
        for view in views
        for offset in [mmap.PAGESIZE - 1, mmap.PAGESIZE]
    ]


def probe_death_of_parent_thread() -> object:
    set_death_signal = 1
    ready_reader, ready_writer = os.pipe()
    waits: list[Callable[[], str]] = []

    def wait_for_signal() -> object:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        libc.prctl(set_death_signal, signal.SIGUSR1)
        os.write(ready_writer, b"x")
        return signal.sigwait([signal.SIGUSR1])

    def start_and_exit() -> None:
        waits.append(start_child(wait_for_signal))
        os.read(ready_reader, 1)

    thread = threading.Thread(target=start_and_exit)
    thread.start()
    thread.join()
    return waits[0]()


def probe_descriptor_limit() -> object:
    listener = socket.create_server(("127.0.0.1", 0))
    client = socket.create_connection(listener.getsockname())
    last_number = create_file("last")
    resource.setrlimit(resource.RLIMIT_NOFILE, (last_number + 1, last_number + 1))
    while capture_outcome(partial(os.dup, last_number)) != "EMFILE":
        pass
    operations: list[Operation] = [
        partial(create_file, "new"),
        partial(os.path.exists, "new"),
        listener.accept,
        partial(os.dup2, 1, last_number + 1),
        partial(os.close, last_number),
        os.pipe,
        lambda: listener.accept()[1] == client.getsockname(),
    ]
    return [capture_outcome(operation) for operation in operations]


def probe_status_of_zombie_and_start_times() -> object:
    start_time = time.time()
    child_id = os.fork()
    if child_id == 0:
        os._exit(0)
    os.waitid(os.P_PID, child_id, os.WEXITED | os.WNOWAIT)
    fields = Path(f"/proc/{child_id}/stat").read_text().rpartition(")")[2].split()
    boot_time = int(Path("/proc/stat").read_text().partition("btime")[2].split()[0])
    # Both files round down, `btime` to seconds.
    has_start_time = start_time - 2 < boot_time + int(fields[19]) / 100 < time.time() + 1
    exists_before_wait = os.path.exists(f"/proc/{child_id}")
    os.waitpid(child_id, 0)
    is_child = int(fields[1]) == os.getpid()
    return (
        fields[0],
        is_child,
        has_start_time,
        exists_before_wait,
        os.path.exists(f"/proc/{child_id}"),
    )
