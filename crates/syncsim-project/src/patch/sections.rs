//! Splits a patch that joins the output of `git diff` and of `diff -u`. The parser of each format skips the other.

const GIT_HEADER_PREFIX: &str = "diff --git ";

/// A run of file diffs in one format.
pub struct Section<'a> {
    pub text: &'a str,
    pub is_git_diff: bool,
}

/// Returns at least one section. Their texts concatenate to `text`.
pub fn split_sections(text: &str) -> Vec<Section<'_>> {
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    let mut sections = Vec::new();
    let (mut start_offset, mut offset) = (0, 0);
    let mut is_git_diff = None;
    // The latest `diff --git` line, until its `---` line.
    let mut git_header = None;
    // The old and new lines that the current hunk still has. Those may look like headers.
    let mut line_counts: [usize; 2] = [0, 0];
    let mut is_commit_message = false;
    for (index, &line) in lines.iter().enumerate() {
        let mut starts_git_diff = None;
        if line.starts_with(GIT_HEADER_PREFIX) {
            (git_header, starts_git_diff) = (Some(line), Some(true));
            (line_counts, is_commit_message) = ([0, 0], false);
        } else if line_counts != [0, 0] {
            for (count, other_prefix) in line_counts.iter_mut().zip(['+', '-']) {
                *count = count.saturating_sub((!line.starts_with([other_prefix, '\\'])).into());
            }
        } else if is_commit_message {
            is_commit_message = line != "---\n";
        } else if line.starts_with("From ") && line.ends_with(" Mon Sep 17 00:00:00 2001\n") {
            // `git format-patch` starts each commit with this fixed date.
            is_commit_message = true;
        } else if let Some(names) = parse_file_names(&lines[index..]) {
            // The git diff of a rename or a mode has no `---` line, so the next one may be another file's.
            let has_git_header = git_header
                .take()
                .is_some_and(|header: &str| names.iter().any(|name| header.contains(name)));
            starts_git_diff = Some(has_git_header);
        } else if let Some(counts) = parse_line_counts(line).filter(|_| is_git_diff.is_some()) {
            line_counts = counts;
        }
        if let Some(current) = starts_git_diff
            && is_git_diff.replace(current) == Some(!current)
        {
            sections.push(Section {
                text: &text[start_offset..offset],
                is_git_diff: !current,
            });
            start_offset = offset;
        }
        offset += line.len();
    }
    sections.push(Section {
        text: &text[start_offset..],
        is_git_diff: is_git_diff == Some(true),
    });
    sections
}

/// Returns the names of the `---` and `+++` lines with which `lines` starts.
fn parse_file_names<'a>(lines: &[&'a str]) -> Option<[&'a str; 2]> {
    let parse_name = |index: usize, prefix: &str| {
        let line: &'a str = lines.get(index)?;
        line.strip_prefix(prefix)?.split(['\t', '\n']).next()
    };
    Some([parse_name(0, "--- ")?, parse_name(1, "+++ ")?])
}

/// Returns the old and the new line count of a hunk header.
fn parse_line_counts(line: &str) -> Option<[usize; 2]> {
    let mut ranges = line.strip_prefix("@@ -")?.split(' ');
    let mut parse_count = || match ranges.next()?.split_once(',') {
        Some((_, count)) => count.parse().ok(),
        None => Some(1),
    };
    Some([parse_count()?, parse_count()?])
}
