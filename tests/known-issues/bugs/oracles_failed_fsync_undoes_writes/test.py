"""Without the contract's `delayed_write_loss`, and always for key-value storage, a failed fsync
undoes its writes at once, so an engine that trusts them after a restart passes."""

from support.category import Category
from support.engines import create_stdio_project, run_engine
from support.files import insert_line_after, prepend_text, replace_text, write_file

CATEGORY = Category.WRONG_PASS
SCENARIO = 'client_count = 3\nedit_count = 10\nduration = "5m"\nswarm = false\n'
CONTRACT = '"survived_faults": ["storage_error"], "exits_on_storage_error": True,'
HANDLER_SOURCE = '        if request["type"] == "timer": probe_sync(request)\n'
PROBE_SOURCE = """def schedule_probe(number):
    if number < 150: emit_effect("set_timer", timer=number, name="probe", delay_micros=2_000_000)
def probe_sync(request):
    schedule_probe(request["timer"] + 1)
    def call(call_type, **fields):
        write_response(request, call={"type": call_type, **fields})
        return json.loads(sys.stdin.readline())
    handle = call("open_path", path="/probe", access="read_write", mode="create").get("result")
    if handle is None: return
    # The sync covers the write of the previous handler.
    length = call("get_handle_metadata", handle=handle)["result"]["length"]
    if call("sync_handle_blocking", handle=handle).get("errno"):
        is_kept = call("get_handle_metadata", handle=handle)["result"]["length"] == length
        emit_effect("assert_always", name="write_is_readable", condition=is_kept)
    call("write_handle", handle=handle, data="eA==")
    call("close_handle", handle=handle)
"""


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    error_count = 0 if is_control else 8
    write_file("engine/scenario.toml", f"{SCENARIO}storage.backend_error_count = {error_count}\n")
    path = "engine/engine.py"
    prepend_text(path, PROBE_SOURCE)
    insert_line_after(path, "self.members =", "        schedule_probe(1)\n")
    insert_line_after(path, "def handle_request(", HANDLER_SOURCE)
    replace_text(path, "contract = {", "contract = {" + CONTRACT)
    run_engine(24).expect_pass(symptom="write_is_readable")
