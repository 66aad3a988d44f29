//! The mode and the times of the disk's files.

use syncsim_core::engine::Context;
use syncsim_core::engine::file_system::{FileAttributes, Metadata};
use syncsim_core::engine::overlay::get_parent;

use super::clock::Clock;
use super::state::Kernel;
use super::timer::NANOS_PER_SECOND;
use crate::manifest::IMAGE_MODIFICATION_SECONDS;

/// The time of the build's files, and of those that no program of this host has written.
pub const IMAGE_NANOS: u64 = IMAGE_MODIFICATION_SECONDS as u64 * NANOS_PER_SECOND;

pub fn create_attributes(mode: u32, time: u64) -> FileAttributes {
    FileAttributes {
        mode,
        access_nanos: time,
        modification_nanos: time,
        change_nanos: time,
        link_target: None,
    }
}

pub fn get_attributes(context: &Context<'_>, metadata: Metadata) -> FileAttributes {
    let default_mode = match metadata.is_directory {
        true => libc::S_IFDIR | 0o700,
        false => libc::S_IFREG | 0o600,
    };
    (context.get_file_attributes(metadata.file))
        .unwrap_or_else(|| create_attributes(default_mode, IMAGE_NANOS))
}

impl Kernel {
    /// Sets the change time of a file to the wall clock, and then applies `change`.
    pub fn change_attributes(
        &self,
        context: &mut Context<'_>,
        metadata: Metadata,
        change: impl FnOnce(&mut FileAttributes),
    ) {
        let mut attributes = get_attributes(context, metadata);
        attributes.change_nanos = self.read_clock(Clock::Realtime);
        change(&mut attributes);
        context.set_file_attributes(metadata.file, attributes);
    }

    pub fn record_modification(&self, context: &mut Context<'_>, metadata: Metadata) {
        self.change_attributes(context, metadata, |attributes| {
            attributes.modification_nanos = attributes.change_nanos
        });
    }

    /// Updates the times of the directory in which `path` was added or removed.
    pub fn record_entry_change(&self, context: &mut Context<'_>, path: &str) {
        if let Ok(metadata) = context.get_path_metadata(get_parent(path)) {
            self.record_modification(context, metadata);
        }
    }
}
