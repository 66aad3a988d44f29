"""The futex operations and the polls on which libdispatch and priority-inheriting mutexes rely."""

import ctypes
import errno
import fcntl
import os
import select
import signal
import socket
import struct
import termios
import threading
import time
from collections.abc import Callable
from functools import partial

from probes import capture_outcome

libc = ctypes.CDLL(None, use_errno=True)
SYS_FUTEX = 202
WAIT, WAKE_OP, LOCK_PI, UNLOCK_PI, TRYLOCK_PI, WAIT_REQUEUE_PI, CMP_REQUEUE_PI, LOCK_PI2 = (
    0,
    5,
    6,
    7,
    8,
    11,
    12,
    13,
)
PRIVATE_FLAG, REALTIME_FLAG = 128, 256
WAITERS, OWNER_DIED, THREAD_ID_MASK = 1 << 31, 1 << 30, (1 << 30) - 1
SIOCOUTQNSD = 0x894B
Word = ctypes.c_uint32


def call_futex(
    word: Word, command: int, value: int = 0, argument: object = 0, *rest: object
) -> object:
    """`rest` has the second word's address and the last value."""
    arguments = [
        ctypes.c_long(item) if isinstance(item, int) else item for item in (argument, *rest)
    ]
    result = libc.syscall(SYS_FUTEX, ctypes.byref(word), command | PRIVATE_FLAG, value, *arguments)
    return result if result >= 0 else errno.errorcode[ctypes.get_errno()]


def describe_word(word: Word) -> object:
    owner = {0: "none", threading.get_native_id(): "caller"}.get(
        word.value & THREAD_ID_MASK, "other"
    )
    return owner, bool(word.value & WAITERS), bool(word.value & OWNER_DIED)


def wait_until_blocked(thread_id: int | None) -> None:
    """It waits first, because on Linux a thread that lacks the interpreter lock sleeps too."""
    while True:
        time.sleep(0.2)
        with open(f"/proc/self/task/{thread_id}/stat") as source:
            if source.read().rsplit(") ", 1)[1].startswith("S"):
                return


def start_blocked_thread(target: Callable[[], object]) -> threading.Thread:
    thread = threading.Thread(target=target)
    thread.start()
    wait_until_blocked(thread.native_id)
    return thread


def probe_priority_futex_without_contention() -> object:
    word = Word()
    commands = [
        UNLOCK_PI,
        LOCK_PI,
        LOCK_PI,
        TRYLOCK_PI,
        UNLOCK_PI,
        TRYLOCK_PI,
        LOCK_PI | REALTIME_FLAG,
        99,
    ]
    results = [(call_futex(word, command), describe_word(word)) for command in commands]
    abandoned_word = Word(OWNER_DIED)
    return (
        results,
        call_futex(Word(THREAD_ID_MASK), LOCK_PI),
        call_futex(abandoned_word, LOCK_PI),
        describe_word(abandoned_word),
    )


def probe_priority_futex_is_handed_over_in_order() -> object:
    word = Word(threading.get_native_id())
    results: list[object] = []

    def use_lock(index: int) -> None:
        results.append((index, call_futex(word, LOCK_PI), describe_word(word)))
        call_futex(word, UNLOCK_PI)

    threads = [start_blocked_thread(partial(use_lock, index)) for index in range(3)]
    # Neither a signal without SA_RESTART nor the end of another thread ends or reorders a wait.
    signal.signal(signal.SIGUSR1, lambda *_: None)
    signal.pthread_kill(threads[2].ident or 0, signal.SIGUSR1)
    start_blocked_thread(lambda: time.sleep(2)).join()
    wait_until_blocked(threads[2].native_id)
    results.append(describe_word(word))
    call_futex(word, UNLOCK_PI)
    for thread in threads:
        thread.join()
    return results, describe_word(word)


def probe_priority_futex_times_out_on_its_clock() -> object:
    word = Word(threading.get_native_id())
    results: list[object] = []

    def try_commands() -> None:
        results.append(call_futex(word, TRYLOCK_PI))
        for command, clock in [
            (LOCK_PI, time.CLOCK_REALTIME),
            (LOCK_PI2, time.CLOCK_MONOTONIC),
            (LOCK_PI2 | REALTIME_FLAG, time.CLOCK_REALTIME),
        ]:
            deadline = time.clock_gettime_ns(clock) + 20_000_000
            result = call_futex(word, command, 0, (ctypes.c_long * 2)(*divmod(deadline, 10**9)))
            results.append((result, time.clock_gettime_ns(clock) >= deadline))

    thread = threading.Thread(target=try_commands)
    thread.start()
    thread.join()
    return results, describe_word(word)


def probe_priority_futex_whose_owner_exits() -> object:
    word = Word()
    main_thread_id = threading.get_native_id()

    def hold_lock() -> None:
        call_futex(word, LOCK_PI)
        while not word.value & WAITERS:
            time.sleep(0.05)
        wait_until_blocked(main_thread_id)

    start_blocked_thread(hold_lock)
    return (
        call_futex(word, LOCK_PI),
        word.value & THREAD_ID_MASK == main_thread_id,
        bool(word.value & OWNER_DIED),
    )


def probe_requeue_to_priority_futex() -> object:
    condition, lock = Word(), Word()
    results: list[object] = []

    def wait_for_condition(index: int) -> None:
        results.append(
            (
                index,
                call_futex(condition, WAIT_REQUEUE_PI, 0, 0, ctypes.byref(lock)),
                describe_word(lock),
            )
        )
        call_futex(lock, UNLOCK_PI)

    def requeue_waiters(wake_count: int, expected: int) -> object:
        return call_futex(condition, CMP_REQUEUE_PI, wake_count, 9, ctypes.byref(lock), expected)

    counts = []
    for owner_id in [0, threading.get_native_id()]:
        lock.value = owner_id
        threads = [start_blocked_thread(partial(wait_for_condition, index)) for index in range(2)]
        counts += [requeue_waiters(2, 0), requeue_waiters(1, 1), requeue_waiters(1, 0)]
        if owner_id:
            call_futex(lock, UNLOCK_PI)
        for thread in threads:
            thread.join()
    return counts, results


def probe_futex_wake_after_operation() -> object:
    first, second = Word(), Word(5)
    results: list[object] = []
    # Each entry has the operation, its operand, the comparison and its bound.
    for operation, operand, comparison, bound in [
        (1, -2, 0, 4),
        (10, 4, 2, 0),
        (3, 1, 1, 19),
        (4, 7, 5, 19),
        (0, 0, 4, -1),
    ]:
        encoding = operation << 28 | comparison << 24 | (operand & 0xFFF) << 12 | bound & 0xFFF
        if not results:
            thread = start_blocked_thread(lambda: call_futex(second, WAIT, 5))
        results.append(
            (call_futex(first, WAKE_OP, 1, 1, ctypes.byref(second), encoding), second.value)
        )
    thread.join()
    return results


def probe_epoll_flags() -> object:
    def register_twice(first_mask: int, second_mask: int) -> object:
        with select.epoll() as epoll:
            added = capture_outcome(lambda: epoll.register(writer, first_mask))
            return (
                added,
                [events for _, events in epoll.poll(0)],
                capture_outcome(lambda: epoll.modify(writer, second_mask)),
            )

    writer = os.pipe()[1]
    exclusive = select.EPOLLOUT | select.EPOLLEXCLUSIVE
    masks = [(select.EPOLLOUT | 1 << bit, select.EPOLLOUT) for bit in range(32)]
    masks += [
        (select.EPOLLOUT, exclusive),
        (exclusive | select.EPOLLONESHOT, 0),
        (exclusive | select.EPOLLET, 0),
    ]
    return [register_twice(*pair) for pair in masks]


def probe_send_queue_of_idle_sockets() -> object:
    listener = socket.create_server(("127.0.0.1", 0))
    sockets = [
        listener,
        socket.create_connection(listener.getsockname()),
        socket.socket(),
        socket.socketpair()[0],
    ]
    return [
        capture_outcome(lambda: struct.unpack("i", fcntl.ioctl(item, request, bytes(4))))  # noqa: B023
        for item in sockets
        for request in [termios.TIOCOUTQ, SIOCOUTQNSD]
    ]


def probe_loop_on_writable_socket_lets_time_pass() -> object:
    results = []
    for method in ["select", "poll", "epoll"]:
        local, remote = socket.socketpair()
        poller = select.poll() if method == "poll" else select.epoll()
        poller.register(local, select.POLLOUT)
        threading.Timer(0.5, remote.send, [b"response"]).start()
        response: object = None
        while response in (None, "EAGAIN"):
            is_ready = select.select([], [local], [])[1] if method == "select" else poller.poll()
            assert is_ready
            response = capture_outcome(partial(local.recv, 99, socket.MSG_DONTWAIT))
        results.append(response)
    return results
