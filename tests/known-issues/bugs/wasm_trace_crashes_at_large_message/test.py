"""`trace` of a wasm build ends with `internal_error` at a message of 43 MB."""

from support.commands import run_syncsim
from support.files import insert_line_after, replace_text, write_file
from support.rust import build_engine, create_rust_template

# The backend ignores this message.
SEND_SOURCE = "context.send(connection, &vec![0; 43_000_000]);\n"


def test_behavior(is_control: bool) -> None:
    create_rust_template("")
    insert_line_after(
        "engine/src/client.rs", "= ConnectionState::Connected(connection);", SEND_SOURCE
    )
    ignored_case = "Event::Message { payload: [0, ..], .. } => {}\n"
    replace_text("engine/src/backend.rs", "Event::Message {", ignored_case + "Event::Message {")
    build_engine("native" if is_control else "wasm")
    write_file("scenario.toml", 'client_count = 1\nedit_count = 2\nduration = "1m"\n')
    arguments = "trace --seed 0 --engine engine.build --scenario scenario.toml --handler-timeout 2m"
    run_syncsim(arguments, expected=(0, 3)).expect_pass(symptom="internal_error")
