"""`unread_storage` fails a stateless backend that got no request."""

from pathlib import Path

from support.files import replace_text
from support.rust import create_log_engine, run_rust_engine


def test_behavior(is_control: bool) -> None:
    create_log_engine(__file__)
    # The backend reads its storage for each request, and not when it starts.
    replace_text(
        "engine/src/protocol.rs",
        "operations: load_state(context)?,\n            members",
        "operations: BTreeMap::new(),\n            members",
    )
    anchor = "let (mut confirmed_keys, mut rejected_keys)"
    replace_text(
        "engine/src/protocol.rs", anchor, f"self.operations = load_state(context)?;\n{anchor}"
    )
    option = "--engine-option backend_crash=on" if is_control else ""
    run_rust_engine(500, option, scenario=Path(__file__).with_name("scenario.toml")).expect_pass(
        symptom="unread_storage"
    )
