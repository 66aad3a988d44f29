//! Passes the file operations of a node's processes to its `inotify` instances.

use libc::{IN_ATTRIB, IN_CREATE, IN_DELETE, IN_DELETE_SELF, IN_ISDIR, IN_MOVE};

use syncsim_core::engine::overlay::get_parent;

use super::description::{DescriptionId, Object};
use super::file_tree::is_within;
use super::readiness::READABLE;
use super::state::Kernel;
use super::watch_queue::WatchQueue;

/// Returns the flag that the events of a directory have.
pub fn get_type_flag(is_directory: bool) -> u32 {
    if is_directory { IN_ISDIR } else { 0 }
}

impl Kernel {
    /// Reports `mask` for the file or directory that the description `id` has open, if it has one.
    #[inline]
    pub fn report_description_event(&mut self, id: DescriptionId, mask: u32) {
        if !self.watch_queues.is_empty()
            && let Some(path) = self.find_description_path(id)
        {
            let is_directory = matches!(self.descriptions[&id].object, Object::Directory(_));
            self.report_path_event(&path, mask | get_type_flag(is_directory), 0);
        }
    }

    /// Reports `mask` to the watches of the directory of `path`, and to those of `path` itself unless
    /// it is a change of the directory's entries.
    pub fn report_path_event(&mut self, path: &str, mask: u32, cookie: u32) {
        let name = path.rsplit('/').next().unwrap_or_default();
        let is_entry_change = mask & (IN_CREATE | IN_DELETE | IN_MOVE) != 0;
        self.change_watch_queues(|queue| {
            (!name.is_empty() && queue.offer_event(get_parent(path), mask, cookie, name))
                | (!is_entry_change && queue.offer_event(path, mask, 0, ""))
        });
    }

    pub fn report_removal(&mut self, path: &str, is_directory: bool) {
        self.end_watches(path, is_directory);
        self.report_path_event(path, IN_DELETE | get_type_flag(is_directory), 0);
    }

    pub fn report_rename(&mut self, source: &str, target: &str, is_directory: bool) {
        if source == target {
            return;
        }
        self.rename_count += 1;
        let type_flag = get_type_flag(is_directory);
        self.report_path_event(source, libc::IN_MOVED_FROM | type_flag, self.rename_count);
        self.report_path_event(target, libc::IN_MOVED_TO | type_flag, self.rename_count);
        self.end_watches(target, is_directory);
        let move_path = |path: &mut String| {
            if is_within(path, source) {
                path.replace_range(..source.len(), target);
            }
        };
        self.file_paths.values_mut().for_each(move_path);
        self.change_watch_queues(|queue| {
            (queue.watches.values_mut()).for_each(|watch| move_path(&mut watch.path));
            queue.offer_event(target, libc::IN_MOVE_SELF, 0, "")
        });
    }

    /// Call it when the inode at `path` has lost that name.
    fn end_watches(&mut self, path: &str, is_directory: bool) {
        self.file_paths.retain(|_, other| other != path);
        self.change_watch_queues(|queue| {
            let Some(watch_id) = queue.find_watch(path) else {
                return false;
            };
            if !is_directory {
                queue.offer_event(path, IN_ATTRIB, 0, "");
            }
            queue.offer_event(path, IN_DELETE_SELF, 0, "");
            queue.remove_watch(watch_id);
            true
        });
    }

    /// `change` returns true if it has queued an event.
    fn change_watch_queues(&mut self, change: impl Fn(&mut WatchQueue) -> bool) {
        for id in self.watch_queues.clone() {
            if let Object::WatchQueue(queue) = &mut self.get_description(id).object
                && change(queue)
            {
                self.notify_watchers(id, READABLE);
            }
        }
    }
}
