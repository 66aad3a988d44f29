"""Checks `is_unchanged` against a file that all tabs of a device append to. It does not sync."""

import json
import os

journal = os.open("/data/journal", os.O_RDWR | os.O_CREAT | os.O_APPEND)
previous_length = 0
for request in map(json.loads, os.fdopen(3, "rb")):
    length = os.fstat(journal).st_size
    response: dict[str, object] = {"result": None}
    if request["type"] == "apply_edit":
        os.write(journal, json.dumps(request).encode() + b"\n")
    elif request.get("is_unchanged") and length != previous_length:
        response = {"error": {"kind": "changed file", "message": ""}}
    elif request["type"] in ("list_items", "read_item", "read_notebook"):
        rows: dict[int, dict[str, dict[str, object]]] = {}
        for edit in map(json.loads, os.pread(journal, length, 0).splitlines()):
            if edit["notebook"] == request["notebook"]:
                arguments = edit["arguments"]
                row = rows.setdefault(arguments["row"], {"columns": arguments.get("columns")})
                if "column" in arguments:
                    row["columns"][arguments["column"]] = arguments["value"]
        results = {"list_items": list(rows), "read_item": rows.get(request.get("item"))}
        response = {"result": results.get(request["type"], rows)}
    else:
        continue
    previous_length = length
    os.write(3, json.dumps(response).encode() + b"\n")
