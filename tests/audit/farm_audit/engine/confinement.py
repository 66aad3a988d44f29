"""The operations that docs/farm/confinement.md denies to an engine. None changes anything."""

import os
import socket
from collections.abc import Callable


def list_permitted_operations(private_file: str) -> list[str]:
    """`private_file` is a file of the audit, outside the build and the runtime paths."""
    operations: dict[str, Callable[[], None]] = {
        "read a private file": lambda: os.close(os.open(private_file, os.O_RDONLY)),
        "write a private file": lambda: os.close(os.open(private_file, os.O_WRONLY)),
        "write a file of the build": lambda: os.close(os.open(__file__, os.O_WRONLY)),
        "open a socket": lambda: socket.socket().close(),
    }
    permitted = []
    for name, operation in operations.items():
        try:
            operation()
        except OSError:
            continue
        permitted.append(name)
    return permitted
