//! Schema files.

use syncsim_generator::schema_file::parse_schema;

pub fn check_input(input: &[u8]) {
    if let Ok(text) = str::from_utf8(input) {
        _ = parse_schema("schema.toml", text).map_err(|error| error.to_string());
    }
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    vec![
        include_bytes!("../../../../adapters/automerge/schema.toml").into(),
        include_bytes!("../../../../crates/syncsim-relay/tests/schema/schema.toml").into(),
        include_bytes!("../../../../examples/schema/python/schema.toml").into(),
    ]
}
