//! Names the calls that need a tokio runtime, which a simulated node does not have.
//!
//! Such a call panics and fails the `engine_error` oracle. That reveals only one call per execution,
//! so [`find_tokio_calls`] lists those of a source file.
//! `tokio::sync`, `tokio::select!`, `tokio::join!` and `tokio::pin!` need no runtime and work.

/// Each path below `tokio` that needs a runtime, and its replacement. More specific paths are first.
const REPLACEMENTS: [(&str, &str); 14] = [
    ("spawn", "syncsim::runtime::spawn"),
    ("task::spawn_blocking", "a direct call"),
    ("task::spawn_local", "syncsim::runtime::spawn"),
    ("task::spawn", "syncsim::runtime::spawn"),
    ("task::JoinSet", "syncsim::runtime::spawn"),
    ("time::sleep_until", "syncsim::runtime::sleep"),
    ("time::sleep", "syncsim::runtime::sleep"),
    ("time::interval", "syncsim::runtime::sleep in a loop"),
    ("time::timeout_at", "syncsim::runtime::timeout"),
    ("time::timeout", "syncsim::runtime::timeout"),
    ("net", "syncsim::runtime::{connect, accept, send_request}"),
    ("fs", "syncsim::runtime::storage"),
    ("runtime", "syncsim::runtime::AsyncEngine"),
    ("main", "syncsim::define_main!"),
];

/// A use of a tokio item that needs a runtime.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokioCall {
    /// Starts at 1.
    pub line_number: usize,
    /// Such as `tokio::time::sleep`.
    pub path: String,
    /// What an engine calls instead.
    pub replacement: &'static str,
}

/// Lists the paths and imports in the Rust `source` that need a tokio runtime. The search is
/// textual: it skips line comments and expands `use` groups, but follows no alias or re-export.
pub fn find_tokio_calls(source: &str) -> Vec<TokioCall> {
    let lines = source
        .lines()
        .map(|line| line.split("//").next().unwrap_or(line));
    let code = lines.collect::<Vec<_>>().join("\n");
    let mut calls = Vec::new();
    for (offset, prefix) in code.match_indices("tokio::") {
        if code[..offset].ends_with(is_identifier_character) {
            continue;
        }
        let line_number = code[..offset].matches('\n').count() + 1;
        for path in expand_paths(&code[offset + prefix.len()..]) {
            let is_match = |(known, _): &&(&str, &str)| {
                (path.strip_prefix(known))
                    .is_some_and(|rest| rest.is_empty() || rest.starts_with(':'))
            };
            calls.extend(
                REPLACEMENTS
                    .iter()
                    .find(is_match)
                    .map(|(_, replacement)| TokioCall {
                        line_number,
                        path: format!("tokio::{path}"),
                        replacement,
                    }),
            );
        }
    }
    calls
}

fn is_identifier_character(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

/// Returns the path at the start of `code`, or all paths of the `use` group that starts there.
fn expand_paths(code: &str) -> Vec<String> {
    let mut paths = Vec::new();
    let mut path = String::new();
    // The length of `path` at each open brace.
    let mut prefix_lengths = Vec::new();
    let mut is_alias = false;
    for character in code.chars() {
        let prefix_length = prefix_lengths.last().copied();
        match (character, prefix_length) {
            _ if is_identifier_character(character) || character == ':' => {
                path.extend((!is_alias).then_some(character));
            }
            ('{', _) if path.is_empty() || path.ends_with("::") => prefix_lengths.push(path.len()),
            (',' | '}', Some(length)) => {
                paths.extend((path.len() > length).then(|| path.clone()));
                prefix_lengths.truncate(prefix_lengths.len() - usize::from(character == '}'));
                let Some(&length) = prefix_lengths.last() else {
                    return paths;
                };
                path.truncate(length);
                is_alias = false;
            }
            (_, Some(length)) => is_alias = path.len() > length,
            (_, None) => break,
        }
    }
    paths.push(path.trim_end_matches(':').to_owned());
    paths
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_paths_and_imports_that_need_a_runtime() {
        let source = "use tokio::{\n    sync::Mutex,\n    time::{sleep as wait, Duration, timeout},\n};\n\
            // tokio::spawn(comment)\n\
            tokio::spawn(task); my_tokio::spawn(task); tokio::select! {}\n\
            tokio::net::TcpStream::connect(address)";
        let calls = find_tokio_calls(source);
        let actual: Vec<_> = (calls.iter().map(|call| (call.line_number, &*call.path))).collect();
        let expected = [
            (1, "tokio::time::sleep"),
            (1, "tokio::time::timeout"),
            (6, "tokio::spawn"),
            (7, "tokio::net::TcpStream::connect"),
        ];
        assert_eq!(actual, expected);
    }
}
