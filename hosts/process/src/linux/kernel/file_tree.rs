//! The tree of paths: the build's files and the synthetic ones, laid over the device's disk.

use std::collections::BTreeSet;
use std::rc::Rc;

use libc::{ENOENT, ENOTDIR, EROFS};
use syncsim_core::engine::Context;
use syncsim_core::engine::file_system::{Metadata, StorageError};
use syncsim_core::engine::overlay::{Overlay, get_parent, list_child_names};

use super::attributes::get_attributes;
use super::description::{DescriptionId, Device, Object};
use super::error::{CallError, CallResult, fail_with, require};
use super::state::Kernel;
use super::synthetic_file::{HOME_DIRECTORY, TaskPath};
use crate::linux::image::{ImageEntry, ImageFile};
use crate::manifest::PROJECT_DIRECTORY;

/// The paths beneath these directories are on the device's disk.
pub const WRITABLE_DIRECTORIES: [&str; 7] = [
    PROJECT_DIRECTORY,
    "/data",
    "/dev/shm",
    "/home",
    "/run",
    "/tmp",
    "/var",
];
/// Linux keeps these in memory.
pub const VOLATILE_DIRECTORIES: [&str; 3] = ["/dev/shm", "/run", "/var/run"];
/// The other directories that always exist.
const STANDARD_DIRECTORIES: [&str; 13] = [
    "/",
    "/dev",
    "/etc",
    HOME_DIRECTORY,
    "/proc",
    "/proc/self",
    "/proc/self/fd",
    "/sys",
    "/var/cache",
    "/var/lib",
    "/var/log",
    "/var/run",
    "/var/tmp",
];
/// Linux follows at most this many symbolic links in one path.
const MAX_LINK_COUNT: usize = 40;

/// What a path names.
pub enum Entry {
    DiskFile(Metadata),
    ImageFile(Rc<ImageFile>),
    SyntheticFile(String),
    /// A directory is fixed if it exists even on an empty disk.
    Directory {
        is_fixed: bool,
    },
    Device(Device),
    /// A symbolic link. Only one on the disk has metadata.
    Link {
        target: String,
        metadata: Option<Metadata>,
    },
}

/// Returns true if `path` is `directory` or is beneath it.
pub fn is_within(path: &str, directory: &str) -> bool {
    (path.strip_prefix(directory)).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

pub fn is_on_disk(path: &str) -> bool {
    (WRITABLE_DIRECTORIES.iter()).any(|directory| is_within(path, directory))
}

/// Returns the descriptor that a path such as `/dev/fd/3` stands for.
pub fn parse_descriptor_path(path: &str) -> Option<i32> {
    match path.strip_prefix("/dev/")? {
        "stdin" => Some(0),
        "stdout" => Some(1),
        "stderr" => Some(2),
        name => name.strip_prefix("fd/")?.parse().ok(),
    }
}

fn list_standard_directories() -> impl Iterator<Item = &'static str> {
    WRITABLE_DIRECTORIES.into_iter().chain(STANDARD_DIRECTORIES)
}

impl Overlay for Kernel {
    fn has_directory(&self, path: &str) -> bool {
        match self.settings.image.find_entry(path) {
            Some(entry) => matches!(entry, ImageEntry::Directory),
            None => list_standard_directories().any(|directory| directory == path),
        }
    }

    fn has_file(&self, path: &str) -> bool {
        matches!(
            self.settings.image.find_entry(path),
            Some(ImageEntry::File(_) | ImageEntry::Link(_))
        )
    }

    fn list_fixed_names(&self, path: &str) -> BTreeSet<String> {
        let mut names = list_child_names(list_standard_directories(), path);
        names.extend(self.settings.image.list_names(path));
        names
    }

    fn is_on_disk(&self, path: &str) -> bool {
        is_on_disk(path)
    }
}

impl Kernel {
    /// Looks up a normalized path for the process `process_id`.
    pub fn find_entry(
        &self,
        context: &Context<'_>,
        process_id: u32,
        path: &str,
    ) -> CallResult<Entry> {
        match self.settings.image.find_entry(path) {
            Some(ImageEntry::File(file)) => return Ok(Entry::ImageFile(file)),
            Some(ImageEntry::Directory) => return Ok(Entry::Directory { is_fixed: true }),
            Some(ImageEntry::Link(target)) => {
                return Ok(Entry::Link {
                    target,
                    metadata: None,
                });
            }
            None => {}
        }
        if list_standard_directories().any(|directory| directory == path) {
            return Ok(Entry::Directory { is_fixed: true });
        } else if is_on_disk(path) {
            return Ok(match context.get_path_metadata(path)? {
                metadata if metadata.is_directory => Entry::Directory { is_fixed: false },
                metadata => match get_attributes(context, metadata).link_target {
                    Some(target) => Entry::Link {
                        target,
                        metadata: Some(metadata),
                    },
                    None => Entry::DiskFile(metadata),
                },
            });
        } else if let Some(target) = self.find_process_link(process_id, path) {
            return Ok(Entry::Link {
                target,
                metadata: None,
            });
        }
        match self.find_descriptor_object(process_id, path) {
            Some(Object::DiskFile(opened)) => {
                return Ok(Entry::DiskFile(context.get_handle_metadata(opened.handle)?));
            }
            Some(Object::SyntheticFile(content)) => {
                return Ok(Entry::SyntheticFile(
                    String::from_utf8_lossy(content).into(),
                ));
            }
            Some(&Object::Device(device)) => return Ok(Entry::Device(device)),
            _ => {}
        }
        let is_task_directory = self
            .parse_task_path(process_id, path)
            .is_some_and(|path| matches!(path.name, "" | "task" | "fd"));
        let is_zombie_directory = path
            .strip_prefix("/proc/")
            .is_some_and(|name| self.find_zombie(name).is_some());
        match path {
            _ if is_task_directory || is_zombie_directory => {
                Ok(Entry::Directory { is_fixed: true })
            }
            "/dev/ptmx" => Err(CallError::Unsupported("for a terminal".into())),
            "/dev/null" => Ok(Entry::Device(Device::Null)),
            "/dev/zero" => Ok(Entry::Device(Device::Zero)),
            "/dev/random" | "/dev/urandom" => Ok(Entry::Device(Device::Random)),
            _ => (self.generate_file(process_id, path))
                .map_or(fail_with(ENOENT), |text| Ok(Entry::SyntheticFile(text))),
        }
    }

    /// Returns the absolute `path` without symbolic links, `.` and `..`. Its last component need not
    /// exist, and is followed only if `follows_link`.
    pub fn walk_path(
        &self,
        context: &Context<'_>,
        process_id: u32,
        mut path: String,
        follows_link: bool,
    ) -> CallResult<String> {
        'expansion: for _ in 0..=MAX_LINK_COUNT {
            let mut resolved = String::with_capacity(path.len());
            let mut rest = path.as_str();
            while !rest.is_empty() {
                let name;
                (name, rest) = rest.split_once('/').unwrap_or((rest, ""));
                let parent_length = resolved.len();
                match name {
                    "" | "." => continue,
                    ".." => {
                        if is_on_disk(&resolved) {
                            let entry = self.find_entry(context, process_id, &resolved);
                            // A build omits the project's directories that hold no listed file.
                            let is_omitted =
                                entry.is_err() && resolved.starts_with(PROJECT_DIRECTORY);
                            require(
                                is_omitted || matches!(entry?, Entry::Directory { .. }),
                                ENOTDIR,
                            )?;
                        }
                        resolved.truncate(resolved.rfind('/').unwrap_or(0));
                        continue;
                    }
                    _ => resolved.extend(["/", name]),
                }
                // The links of a build lead only to files.
                let may_be_followed = match rest {
                    "" => follows_link,
                    _ => is_on_disk(&resolved) || resolved.starts_with("/proc/"),
                };
                if may_be_followed
                    && let Ok(Entry::Link { target, .. }) =
                        self.find_entry(context, process_id, &resolved)
                {
                    self.check_descriptor_link(process_id, &resolved, &target)?;
                    resolved.truncate(if target.starts_with('/') {
                        0
                    } else {
                        parent_length
                    });
                    path = format!("{resolved}/{target}/{rest}");
                    continue 'expansion;
                }
            }
            return Ok(if resolved.is_empty() {
                "/".into()
            } else {
                resolved
            });
        }
        fail_with(libc::ELOOP)
    }

    /// Returns what the process `process_id` has open under a path such as `/dev/fd/3`.
    pub fn find_descriptor_object(&self, process_id: u32, path: &str) -> Option<&Object> {
        let number = parse_descriptor_path(path)?;
        let descriptor = self.processes.get(&process_id)?.find_descriptor(number)?;
        Some(&self.descriptions[&descriptor.description].object)
    }

    /// Fails if the link at `path` leads to an unlinked file of another process, since `target` then names a
    /// descriptor of the process `process_id`.
    fn check_descriptor_link(&self, process_id: u32, path: &str, target: &str) -> CallResult<()> {
        if let Some(owner) = self.parse_task_path(process_id, path)
            && owner.process_id != process_id
            && let Some(Object::DiskFile(_)) = self.find_descriptor_object(owner.process_id, target)
        {
            let text = "with the descriptor of an unlinked file of another process";
            return Err(CallError::Unsupported(text.into()));
        }
        Ok(())
    }

    /// Returns the target of a path such as `/proc/self/exe`.
    fn find_process_link(&self, process_id: u32, path: &str) -> Option<String> {
        let TaskPath {
            process_id, name, ..
        } = self.parse_task_path(process_id, path)?;
        let process = &self.processes[&process_id];
        match name {
            "exe" => Some(process.executable_path.clone()),
            "cwd" => Some(process.working_directory.clone()),
            _ => {
                let number = name.strip_prefix("fd/")?.parse().ok()?;
                let path = self.find_description_path(process.find_descriptor(number)?.description);
                Some(path.unwrap_or_else(|| format!("/dev/fd/{number}")))
            }
        }
    }

    /// Returns the path of the file or directory that a description has open, unless that was removed.
    pub fn find_description_path(&self, id: DescriptionId) -> Option<String> {
        match &self.descriptions[&id].object {
            Object::DiskFile(opened) => self.file_paths.get(&opened.file).cloned(),
            Object::ImageFile(file) => Some(file.path.clone()),
            Object::Directory(directory) => Some(directory.path.clone()),
            _ => None,
        }
    }

    /// Returns the names in a directory.
    pub fn list_names(
        &self,
        context: &Context<'_>,
        process_id: u32,
        path: &str,
    ) -> CallResult<Vec<String>> {
        match self.parse_task_path(process_id, path) {
            Some(path) if path.name == "fd" => {
                let descriptors = self.processes[&path.process_id].descriptors.iter();
                return Ok(descriptors
                    .enumerate()
                    .filter_map(|(number, descriptor)| descriptor.map(|_| number.to_string()))
                    .collect());
            }
            Some(path) if path.name == "task" => {
                let thread_ids = self.list_thread_ids(path.process_id);
                return Ok(thread_ids.map(|id| id.to_string()).collect());
            }
            _ => {}
        }
        match self.list_directory(context, path) {
            // An open directory may have been removed.
            Err(StorageError::NotFound) => Ok(Vec::new()),
            result => Ok(result?),
        }
    }

    /// Checks that an entry may be added at `path`, and puts its directory on the disk.
    pub fn prepare_creation(
        &self,
        context: &mut Context<'_>,
        process_id: u32,
        path: &str,
    ) -> CallResult<()> {
        let parent = get_parent(path);
        let entry = self.find_entry(context, process_id, parent)?;
        require(matches!(entry, Entry::Directory { .. }), ENOTDIR)?;
        require(is_on_disk(parent), EROFS)?;
        check_permission(context, parent, libc::W_OK)?;
        Ok(self.prepare_directory(context, parent)?)
    }
}

/// Fails if `path` is on the disk, and its owner lacks one of `R_OK`, `W_OK` and `X_OK` in `access`.
pub fn check_permission(context: &Context<'_>, path: &str, access: i32) -> CallResult<()> {
    let Some(Ok(metadata)) = is_on_disk(path).then(|| context.get_path_metadata(path)) else {
        return Ok(());
    };
    check_file_permission(context, metadata, access)
}

/// Fails if the owner of a file lacks one of `R_OK`, `W_OK` and `X_OK` in `access`.
pub fn check_file_permission(
    context: &Context<'_>,
    metadata: Metadata,
    access: i32,
) -> CallResult<()> {
    let permissions = (get_attributes(context, metadata).mode >> 6) as i32;
    require(permissions & access == access, libc::EACCES)
}
