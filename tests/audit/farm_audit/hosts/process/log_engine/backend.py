"""Appends each request's edits to the log, and answers with the log from the request's cursor."""

import contextlib
import socket
import threading

from .edit_log import EditLog
from .transport import PORT, receive_message, send_message


def main() -> None:
    log, lock = EditLog("log"), threading.Lock()

    def serve_request(stream: socket.socket) -> None:
        with stream, contextlib.suppress(OSError, ValueError):
            request = receive_message(stream)
            with lock:
                log.append_edits(request["edits"])
                edits = log.edits[request["cursor"] :]
            send_message(stream, "HTTP/1.1 200 OK", edits)

    listener = socket.create_server(("0.0.0.0", PORT))
    while True:
        threading.Thread(target=serve_request, args=listener.accept()[:1]).start()


if __name__ == "__main__":
    main()
