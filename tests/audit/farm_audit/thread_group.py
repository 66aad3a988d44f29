"""The threads of a recording, which all end when one of them fails."""

import threading
from collections.abc import Callable, Iterable

from .program import AuditError, kill_running_commands


class ThreadGroup:
    """`errors` lists what ended the recording early, such as a crashed node or a stalled farm.

    `stop` ends the load, and `abort` also ends all retries.
    """

    def __init__(self) -> None:
        self.errors: list[str] = []
        self.stop = threading.Event()
        self.abort = threading.Event()

    def start_thread(self, function: Callable[[], None]) -> threading.Thread:
        def run_function() -> None:
            try:
                function()
            except Exception as error:
                if not self.abort.is_set():
                    self.errors.append(f"{type(error).__name__}: {error}")
                self.stop.set()
                self.abort.set()
                if not isinstance(error, AuditError):
                    raise

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def join_threads(self, threads: Iterable[threading.Thread]) -> None:
        for thread in threads:
            while thread.is_alive():
                if self.abort.is_set():
                    kill_running_commands()
                thread.join(0.1)

    def abort_threads(self) -> None:
        self.stop.set()
        self.abort.set()
        kill_running_commands()
