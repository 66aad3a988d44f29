//! Every call of `Context` works in a remote engine.

use std::fs;
use std::path::Path;

/// These only call other public methods, or are for the simulating runner alone.
const UNFORWARDED_METHODS: [&str; 7] = [
    "delete_value",
    "get_build_age",
    "put_value",
    "reborrow",
    "try_get_value",
    "try_read_file",
    "try_scan_prefix",
];

fn read_sources(directory: &Path, sources: &mut Vec<String>) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        match path.is_dir() {
            true => read_sources(&path, sources),
            false => sources.push(fs::read_to_string(path).unwrap()),
        }
    }
}

#[test]
fn each_public_method_is_forwarded_and_answered() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/simulator");
    let server = fs::read_to_string(directory.join("remote/server.rs")).unwrap();
    let mut sources = Vec::new();
    read_sources(&directory, &mut sources);
    let blocks = sources
        .iter()
        .flat_map(|source| source.split("\nimpl Context<'_> {").skip(1));
    let blocks = blocks.filter_map(|block| block.split("\n}\n").next());
    let methods: Vec<_> = blocks
        .flat_map(|block| block.split("pub fn ").skip(1))
        .collect();
    assert!(methods.len() > 80, "found only {} methods", methods.len());
    for method in methods {
        let name = method.split(['(', '<']).next().unwrap();
        let body = method.split("\n    }").next().unwrap();
        let is_forwarded = body.contains(&format!("self.{name}("))
            && body.contains("forward_call!")
            || body.contains("remote_link");
        let is_answered = [format!("\n    {name}("), format!("\"{name}\" =>")]
            .iter()
            .any(|pattern| server.contains(pattern));
        assert!(
            is_forwarded && is_answered || UNFORWARDED_METHODS.contains(&name),
            "`Context::{name}` needs a `forward_call!` and a row in remote/server.rs"
        );
    }
}
