//! Tells whether a program has failed because the host lacks a file of `/proc` or `/sys`.
//!
//! Most runtimes look for some of those files and fall back, so a lookup alone cannot be
//! `unsupported`. Nor can each later failure of the handler be: that would hide every crash of a
//! recovery. So the lookup must be the node's latest input, and the failure must show the connection.

use std::collections::BTreeSet;

/// How runtimes print `ENOENT`, in lowercase.
const ENOENT_TEXTS: [&str; 2] = ["enoent", "no such file"];
/// Further such texts. They are common in other errors too, so they count only with the path.
const AMBIGUOUS_TEXTS: [&str; 4] = ["nosuchfile", "not found", "notfound", "could not find"];

/// The lookups of files that are not simulated, since the running handler last read from the disk or
/// a socket.
pub struct MissingFiles {
    pub(super) paths: BTreeSet<String>,
    pub(super) latest_path: String,
    /// The thread of the latest lookup, until it makes a call that does not serve to report a failure.
    pub thread_id: Option<u32>,
    /// Whether the handler had printed anything before the latest lookup. A crash report looks for
    /// many such files after its first line.
    pub(super) has_earlier_output: bool,
    /// Whether a later lookup has failed for another kind of path, which an `ENOENT` may refer to.
    pub(super) has_other_missing_path: bool,
}

impl MissingFiles {
    /// Returns the path whose absence has caused the failure with `message`. `thread_id` is the thread
    /// that ran last.
    pub fn find_cause(&self, message: &str, thread_id: u32) -> Option<&str> {
        let lowercase_message = message.to_lowercase();
        let contains_any =
            |texts: &[&str]| texts.iter().any(|text| lowercase_message.contains(text));
        let names_enoent = contains_any(&ENOENT_TEXTS);
        let named_path = self.paths.iter().rfind(|path| message.contains(*path));
        if named_path.is_some() && (names_enoent || contains_any(&AMBIGUOUS_TEXTS)) {
            return named_path.map(String::as_str);
        }
        let is_immediate = self.thread_id == Some(thread_id) && !self.has_earlier_output;
        let is_unnamed_cause = names_enoent && !self.has_other_missing_path;
        (is_immediate || is_unnamed_cause).then_some(&self.latest_path)
    }
}
