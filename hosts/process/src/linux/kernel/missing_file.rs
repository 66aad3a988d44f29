//! Tells whether a program has failed because the host lacks a file of `/proc` or `/sys`.
//!
//! Most runtimes look for some of those files and fall back, so a lookup alone cannot be
//! `unsupported`. Nor can each later failure of the handler be: that would hide every crash of a
//! recovery. So the lookup must be the node's latest input, and the failure must show the connection.

use std::collections::BTreeSet;

use super::file_tree::is_within;
use super::state::Kernel;

/// How runtimes print `ENOENT`, in lowercase.
const ENOENT_TEXTS: [&str; 2] = ["enoent", "no such file"];
/// Further such texts. They are common in other errors too, so they count only with the path.
const AMBIGUOUS_TEXTS: [&str; 4] = ["nosuchfile", "not found", "notfound", "could not find"];

/// The lookups of files that are not simulated, since the running handler last read from the disk or
/// a socket.
pub struct MissingFiles {
    paths: BTreeSet<String>,
    latest_path: String,
    /// The thread of the latest lookup, until it makes a call that does not serve to report a failure.
    pub thread_id: Option<u32>,
    /// Whether the handler had printed anything before the latest lookup. A crash report looks for
    /// many such files after its first line.
    has_earlier_output: bool,
    /// Whether a later lookup has failed for another kind of path, which an `ENOENT` may refer to.
    has_other_missing_path: bool,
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

impl Kernel {
    /// Records that the thread `thread_id` has found nothing at `path`.
    pub fn record_missing_path(&mut self, thread_id: u32, path: &str) {
        let process_id = self.get_thread(thread_id).process_id;
        if !self.may_exist_on_linux(process_id, path) {
            if let Some(files) = &mut self.missing_files {
                files.has_other_missing_path = true;
            }
            return;
        }
        let earlier_files = self.missing_files.take();
        let mut paths = earlier_files.map_or_else(BTreeSet::new, |files| files.paths);
        paths.insert(path.to_owned());
        self.missing_files = Some(Box::new(MissingFiles {
            paths,
            latest_path: path.to_owned(),
            thread_id: Some(thread_id),
            has_earlier_output: self.output.has_handler_output,
            has_other_missing_path: false,
        }));
    }

    /// Returns true for a path of `/proc` or `/sys`, unless it names a process, a thread or a descriptor
    /// that does not exist.
    fn may_exist_on_linux(&self, process_id: u32, path: &str) -> bool {
        let Some(relative_path) = path.strip_prefix("/proc/") else {
            return is_within(path, "/sys");
        };
        let is_number = |name: &str| name.starts_with(|first: char| first.is_ascii_digit());
        match self.parse_task_path(process_id, path) {
            Some(task_path) => !["fd/", "task/"]
                .iter()
                .any(|prefix| task_path.name.starts_with(prefix)),
            None => !is_number(relative_path),
        }
    }
}
