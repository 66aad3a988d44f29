//! Records the lookups that have found no file, as [`MissingFiles`].

use std::collections::BTreeSet;

use super::file_tree::is_within;
use super::missing_file::MissingFiles;
use super::state::Kernel;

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
