"""If the contract lacks the acknowledgement level `backend`, an upload that a slow link delays for
hours beyond the settlement timeout passes in a notebook with one member."""

from support.category import Category
from support.engines import create_stdio_project, run_engine
from support.files import insert_line_after, replace_text, write_file

CATEGORY = Category.WRONG_PASS
SCENARIO = """edit_count = 4
duration = "1m"
swarm = false
network.bandwidth_bits_per_second = 1000
"""
CONTRACT = '"survived_faults": ["bandwidth_limit"], "acknowledgement_levels": ["local"],'
# The backend ignores the first line of a message. These 900,000 bytes take 2 hours at 1,000 bit/s.
PADDING_SOURCE = """        if not self.records:
            emit_effect("send", connection=self.connection, payload=encode_text("0" * 900_000))
"""


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    write_file("engine/scenario.toml", f"client_count = {2 if is_control else 1}\n{SCENARIO}")
    path = "engine/engine.py"
    insert_line_after(path, "def apply_edit(", PADDING_SOURCE)
    replace_text(path, 'self.defect != "no_ack"', "False")
    replace_text(path, "contract = {", "contract = {" + CONTRACT)
    run_engine(4).expect_failure()
