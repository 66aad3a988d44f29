//! Keeps the shared mappings of a simulated file and its content on the disk alike.
//!
//! A `write` goes to both. The stores into mappings reach the disk's page cache before each effect after
//! which the node can crash, and at the end of each handler, so a process crash keeps them. When the disk
//! undoes changes, after a crash inside a handler or a failed sync, the mappings are reloaded from it.

use std::collections::btree_map::Entry;
use std::rc::Rc;

use syncsim_core::engine::file_system::Access;
use syncsim_core::engine::{Context, FileId};

use super::description::DiskFile;
use super::error::CallResult;
use super::futex::release_abandoned_futexes;
use super::state::Kernel;
use crate::linux::machine::platform::{PAGE_BYTES, ZERO_PAGE};
use crate::linux::machine::region::{Backing, Region};
use crate::linux::machine::shared_object::SharedObject;

impl Kernel {
    #[inline]
    pub fn find_mapped_file(&self, file: FileId) -> Option<Rc<SharedObject>> {
        let mapped_files = self.settings.mapped_files.borrow();
        mapped_files.get(&(self.settings.device, file))?.upgrade()
    }

    /// Returns the pages of a file, which all its shared mappings on this device have in common.
    pub fn map_file(
        &mut self,
        context: &mut Context<'_>,
        opened: DiskFile,
    ) -> CallResult<Rc<SharedObject>> {
        self.close_unmapped_files(context);
        if let Entry::Vacant(entry) = self.mapping_handles.entry(opened.file) {
            entry.insert(context.reopen_handle(opened.handle, Access::ReadWrite)?);
        }
        if let Some(object) = self.find_mapped_file(opened.file) {
            self.reload_mapped_files(context);
            return Ok(object);
        }
        let content = context.read_handle(opened.handle, 0, usize::MAX)?;
        let object = Rc::new(SharedObject::new(Some(opened.file), content.len() as u64));
        for (offset, page) in list_pages(content) {
            if !ZERO_PAGE.starts_with(page) {
                object.write_bytes(offset, page);
            }
        }
        let key = (self.settings.device, opened.file);
        (self.settings.mapped_files.borrow_mut()).insert(key, Rc::downgrade(&object));
        Ok(object)
    }

    /// Closes the files whose last regions have ended with their address space, or belonged to another node.
    fn close_unmapped_files(&mut self, context: &mut Context<'_>) {
        let mut handles = std::mem::take(&mut self.mapping_handles);
        handles.retain(|&file, &mut handle| {
            let is_mapped = self.find_mapped_file(file).is_some();
            if !is_mapped {
                // A handle is invalid only once the disk is gone.
                let _ = context.close_handle(handle);
            }
            is_mapped
        });
        self.mapping_handles = handles;
    }

    /// Passes the pages that were changed through mappings to the page cache.
    #[inline]
    pub fn flush_mapped_files(&self, context: &mut Context<'_>) {
        if self.mapping_handles.is_empty() {
            return;
        }
        for (&process_id, process) in self.processes.iter() {
            let mut has_stores = false;
            process.memory.visit_stores(|file, offset, page| {
                // A handle is invalid only once the disk is gone.
                let handle = self.mapping_handles[&file];
                let has_changed = context.store_mapped_pages(handle, offset, page) == Ok(true);
                has_stores |= has_changed;
                has_changed
            });
            if has_stores {
                self.record_robust_owners(process_id);
            }
        }
    }

    /// Call it when the device's disk may have undone changes.
    pub fn invalidate_mapped_files(&self) {
        for ((device, _), object) in self.settings.mapped_files.borrow().iter() {
            if let Some(object) = object.upgrade().filter(|_| *device == self.settings.device) {
                object.is_stale.set(true);
            }
        }
    }

    /// Gives the invalidated files that this node maps the content of the disk.
    #[inline]
    pub fn reload_mapped_files(&self, context: &mut Context<'_>) {
        for (&file, &handle) in &self.mapping_handles {
            if let Some(object) = self.find_mapped_file(file)
                && object.is_stale.take()
                && let Ok(content) = context.read_mapped_pages(handle)
            {
                object.set_length(content.len() as u64);
                let mut buffer = [0; PAGE_BYTES as usize];
                for (offset, page) in list_pages(content) {
                    object.read_bytes(offset, &mut buffer[..page.len()]);
                    if !buffer.starts_with(page) {
                        object.write_bytes(offset, page);
                    }
                }
                release_abandoned_futexes(context, handle, &object);
            }
        }
    }

    /// Closes the files whose last regions have been unmapped. Their stores must have been flushed.
    pub fn release_regions(&mut self, context: &mut Context<'_>, regions: Vec<Region>) {
        for region in regions {
            if let Backing::Shared(object) | Backing::Private(object) = region.backing
                && let Some(file) = object.file
                && Rc::strong_count(&object) == 1
                && let Some(handle) = self.mapping_handles.remove(&file)
            {
                let _ = context.close_handle(handle);
            }
        }
    }
}

fn list_pages(content: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    let offsets = (0..).step_by(PAGE_BYTES as usize);
    offsets.zip(content.chunks(PAGE_BYTES as usize))
}
