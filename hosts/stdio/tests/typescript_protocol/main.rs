//! Generates the TypeScript SDK's messages, calls and contract from their Rust declarations, and checks
//! that the committed files are current. With `UPDATE_GENERATED_TYPES` set, it rewrites them.
//!
//! It reads the source, because serde's tracing sees neither documentation nor internally tagged enums.

mod binary;
mod calls;
mod contract;
mod messages;
mod syntax;

use std::path::Path;

const HEADER: &str = "\
/**
 * Generated from the Rust declarations. To update it, run
 * `UPDATE_GENERATED_TYPES=1 cargo test -p syncsim-stdio --test typescript_protocol`.
 */
";

fn assert_is_current(file_name: &str, content: &str) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../javascript/src");
    let path = directory.join(file_name);
    let expected = format!("{HEADER}\n{content}");
    if std::env::var_os("UPDATE_GENERATED_TYPES").is_some() {
        std::fs::write(&path, &expected).unwrap();
    }
    let actual = std::fs::read_to_string(&path).unwrap();
    assert!(actual == expected, "{file_name} is outdated:\n{HEADER}");
}

#[test]
fn generated_messages_are_current() {
    assert_is_current("host/messages.ts", &messages::generate_messages());
}

#[test]
fn generated_binary_messages_are_current() {
    assert_is_current(
        "host/binary-messages.ts",
        &binary::generate_binary_messages(),
    );
}

#[test]
fn generated_calls_are_current() {
    assert_is_current("generated-calls.ts", &calls::generate_calls());
}

#[test]
fn generated_contract_is_current() {
    assert_is_current("generated-contract.ts", &contract::generate_contract());
}
