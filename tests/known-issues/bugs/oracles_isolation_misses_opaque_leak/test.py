"""`isolation` passes without being untested if reversed bytes of a constant size leak."""

from support.commands import read_json
from support.engines import create_stdio_project, run_engine
from support.files import insert_line_after, replace_text, write_file
from support.outcome import check_outcome

SCENARIO = """client_count = 4
edit_count = 20
duration = "5m"
notebooks = [{ notebook_count = 2, member_count = 2 }]
"""
# After each reply, the backend sends the last 256 bytes of all records, which the client ignores.
LEAK_SOURCE = """        suffix = format_records(merged).encode().rjust(256)[-256:]
        snapshot = b"snapshot" + suffix[::STEP]
        emit_effect("send", connection=request["connection"], payload=b64encode(snapshot).decode())
"""
IGNORE_SOURCE = '        if b64decode(request["payload"]).startswith(b"snapshot"): return\n'


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    write_file("engine/scenario.toml", SCENARIO)
    path = "engine/engine.py"
    source = LEAK_SOURCE.replace("STEP", "1" if is_control else "-1")
    insert_line_after(path, 'send_records(request, request["connection"], visible)', source)
    insert_line_after(path, "def receive_records(", IGNORE_SOURCE)
    replace_text(path, "contract = {", 'contract = {"isolates_notebooks": True,')
    result = run_engine(2)
    is_untested = "isolation" in str(read_json("output/summary.json")["untested"])
    check_outcome(
        f"exit status {result.status}, and `isolation` is listed as untested: {is_untested}",
        is_correct=bool(result.find_line("leaked_value")) or is_untested,
        has_symptom=result.status == 0,
    )
