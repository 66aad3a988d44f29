"""The service `database` accepts connections only from the address of the host in `sys.argv[2]`."""

import json
import os
import signal
import socket
import sys
import time

own_name, allowed_name = sys.argv[1:]
if own_name == "database":
    address = socket.create_server(("", 5000)).accept()[1][0]
    expected = socket.gethostbyname(allowed_name)
    kind = "accepted" if address == expected else "refused"
    error = {
        "kind": kind,
        "message": f"the peer has the address {address}, and {allowed_name} has {expected}",
    }
    os.write(3, json.dumps({"error": error}).encode() + b"\n")
elif own_name == allowed_name:
    time.sleep(1)
    connection = socket.create_connection(("database", 5000))
signal.pause()
