"""A connection that was reset keeps its port in `TIME_WAIT`."""

from support.probe import check_probe

SOURCE = """import errno, socket, time
address = ("127.0.0.1", 9000)
listener = socket.socket()
listener.bind(address)
listener.listen()
client = socket.create_connection(address)
listener.accept()[0].close()
STATEMENT
time.sleep(0.1)
client.close()
listener.close()
time.sleep(0.1)
try:
    socket.socket().bind(address)
    result = "bound"
except OSError as error:
    result = errno.errorcode[error.errno]
"""


def test_behavior(is_control: bool) -> None:
    if is_control:
        check_probe(SOURCE.replace("STATEMENT", ""), expected="EADDRINUSE", symptom="bound")
    else:
        source = SOURCE.replace("STATEMENT", 'client.send(b"x")')
        check_probe(source, expected="bound", symptom="EADDRINUSE")
