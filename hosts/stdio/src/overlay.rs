//! Lays the assets of a TypeScript build over the disk.

use std::collections::BTreeSet;

use syncsim_core::engine::Context;
use syncsim_core::engine::file_system::{OpenMode, StorageError, StorageResult};
use syncsim_core::engine::overlay::{Overlay, get_parent, list_child_names};

use crate::protocol::call::{AssetPaths, Call, CallAnswer, CallResult};

const EROFS: i32 = 30;

impl Overlay for AssetPaths {
    fn has_directory(&self, path: &str) -> bool {
        self.directories.contains(path)
    }

    fn has_file(&self, path: &str) -> bool {
        self.files.contains(path)
    }

    fn list_fixed_names(&self, path: &str) -> BTreeSet<String> {
        let paths = self.files.iter().chain(&self.directories);
        list_child_names(paths.map(String::as_str), path)
    }

    fn is_on_disk(&self, _: &str) -> bool {
        true
    }
}

impl AssetPaths {
    /// Returns the answer to `call`, or else prepares the disk for it. The child reads the assets itself.
    pub fn intercept_call(
        &self,
        context: &mut Context<'_>,
        call: &Call,
    ) -> StorageResult<Option<CallAnswer>> {
        let refusal = Ok(Some(CallAnswer::from_errno(EROFS)));
        let directory = match call {
            Call::list_directory { path } => {
                let names = self.list_directory(context, path)?;
                return Ok(Some(CallResult::Json(names.into()).into()));
            }
            Call::OpenPath { path, .. } if self.has_file(path) => return refusal,
            Call::remove_file { path } | Call::remove_directory { path }
                if self.is_read_only(path) =>
            {
                return refusal;
            }
            Call::rename_path { from, to } if self.is_read_only(from) || self.is_read_only(to) => {
                return refusal;
            }
            Call::create_directory { path } if self.is_read_only(path) => {
                return Err(StorageError::AlreadyExists);
            }
            Call::OpenPath { path, mode, .. } if *mode == OpenMode::Existing => path,
            Call::OpenPath { path, .. }
            | Call::create_directory { path }
            | Call::rename_path { to: path, .. } => get_parent(path),
            _ => return Ok(None),
        };
        self.prepare_directory(context, directory).map(|()| None)
    }
}
