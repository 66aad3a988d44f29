"""An HTTP server that merges the rows of `POST /NOTEBOOK/push`, and serves `GET /NOTEBOOK/rows`."""

import json
from collections import defaultdict
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer

notebooks: defaultdict[str, dict[str, object]] = defaultdict(dict)


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        body = json.dumps(notebooks[self.path.split("/")[1]]).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        notebooks[self.path.split("/")[1]].update(json.loads(body))
        self.do_GET()


ThreadingTCPServer(("", 80), Handler).serve_forever(poll_interval=3600)
