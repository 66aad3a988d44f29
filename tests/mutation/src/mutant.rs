//! A mutant, and the key that identifies it across unrelated edits of its file.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Deserialize;

use crate::engine::Engine;

/// A key quotes at most this many characters of the replaced code.
const MAX_QUOTED_LENGTH: usize = 60;

/// Lines count from 1, and columns from 0 in characters.
#[derive(Clone, Copy, Deserialize)]
pub struct Position {
    pub line: usize,
    pub column: usize,
}

impl Position {
    /// Returns the byte offset of this position in `source`.
    pub fn find_offset(self, source: &str) -> usize {
        let previous_lines = source.split_inclusive('\n').take(self.line - 1);
        let line_offset: usize = previous_lines.map(str::len).sum();
        let previous_characters = source[line_offset..].chars().take(self.column);
        line_offset + previous_characters.map(char::len_utf8).sum::<usize>()
    }
}

/// The replacement of a byte range of a source file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mutation {
    pub range: Range<usize>,
    pub replacement: String,
    /// The enclosing Rust function.
    pub function_name: Option<String>,
}

/// An engine with one mutation.
#[derive(Clone, Debug)]
pub struct Mutant {
    /// The engine, file, function and source line, with the mutation as `«old → new»`.
    pub key: String,
    pub engine: Engine,
    /// The path of the mutated file, relative to `src`.
    pub path: String,
    /// The mutated content of that file.
    pub source: String,
}

/// Returns the mutants of the file `path`, in source order and without duplicates.
pub fn create_mutants(
    engine: Engine,
    path: &str,
    source: &str,
    mut mutations: Vec<Mutation>,
) -> Vec<Mutant> {
    mutations.sort_by_key(|mutation| {
        let Range { start, end } = mutation.range;
        (start, end, mutation.replacement.clone())
    });
    mutations.dedup();
    let mut key_counts = BTreeMap::<String, usize>::new();
    let mut mutants = Vec::new();
    for mutation in mutations {
        let mut key = format!("{engine} {path} {}", describe_mutation(source, &mutation));
        let key_count = key_counts.entry(key.clone()).or_default();
        *key_count += 1;
        if *key_count > 1 {
            key = format!("{key} #{key_count}");
        }
        let mut source = source.to_owned();
        source.replace_range(mutation.range, &mutation.replacement);
        mutants.push(Mutant {
            key,
            engine,
            path: path.to_owned(),
            source,
        });
    }
    mutants
}

fn describe_mutation(source: &str, mutation: &Mutation) -> String {
    let prefix = source[..mutation.range.start].rsplit('\n').next();
    let suffix = source[mutation.range.end..].split('\n').next();
    let mut original = collapse_whitespace(&source[mutation.range.clone()]);
    if let Some((length, _)) = original.char_indices().nth(MAX_QUOTED_LENGTH) {
        original.replace_range(length.., "…");
    }
    let function = mutation.function_name.iter().map(|name| format!("{name}:"));
    collapse_whitespace(&format!(
        "{} {}«{original} → {}»{}",
        function.collect::<String>(),
        prefix.unwrap_or_default(),
        mutation.replacement,
        suffix.unwrap_or_default(),
    ))
}

fn collapse_whitespace(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replace_additions(source: &str) -> Vec<Mutant> {
        let mutations = source.match_indices('+').map(|(offset, _)| Mutation {
            range: offset..offset + 1,
            replacement: "-".into(),
            function_name: Some("add".into()),
        });
        create_mutants(Engine::Reference, "a.rs", source, mutations.collect())
    }

    #[test]
    fn keys_are_unique_and_ignore_other_lines_and_indentation() {
        let expected = [
            "reference a.rs add: a «+ → -» b;",
            "reference a.rs add: a «+ → -» b; #2",
        ];
        for source in ["a + b;\na + b;", "// é\n    a + b;\nc();\n  a + b;\n"] {
            let keys = replace_additions(source)
                .into_iter()
                .map(|mutant| mutant.key);
            assert_eq!(keys.collect::<Vec<_>>(), expected);
        }
        assert_eq!(replace_additions("a + b + c")[1].source, "a + b - c");
    }

    #[test]
    fn columns_count_characters() {
        let position = Position { line: 2, column: 1 };
        assert_eq!(position.find_offset("é\né+"), 5);
    }
}
