//! The calls of `inotify`.

use libc::{AT_FDCWD, EINVAL, IN_MASK_ADD, IN_MASK_CREATE};

use super::call::Call;
use crate::linux::kernel::description::Object;
use crate::linux::kernel::error::{CallResult, fail_with, require};
use crate::linux::kernel::file_tree::check_permission;
use crate::linux::kernel::watch_queue::WatchQueue;

impl Call<'_, '_> {
    /// `inotify_init1`.
    pub fn create_watch_queue(&mut self, flags: i32) -> CallResult {
        require(flags & !(libc::IN_CLOEXEC | libc::IN_NONBLOCK) == 0, EINVAL)?;
        let number = self.open_object(Object::WatchQueue(WatchQueue::default()), flags)?;
        let id = self.find_description_id(number as i32)?;
        self.kernel.watch_queues.push(id);
        Ok(number)
    }

    /// `inotify_add_watch`.
    pub fn add_watch(&mut self, number: i32, address: u64, mask: u32) -> CallResult {
        let has_conflict = mask & IN_MASK_ADD != 0 && mask & IN_MASK_CREATE != 0;
        require(mask != 0 && !has_conflict, EINVAL)?;
        self.find_watch_queue(number)?;
        let follows_link = mask & libc::IN_DONT_FOLLOW == 0;
        let mut path =
            self.walk_path(AT_FDCWD, &self.memory.read_string(address)?, follows_link)?;
        path.needs_directory |= mask & libc::IN_ONLYDIR != 0;
        self.find_entry(&path)?;
        check_permission(self.context, &path.text, libc::R_OK)?;
        self.find_watch_queue(number)?.add_watch(path.text, mask)
    }

    /// `inotify_rm_watch`.
    pub fn remove_watch(&mut self, number: i32, watch_id: i32) -> CallResult {
        require(
            self.find_watch_queue(number)?.remove_watch(watch_id),
            EINVAL,
        )?;
        let id = self.find_description_id(number)?;
        self.kernel.notify_watchers(id, libc::EPOLLIN);
        Ok(0)
    }

    fn find_watch_queue(&mut self, number: i32) -> CallResult<&mut WatchQueue> {
        match &mut self.find_description(number)?.object {
            Object::WatchQueue(queue) => Ok(queue),
            _ => fail_with(EINVAL),
        }
    }
}
