"""The operations of a sequence. None waits, and each returns what is alike on every Linux."""

import fcntl
import mmap
import os
import random
import select
import socket
import stat
import struct
import termios
from collections.abc import Callable, Iterator
from collections.abc import Sequence as ItemSequence
from contextlib import contextmanager
from typing import TypeVar

Item = TypeVar("Item")

PATHS = ["a", "b", "d", "e", "d/a", "d/e", "d/e/a", "a/a"]
OPEN_FLAGS = [
    0,
    os.O_CREAT,
    os.O_CREAT,
    os.O_CREAT | os.O_EXCL,
    os.O_CREAT | os.O_TRUNC,
    os.O_APPEND,
]
EVENTS = select.POLLIN | select.POLLOUT | select.POLLRDHUP
LOCK_FORMAT = "hhqqq"
MAX_DESCRIPTOR_COUNT = 8


def connect_loopback() -> tuple[socket.socket, socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        ends = socket.create_connection(listener.getsockname()), listener.accept()[0]
    for end in ends:
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return ends


class Sequence:
    """The open descriptors of one sequence, which uses either files or streams."""

    def __init__(self, generator: random.Random) -> None:
        self.generator = generator
        self.arguments: list[object] = []
        self.descriptors: list[int] = []
        self.epoll = select.epoll()
        self.barrier = connect_loopback()
        self.operations: list[Callable[[], object]] = [
            *(self.read, self.read, self.write, self.write, self.write_vectors, self.close),
            *(self.duplicate, self.seek, self.get_status),
        ]
        if generator.random() < 0.5:
            self.operations += [
                *(self.open, self.open, self.open, self.create_directory, self.remove_directory),
                *(self.unlink, self.rename, self.list_directory, self.get_path_status, self.sync),
                *(self.read_at, self.write_at, self.truncate, self.lock_range, self.query_lock),
                *(self.lock_file, self.write_mapping),
            ]
        else:
            self.operations += [
                *(self.create_pipe, self.create_pair, self.connect, self.create_counter, self.poll),
                *(self.poll, self.shut_down, self.peek, self.count_unread, self.take_error),
                *(self.register, self.register, self.modify, self.unregister, self.wait_for_epoll),
            ]

    def choose(self, items: ItemSequence[Item]) -> Item:
        item = self.generator.choice(items)
        self.arguments.append(item)
        return item

    def choose_descriptor(self) -> int:
        if not self.descriptors:
            return os.dup(-1)
        return self.descriptors[self.choose(range(len(self.descriptors)))]

    def choose_bytes(self) -> bytes:
        length = self.choose([0, 1, 8, 8, 13, 100])
        return bytes([self.generator.randrange(1, 4)]).ljust(length, b"\0")[:length]

    @contextmanager
    def borrow_socket(self) -> Iterator[socket.socket]:
        borrowed = socket.socket(fileno=self.choose_descriptor())
        try:
            yield borrowed
        finally:
            borrowed.detach()

    def add_descriptors(self, *descriptors: int) -> int:
        for descriptor in descriptors:
            os.set_blocking(descriptor, False)
            self.descriptors.append(descriptor)
        while len(self.descriptors) > MAX_DESCRIPTOR_COUNT:
            os.close(self.descriptors.pop(0))
        return len(self.descriptors)

    def wait_for_loopback(self) -> None:
        """Returns once the kernel has handled the packets so far, and its answers to them."""
        for sender, receiver in [self.barrier, self.barrier[::-1]]:
            sender.send(b"x")
            receiver.recv(1)

    def close_all(self) -> None:
        for descriptor in self.descriptors:
            os.close(descriptor)
        for resource in (self.epoll, *self.barrier):
            resource.close()

    def read(self) -> object:
        return os.read(self.choose_descriptor(), self.choose([1, 8, 50, 500])).hex()

    def write(self) -> object:
        return os.write(self.choose_descriptor(), self.choose_bytes())

    def write_vectors(self) -> object:
        return os.writev(self.choose_descriptor(), [self.choose_bytes()[:8].ljust(8, b"\0"), b""])

    def close(self) -> None:
        descriptor = self.choose_descriptor()
        self.descriptors.remove(descriptor)
        os.close(descriptor)

    def duplicate(self) -> object:
        return self.add_descriptors(os.dup(self.choose_descriptor()))

    def seek(self) -> object:
        descriptor = self.choose_descriptor()
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            return None
        return os.lseek(descriptor, self.choose([-20, 0, 5, 5000]), self.choose([0, 1, 2]))

    def get_status(self) -> object:
        descriptor = self.choose_descriptor()
        status = os.fstat(descriptor)
        flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
        if stat.S_ISREG(status.st_mode) and flags & 0o100000:
            return flags, status.st_size, status.st_nlink
        return flags, stat.S_ISDIR(status.st_mode), stat.S_ISSOCK(status.st_mode)

    def open(self) -> object:
        flags = self.choose([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR])
        return self.add_descriptors(os.open(self.choose(PATHS), flags | self.choose(OPEN_FLAGS)))

    def create_directory(self) -> None:
        os.mkdir(self.choose(PATHS[2:]))

    def remove_directory(self) -> None:
        os.rmdir(self.choose(PATHS))

    def unlink(self) -> None:
        os.unlink(self.choose(PATHS))

    def rename(self) -> None:
        os.rename(self.choose(PATHS), self.choose(PATHS))

    def list_directory(self) -> object:
        with os.scandir(self.choose([".", *PATHS])) as entries:
            return sorted((entry.name, entry.is_dir()) for entry in entries)

    def get_path_status(self) -> object:
        status = os.stat(self.choose(PATHS) + self.choose(["", "", "/"]))
        return status.st_size if stat.S_ISREG(status.st_mode) else "directory"

    def sync(self) -> None:
        # A real sync is slow, and its result never differs.
        descriptor = self.choose_descriptor()
        if self.choose(range(20)) == 0:
            os.fdatasync(descriptor)

    def read_at(self) -> object:
        return os.pread(self.choose_descriptor(), 30, self.choose([0, 7, 4090, 9000])).hex()

    def write_at(self) -> object:
        return os.pwrite(self.choose_descriptor(), self.choose_bytes(), self.choose([0, 7, 4090]))

    def truncate(self) -> None:
        os.ftruncate(self.choose_descriptor(), self.choose([0, 10, 5000]))

    def choose_file(self) -> int:
        descriptor = self.choose_descriptor()
        return descriptor if stat.S_ISREG(os.fstat(descriptor).st_mode) else os.dup(-1)

    def choose_lock(self, kinds: list[int]) -> bytes:
        kind = self.choose(kinds)
        return struct.pack(LOCK_FORMAT, kind, 0, self.choose([0, 5, 10]), self.choose([0, 5]), 0)

    def lock_range(self) -> None:
        lock = self.choose_lock([fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK])
        fcntl.fcntl(self.choose_file(), self.choose([fcntl.F_SETLK, fcntl.F_OFD_SETLK]), lock)

    def query_lock(self) -> object:
        lock = self.choose_lock([fcntl.F_RDLCK, fcntl.F_WRLCK])
        lock = fcntl.fcntl(
            self.choose_file(), self.choose([fcntl.F_GETLK, fcntl.F_OFD_GETLK]), lock
        )
        return struct.unpack(LOCK_FORMAT, lock)[0] != fcntl.F_UNLCK

    def lock_file(self) -> None:
        operation = self.choose([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN])
        fcntl.flock(self.choose_file(), operation | fcntl.LOCK_NB)

    def write_mapping(self) -> object:
        descriptor = self.choose_file()
        length = os.fstat(descriptor).st_size
        if length == 0:
            return None
        flags = self.choose([mmap.MAP_SHARED, mmap.MAP_PRIVATE])
        with mmap.mmap(descriptor, length, flags) as mapping:
            mapping[length // 2] = self.choose(range(256))
            os.pwrite(descriptor, b"p", 0)
            return mapping[: int(flags == mmap.MAP_SHARED)], os.pread(descriptor, 1, length // 2)

    def create_pipe(self) -> object:
        return self.add_descriptors(*os.pipe())

    def create_pair(self) -> object:
        return self.add_descriptors(*(end.detach() for end in socket.socketpair()))

    def connect(self) -> object:
        return self.add_descriptors(*(end.detach() for end in connect_loopback()))

    def create_counter(self) -> object:
        return self.add_descriptors(os.eventfd(self.choose([0, 2]), self.choose([0, 1])))

    def poll(self) -> object:
        poller = select.poll()
        for descriptor in self.descriptors:
            poller.register(descriptor, EVENTS)
        return [(self.descriptors.index(number), events) for number, events in poller.poll(0)]

    def shut_down(self) -> None:
        with self.borrow_socket() as end:
            end.shutdown(socket.SHUT_WR)

    def peek(self) -> object:
        with self.borrow_socket() as end:
            return end.recv(20, socket.MSG_PEEK).hex()

    def count_unread(self) -> object:
        with self.borrow_socket() as end:
            return fcntl.ioctl(end, termios.FIONREAD, b"\0" * 4)

    def take_error(self) -> object:
        with self.borrow_socket() as end:
            return end.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)

    def choose_interest(self) -> int:
        events = self.choose([select.EPOLLIN, select.EPOLLOUT, EVENTS])
        return events | self.choose([0, 0, select.EPOLLONESHOT])

    def register(self) -> None:
        self.epoll.register(self.choose_descriptor(), self.choose_interest())

    def modify(self) -> None:
        self.epoll.modify(self.choose_descriptor(), self.choose_interest())

    def unregister(self) -> None:
        self.epoll.unregister(self.choose_descriptor())

    def wait_for_epoll(self) -> object:
        return sorted(events for _, events in self.epoll.poll(0))
