//! Removes the directories of the machine that compiled an engine from a result.
//!
//! Failure files are committed, and failure kinds are compared between machines.

use std::fmt;

use serde::{Deserialize, Serialize};
use syncsim_core::result::Outcome;

/// Rewrites every absolute source location in the text of `outcome`.
pub fn remove_machine_paths(outcome: &mut Outcome) {
    let texts = match outcome {
        Outcome::Pass => return,
        Outcome::Fail(violation) => {
            let violation = &mut **violation;
            let texts = [&mut violation.kind, &mut violation.message];
            texts.into_iter().chain(&mut violation.details).collect()
        }
        Outcome::HarnessError(error) => vec![&mut error.message],
    };
    for text in texts {
        *text = shorten_locations(text);
    }
}

pub fn shorten_locations(mut text: &str) -> String {
    let mut result = String::with_capacity(text.len());
    while let Some(end) = find_path_end(text) {
        let (head, tail) = text.split_at(end);
        match find_absolute_path_start(head) {
            Some(start) => {
                result += head[..start].trim_end_matches("file://");
                result += &shorten_path(&head[start..]);
            }
            None => result += head,
        }
        result += &tail[..1];
        text = &tail[1..];
    }
    result + text
}

pub(crate) fn has_source_location(text: &str) -> bool {
    find_path_end(text).is_some()
}

/// Returns true if whole components of `path` are `directory`, which ends with a slash.
pub fn is_in_directory(path: &str, directory: &str) -> bool {
    (path.match_indices(directory)).any(|(index, _)| index == 0 || path[..index].ends_with('/'))
}

/// Returns the index after the first file extension that a line number follows, as in `.rs:12` or
/// Python's `.py", line 12`.
fn find_path_end(text: &str) -> Option<usize> {
    let mut indexes = text.match_indices([':', '"']).map(|(index, _)| index);
    indexes.find(|&index| {
        let (head, tail) = text.split_at(index);
        let line_number = tail.strip_prefix(':').or(tail.strip_prefix("\", line "));
        let stem = head.trim_end_matches(|character: char| character.is_ascii_alphabetic());
        line_number.is_some_and(|digits| digits.starts_with(|digit: char| digit.is_ascii_digit()))
            && stem.len() < head.len()
            && stem.ends_with('.')
    })
}

/// Returns where the absolute path that ends `text` starts. A directory's name may contain spaces.
fn find_absolute_path_start(text: &str) -> Option<usize> {
    let mut indexes = text.rmatch_indices('/').map(|(index, _)| index);
    let start = indexes.find(|&index| {
        let prefix = &text[..index];
        prefix.is_empty() || prefix.ends_with([' ', '(', '"', '\n']) || prefix.ends_with("file://")
    })?;
    let separators = [" at ", ": ", "\n", "\""];
    (!separators
        .iter()
        .any(|separator| text[start..].contains(separator)))
    .then_some(start)
}

/// Returns an absolute `path` from the directory of its package on, and a relative one as it is.
pub fn shorten_path(path: &str) -> String {
    if !path.starts_with('/') {
        return path.into();
    }
    let components: Vec<&str> = path.split('/').filter(|name| !name.is_empty()).collect();
    let find_last = |names: &[&str]| {
        let mut windows = components.windows(names.len());
        windows.rposition(|window| window == names)
    };
    let start = if let Some(index) = find_last(&["registry", "src"]) {
        // The next directory names the registry's host.
        index + 3
    } else if let Some(index) = find_last(&["git", "checkouts"])
        && let [checkout, _revision, rest @ ..] = &components[index + 2..]
    {
        let (repository, _url_hash) = checkout.rsplit_once('-').unwrap_or((checkout, ""));
        return format!("{repository}/{}", rest.join("/"));
    } else if let Some(index) = find_last(&["node_modules"]).or(find_last(&["site-packages"])) {
        index + 1
    } else if let Some(index) = find_last(&["src"]) {
        index.saturating_sub(1)
    } else {
        components.len()
    };
    components[start.min(components.len().saturating_sub(1))..].join("/")
}

/// A resolved frame of a backtrace.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SourceFrame {
    pub function: String,
    /// `file:line`, if the runner has line tables, or `file:line:column` in minified code.
    pub location: Option<String>,
    /// False for frames of the standard library and of dependencies from a registry.
    pub is_engine_code: bool,
}

/// Returns `name` without its path and type arguments, which an inlined copy of a function lacks or varies.
pub fn find_unqualified_name(name: &str) -> Option<String> {
    let mut depth = 0_i32;
    let is_outside_brackets = |character: &char| {
        depth += i32::from(*character == '<');
        let is_outside = depth == 0;
        depth -= i32::from(*character == '>' && depth > 0);
        is_outside
    };
    let path: String = name.chars().filter(is_outside_brackets).collect();
    let mut segments = path.rsplit("::");
    (segments.find(|segment| !segment.is_empty() && !segment.starts_with('{'))).map(str::to_owned)
}

/// Parses `FILE:LINE` or `FILE:LINE:COLUMN`. The column is kept only if the line is minified code.
pub fn split_location(location: &str) -> Option<(&str, u32, Option<u32>)> {
    /// The TypeScript host has the same limit.
    const MAX_FORMATTED_COLUMN: u32 = 200;
    let (head, number) = split_number(location)?;
    Some(match split_number(head) {
        Some((file, line)) => (
            file,
            line,
            (number > MAX_FORMATTED_COLUMN).then_some(number),
        ),
        None => (head, number, None),
    })
}

fn split_number(text: &str) -> Option<(&str, u32)> {
    let (head, number) = text.rsplit_once(':')?;
    Some((head, number.parse().ok()?))
}

/// The inverse of [`split_location`].
pub fn join_location(file: &str, line: u32, column: Option<u32>) -> String {
    match column {
        Some(column) => format!("{file}:{line}:{column}"),
        None => format!("{file}:{line}"),
    }
}

impl SourceFrame {
    /// Returns the location without its line number.
    pub fn get_file(&self) -> Option<&str> {
        let location = self.location.as_deref()?;
        Some(split_location(location).map_or(location, |(file, ..)| file))
    }

    /// Returns the location's line number.
    pub fn get_line(&self) -> Option<u32> {
        Some(split_location(self.location.as_deref()?)?.1)
    }

    pub fn is_same_function(&self, other: &Self) -> bool {
        self.function == other.function && self.get_file() == other.get_file()
    }
}

impl fmt::Display for SourceFrame {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.location {
            Some(location) => write!(formatter, "{} at {location}", self.function),
            None => formatter.write_str(&self.function),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn locations_start_at_their_package() {
        for (text, expected) in [
            (
                "panic at /home/a b/.cargo/registry/src/host-1949/yrs-0.27.4/src/block.rs:12: no",
                "panic at yrs-0.27.4/src/block.rs:12: no",
            ),
            (
                "f at /c/git/checkouts/y-crdt-0a1b/9f3e/yrs/src/doc.rs:3",
                "f at y-crdt/yrs/src/doc.rs:3",
            ),
            (
                "error at /home/a/src/notes/sync/src/log/mod.rs:7 and /opt/x/src/a.rs:1",
                "error at sync/src/log/mod.rs:7 and x/src/a.rs:1",
            ),
            (
                "at run (file:///srv/app/node_modules/yjs/dist/yjs.mjs:4:9)",
                "at run (yjs/dist/yjs.mjs:4:9)",
            ),
            (
                "File \"/tmp/build-81/engine.py\", line 5",
                "File \"engine.py\", line 5",
            ),
        ] {
            assert_eq!(shorten_locations(text), expected);
        }
    }

    #[test]
    fn other_text_is_unchanged() {
        for text in [
            "panic at src/client.rs:12: cannot open /data/notes.db",
            "cannot open /data/notes.db at src/client.rs:12",
            "connect to ws://backend.test:8080/sync failed",
        ] {
            assert_eq!(shorten_locations(text), text);
        }
    }

    proptest! {
        #[test]
        fn location_does_not_depend_on_the_home_directory(home in "(/[a-z0-9é_.-]([a-z ]{0,5}_)?){1,4}") {
            prop_assume!(!home.contains(" at "));
            let text = format!("panic at {home}/.cargo/registry/src/host/a-1.0.0/src/lib.rs:3");
            prop_assert_eq!(shorten_locations(&text), "panic at a-1.0.0/src/lib.rs:3");
        }

        #[test]
        fn any_text_is_accepted_and_never_grows(text in "[ /:.\"(a1é\n]{0,24}") {
            prop_assert!(shorten_locations(&text).len() <= text.len());
        }
    }
}
