//! Reads source frames from the stack dump of a child process.

use std::path::Path;

use crate::source_path::{SourceFrame, join_location, split_location};

/// Parts of the paths of runtimes, SDKs and installed packages.
const LIBRARY_PATHS: [&str; 5] = ["node_modules/", ".syncsim/", "node:", "site-packages/", "<"];
/// Python prints the stack of every thread, and this line before that of the signaled one.
const PYTHON_THREAD_HEADING: &str = "Current thread ";

/// Returns the frames in `dump`. A path within `directory`, which has the build's files, becomes
/// relative.
pub fn parse_stack(dump: &str, directory: &Path) -> Vec<SourceFrame> {
    let dump = &dump[dump.rfind(PYTHON_THREAD_HEADING).unwrap_or(0)..];
    let lines = dump.lines().map(str::trim);
    let previous_lines = std::iter::once("").chain(lines.clone());
    let parse_frame = |(line, previous_line)| {
        let go_frame = parse_go_frame(line, previous_line);
        let (function, (file, line_number, column)) =
            (parse_python_frame(line).or_else(|| parse_javascript_frame(line))).or(go_frame)?;
        let file = Path::new(file.trim_start_matches("file://"));
        let file = file.strip_prefix(directory).unwrap_or(file);
        let location = join_location(&file.to_string_lossy(), line_number, column);
        let is_engine_code = match go_frame {
            // Go records the paths of the machine that compiled it.
            Some(_) => function.starts_with("main."),
            None => {
                file.is_relative()
                    && !LIBRARY_PATHS
                        .iter()
                        .any(|library| location.contains(library))
            }
        };
        Some(SourceFrame {
            function: function.to_owned(),
            location: Some(location),
            is_engine_code,
        })
    };
    lines.zip(previous_lines).filter_map(parse_frame).collect()
}

/// A function, and the result of [`split_location`].
type FrameParts<'a> = (&'a str, (&'a str, u32, Option<u32>));

/// Parses `File "FILE", line LINE in FUNCTION`, which in a traceback has a comma after the line.
fn parse_python_frame(line: &str) -> Option<FrameParts<'_>> {
    let (file, rest) = line.strip_prefix("File \"")?.rsplit_once("\", line ")?;
    let (line_number, function) = rest.split_once(" in ")?;
    Some((
        function,
        (file, line_number.trim_end_matches(',').parse().ok()?, None),
    ))
}

/// Parses `at FUNCTION (FILE:LINE)` and `at FILE:LINE`, with an optional column.
fn parse_javascript_frame(line: &str) -> Option<FrameParts<'_>> {
    let text = line.strip_prefix("at ")?;
    let named = text
        .strip_suffix(')')
        .and_then(|rest| rest.split_once(" ("));
    let (function, location) = named.unwrap_or(("anonymous function", text));
    Some((function, split_location(location)?))
}

/// Parses `FILE.go:LINE +OFFSET`, which follows `FUNCTION(ARGUMENTS)`.
fn parse_go_frame<'a>(line: &'a str, previous_line: &'a str) -> Option<FrameParts<'a>> {
    let location @ (file, ..) = split_location(line.split(' ').next()?)?;
    let (function, _) = previous_line.rsplit_once('(')?;
    file.ends_with(".go").then_some((function, location))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_frames(dump: &str) -> Vec<(String, bool)> {
        let frames = parse_stack(dump, "/build/files".as_ref()).into_iter();
        frames
            .map(|frame| (frame.to_string(), frame.is_engine_code))
            .collect()
    }

    #[test]
    fn parses_the_signaled_thread_of_python() {
        let dump = r#"Thread 0x01 (most recent call first):
  File "/build/files/other.py", line 3 in wait

Current thread 0x02 (most recent call first):
  File "/usr/lib/python3/queue.py", line 171 in get
  File "/build/files/sync/engine.py", line 42 in merge"#;
        let expected = [
            ("get at /usr/lib/python3/queue.py:171".into(), false),
            ("merge at sync/engine.py:42".into(), true),
        ];
        assert_eq!(list_frames(dump), expected);
    }

    #[test]
    fn parses_javascript_with_and_without_names_and_columns() {
        let dump = "Error: at noon\n at find (node_modules/a/b.js:1:20)\n at src/a.ts:7\n";
        let expected = [
            ("find at node_modules/a/b.js:1".into(), false),
            ("anonymous function at src/a.ts:7".into(), true),
        ];
        assert_eq!(list_frames(dump), expected);
    }

    #[test]
    fn minified_code_keeps_its_column() {
        let frames = parse_stack("at e (dist/a.js:2:4711)", "/".as_ref());
        assert_eq!(frames[0].to_string(), "e at dist/a.js:2:4711");
        assert_eq!(
            (frames[0].get_file(), frames[0].get_line()),
            (Some("dist/a.js"), Some(2))
        );
    }

    #[test]
    fn parses_go() {
        let dump = "time.Sleep(0x3e8)\n\t/go/src/runtime/time.go:195 +0x125\n\
                    main.(*Client).merge(0xc0)\n\t/app/main.go:12 +0x1d";
        let expected = [
            ("time.Sleep at /go/src/runtime/time.go:195".into(), false),
            ("main.(*Client).merge at /app/main.go:12".into(), true),
        ];
        assert_eq!(list_frames(dump), expected);
    }
}
