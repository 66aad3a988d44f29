//! The calls that take a path.

use libc::{AT_FDCWD, EEXIST, EINVAL, EISDIR, ENOENT, ENOTDIR, EROFS, O_CREAT, O_TRUNC};
use syncsim_core::engine::file_system::{Access, OpenMode};
use syncsim_core::engine::overlay::{Overlay, get_parent};

use super::call::Call;
use super::status::{PERMISSION_BITS, find_device_number};
use crate::linux::kernel::attributes::{create_attributes, get_attributes};
use crate::linux::kernel::clock::Clock;
use crate::linux::kernel::description::{Directory, DiskFile, Object};
use crate::linux::kernel::error::{CallError, CallResult, check_flags, fail_with, require};
use crate::linux::kernel::file_event::get_type_flag;
use crate::linux::kernel::file_tree::{
    Entry, check_file_permission, check_permission, is_within, parse_descriptor_path,
};

const OWN_THREAD_DIRECTORY: &str = "/proc/thread-self";
/// libc defines it as 0, but other runtimes pass it, and `F_GETFL` returns it.
const O_LARGEFILE: i32 = 0o100_000;
/// The flags that `F_GETFL` does not return.
const CREATION_FLAGS: i32 = O_CREAT | O_TRUNC | libc::O_EXCL | libc::O_NOCTTY;
const OPEN_FLAGS: i32 = CREATION_FLAGS
    | O_LARGEFILE
    | libc::O_WRONLY
    | libc::O_RDWR
    | libc::O_APPEND
    | libc::O_NONBLOCK
    | libc::O_SYNC
    | libc::O_DIRECT
    | libc::O_DIRECTORY
    | libc::O_NOFOLLOW
    | libc::O_NOATIME
    | libc::O_CLOEXEC
    | libc::O_PATH;

pub struct GuestPath {
    /// Absolute and normalized.
    pub text: String,
    /// Whether it ended in a slash.
    pub needs_directory: bool,
}

fn decode_path(bytes: &[u8]) -> CallResult<&str> {
    require(!bytes.is_empty(), ENOENT)?;
    require(bytes.len() < libc::PATH_MAX as usize, libc::ENAMETOOLONG)?;
    str::from_utf8(bytes)
        .map_err(|_| CallError::Unsupported("with a path that is not UTF-8".into()))
}

impl Call<'_, '_> {
    /// Reads the path at `address`, which is relative to the descriptor `directory`.
    pub fn resolve_path(&mut self, directory: i32, address: u64) -> CallResult<GuestPath> {
        self.walk_path(directory, &self.memory.read_string(address)?, true)
    }

    /// Like `resolve_path`, but it does not follow a symbolic link in the last component.
    pub fn resolve_link_path(&mut self, directory: i32, address: u64) -> CallResult<GuestPath> {
        self.walk_path(directory, &self.memory.read_string(address)?, false)
    }

    pub fn walk_path(
        &mut self,
        directory: i32,
        bytes: &[u8],
        follows_link: bool,
    ) -> CallResult<GuestPath> {
        let path = decode_path(bytes)?;
        let base = match directory {
            _ if path.starts_with('/') => "",
            AT_FDCWD => &self.get_process().working_directory,
            _ => match &self.find_description(directory)?.object {
                Object::Directory(directory) => &directory.path,
                _ => return fail_with(ENOTDIR),
            },
        };
        let mut absolute_path = format!("{base}/{path}");
        if is_within(path, OWN_THREAD_DIRECTORY) {
            let name = &path[OWN_THREAD_DIRECTORY.len()..];
            absolute_path = format!("/proc/{}/task/{}{name}", self.process_id, self.thread_id);
        }
        Ok(GuestPath {
            text: self.kernel.walk_path(
                self.context,
                self.process_id,
                absolute_path,
                follows_link,
            )?,
            needs_directory: path.ends_with('/') || path.ends_with("/."),
        })
    }

    pub fn find_entry(&mut self, path: &GuestPath) -> CallResult<Entry> {
        let entry = self
            .kernel
            .find_entry(self.context, self.process_id, &path.text);
        if matches!(entry, Err(CallError::Errno(ENOENT))) {
            self.kernel.record_missing_path(self.thread_id, &path.text);
        }
        let entry = entry?;
        require(
            !path.needs_directory || matches!(entry, Entry::Directory { .. }),
            ENOTDIR,
        )?;
        Ok(entry)
    }

    /// `openat`.
    pub fn open_path(&mut self, directory: i32, address: u64, flags: i32, mode: u32) -> CallResult {
        require(flags & libc::O_TMPFILE != libc::O_TMPFILE, libc::EOPNOTSUPP)?;
        check_flags(flags, OPEN_FLAGS)?;
        self.require_free_descriptors(1)?;
        let is_creation = flags & O_CREAT != 0;
        let is_exclusive = is_creation && flags & libc::O_EXCL != 0;
        let follows_link = !is_exclusive && flags & libc::O_NOFOLLOW == 0;
        let mut path =
            self.walk_path(directory, &self.memory.read_string(address)?, follows_link)?;
        require(!is_creation || !path.needs_directory, EISDIR)?;
        if let Some(number) = parse_descriptor_path(&path.text) {
            let id = self.find_description_id(number)?;
            // A file is opened anew, with its own offset.
            if let Some(file_path) = self.kernel.find_description_path(id) {
                path.text = file_path;
            } else if !self.kernel.get_description(id).object.is_seekable() {
                return self.duplicate_descriptor(number, 0, flags & libc::O_CLOEXEC != 0);
            }
        }
        let is_write = flags & (libc::O_WRONLY | libc::O_RDWR | O_TRUNC) != 0;
        let mut event = libc::IN_OPEN;
        let object = match self.find_entry(&path) {
            Err(CallError::Errno(ENOENT)) if is_creation => {
                self.create_entry(&path, libc::S_IFREG | mode & PERMISSION_BITS, None)?;
                Object::DiskFile(self.open_disk_file(&path.text, flags)?)
            }
            Err(error) => return Err(error),
            Ok(_) if is_exclusive => return fail_with(EEXIST),
            Ok(Entry::Directory { .. }) if is_write || is_creation => return fail_with(EISDIR),
            Ok(Entry::Directory { .. }) => Object::Directory(Directory {
                path: path.text,
                names: Vec::new(),
            }),
            Ok(_) if flags & libc::O_DIRECTORY != 0 => return fail_with(ENOTDIR),
            Ok(Entry::Link { .. }) => {
                return check_flags(flags & libc::O_PATH, 0).and(fail_with(libc::ELOOP));
            }
            Ok(Entry::DiskFile(metadata)) => {
                match get_attributes(self.context, metadata).mode & libc::S_IFMT {
                    libc::S_IFSOCK => return fail_with(libc::ENXIO),
                    // A reader waits for a writer, whose `open` is refused.
                    libc::S_IFIFO if !is_write && flags & libc::O_NONBLOCK == 0 => {
                        return Err(self.block([], true));
                    }
                    libc::S_IFIFO => return Err(CallError::Unsupported("of a FIFO".into())),
                    _ => {}
                }
                let is_read = flags & (libc::O_WRONLY | libc::O_PATH) == 0;
                let access = i32::from(is_read) * libc::R_OK + i32::from(is_write) * libc::W_OK;
                check_file_permission(self.context, metadata, access)?;
                if flags & O_TRUNC != 0 {
                    self.kernel.report_path_event(&path.text, libc::IN_OPEN, 0);
                    event = libc::IN_MODIFY;
                    match metadata.length {
                        0 => self.kernel.record_modification(self.context, metadata),
                        _ => _ = self.truncate_disk_file(&path.text, 0)?,
                    }
                }
                Object::DiskFile(self.open_disk_file(&path.text, flags)?)
            }
            Ok(Entry::Device(device)) => Object::Device(device),
            Ok(_) if is_write => return fail_with(EROFS),
            Ok(Entry::ImageFile(file)) => Object::ImageFile(file),
            Ok(Entry::SyntheticFile(text)) => Object::SyntheticFile(text.into_bytes()),
        };
        let number = self.open_object(object, flags & !CREATION_FLAGS | O_LARGEFILE)?;
        let id = self.find_description_id(number as i32)?;
        self.kernel.report_description_event(id, event);
        Ok(number)
    }

    /// `truncate`.
    pub fn truncate_path(&mut self, address: u64, length: i64) -> CallResult {
        require(length >= 0, EINVAL)?;
        let path = self.resolve_path(AT_FDCWD, address)?;
        match self.find_entry(&path)? {
            Entry::DiskFile(_) => self.truncate_disk_file(&path.text, length as u64),
            Entry::Directory { .. } => fail_with(EISDIR),
            _ => fail_with(EROFS),
        }
    }

    /// `mkdirat`.
    pub fn create_directory(&mut self, directory: i32, address: u64, mode: u32) -> CallResult {
        let path = self.resolve_link_path(directory, address)?;
        self.create_entry(&path, libc::S_IFDIR | mode & 0o1777, None)
    }

    /// `mknodat`.
    pub fn create_node(&mut self, directory: i32, address: u64, mode: u32) -> CallResult {
        let path = self.resolve_link_path(directory, address)?;
        match mode & libc::S_IFMT {
            0 => self.create_entry(&path, libc::S_IFREG | mode, None),
            libc::S_IFREG | libc::S_IFIFO | libc::S_IFSOCK => self.create_entry(&path, mode, None),
            _ => fail_with(libc::EPERM),
        }
    }

    /// `symlinkat`.
    pub fn create_link(&mut self, target: u64, directory: i32, address: u64) -> CallResult {
        let target = decode_path(&self.memory.read_string(target)?)?.to_owned();
        let path = self.resolve_link_path(directory, address)?;
        self.create_entry(&path, libc::S_IFLNK | 0o777, Some(target))
    }

    /// Adds a file of the type in `mode` to the disk.
    pub fn create_entry(
        &mut self,
        path: &GuestPath,
        mode: u32,
        link_target: Option<String>,
    ) -> CallResult {
        let is_directory = mode & libc::S_IFMT == libc::S_IFDIR;
        let entry = (self.kernel).find_entry(self.context, self.process_id, &path.text);
        require(entry.is_err(), EEXIST)?;
        require(is_directory || !path.needs_directory, ENOENT)?;
        (self.kernel).prepare_creation(self.context, self.process_id, &path.text)?;
        self.kernel.flush_mapped_files(self.context);
        if is_directory {
            self.context.create_directory(&path.text)?;
        } else {
            let handle =
                (self.context).open_path(&path.text, Access::Write, OpenMode::CreateNew)?;
            self.context.close_handle(handle)?;
        }
        let umask = if link_target.is_some() {
            0
        } else {
            self.get_process().umask as u32
        };
        let mut attributes =
            create_attributes(mode & !umask, self.kernel.read_clock(Clock::Realtime));
        attributes.link_target = link_target;
        let file = self.context.get_path_metadata(&path.text)?.file;
        self.context.set_file_attributes(file, attributes);
        let mask = libc::IN_CREATE | get_type_flag(is_directory);
        self.kernel.report_path_event(&path.text, mask, 0);
        self.kernel.record_entry_change(self.context, &path.text);
        Ok(0)
    }

    /// `unlinkat`.
    pub fn remove_path(&mut self, directory: i32, address: u64, flags: i32) -> CallResult {
        check_flags(flags, libc::AT_REMOVEDIR)?;
        let path = self.resolve_link_path(directory, address)?;
        self.check_mutable(&path)?;
        self.kernel.flush_mapped_files(self.context);
        match flags {
            0 => self.context.remove_file(&path.text)?,
            _ => self.context.remove_directory(&path.text)?,
        }
        self.kernel.report_removal(&path.text, flags != 0);
        self.kernel.record_entry_change(self.context, &path.text);
        Ok(0)
    }

    /// `renameat2`. `source` and `target` are each a directory's descriptor and a path.
    pub fn rename_path(
        &mut self,
        source: (i32, u64),
        target: (i32, u64),
        flags: i32,
    ) -> CallResult {
        // As on a file system that cannot exchange two names.
        require(flags & !(libc::RENAME_NOREPLACE as i32) == 0, EINVAL)?;
        let source = self.resolve_link_path(source.0, source.1)?;
        let target = self.resolve_link_path(target.0, target.1)?;
        for path in [&source, &target] {
            self.find_entry(&GuestPath {
                text: get_parent(&path.text).into(),
                needs_directory: true,
            })?;
        }
        self.check_mutable(&source)?;
        match self.check_mutable(&target) {
            Err(CallError::Errno(ENOENT)) => {
                self.kernel
                    .prepare_creation(self.context, self.process_id, &target.text)?
            }
            result => result.and(require(flags == 0, EEXIST))?,
        }
        self.kernel.flush_mapped_files(self.context);
        self.context.rename_path(&source.text, &target.text)?;
        for path in [&source, &target] {
            self.kernel.record_entry_change(self.context, &path.text);
        }
        let metadata = self.context.get_path_metadata(&target.text)?;
        self.kernel
            .change_attributes(self.context, metadata, |_| {});
        (self.kernel).report_rename(&source.text, &target.text, metadata.is_directory);
        if metadata.is_directory {
            self.move_open_directories(&source.text, &target.text);
        }
        Ok(0)
    }

    /// Makes the open and working directories at or beneath `source` follow its rename to `target`.
    fn move_open_directories(&mut self, source: &str, target: &str) {
        let descriptions = self.kernel.descriptions.values_mut();
        let open_paths = descriptions.filter_map(|description| match &mut description.object {
            Object::Directory(directory) => Some(&mut directory.path),
            _ => None,
        });
        let processes = self.kernel.processes.values_mut();
        for path in open_paths.chain(processes.map(|process| &mut process.working_directory)) {
            if is_within(path, source) {
                path.replace_range(..source.len(), target);
            }
        }
    }

    /// `faccessat`.
    pub fn check_access(&mut self, directory: i32, address: u64, mode: i32) -> CallResult {
        let path = self.resolve_path(directory, address)?;
        match self.find_entry(&path)? {
            Entry::ImageFile(_) | Entry::SyntheticFile(_) if mode & libc::W_OK != 0 => {
                fail_with(EROFS)
            }
            Entry::DiskFile(metadata) => {
                check_file_permission(self.context, metadata, mode).map(|()| 0)
            }
            Entry::Directory { is_fixed: false } => {
                check_permission(self.context, &path.text, mode).map(|()| 0)
            }
            _ => Ok(0),
        }
    }

    /// `readlinkat`.
    pub fn read_link(
        &mut self,
        directory: i32,
        address: u64,
        output: u64,
        max_length: u64,
    ) -> CallResult {
        let path = self.resolve_link_path(directory, address)?;
        let Entry::Link { target, .. } = self.find_entry(&path)? else {
            return fail_with(EINVAL);
        };
        let mut target = target.into_bytes();
        target.truncate(max_length as usize);
        self.memory.write_bytes(output, &target)?;
        Ok(target.len() as u64)
    }

    /// `chdir`, or `fchdir` for the address 0.
    pub fn change_directory(&mut self, directory: i32, address: u64) -> CallResult {
        let mut path = match address {
            0 => self.walk_path(directory, b".", true)?,
            _ => self.resolve_path(directory, address)?,
        };
        path.needs_directory = true;
        self.find_entry(&path)?;
        self.get_process().working_directory = path.text;
        Ok(0)
    }

    pub fn get_working_directory(&mut self, output: u64, max_length: u64) -> CallResult {
        let path = format!("{}\0", self.get_process().working_directory);
        require(path.len() as u64 <= max_length, libc::ERANGE)?;
        self.memory.write_bytes(output, path.as_bytes())?;
        Ok(path.len() as u64)
    }

    /// Fails unless `path` exists on the disk, and may be removed or replaced.
    fn check_mutable(&mut self, path: &GuestPath) -> CallResult<()> {
        self.find_entry(path)?;
        check_permission(self.context, get_parent(&path.text), libc::W_OK)?;
        require(!self.kernel.is_read_only(&path.text), EROFS)
    }

    fn open_disk_file(&mut self, path: &str, flags: i32) -> CallResult<DiskFile> {
        let access = match flags & (libc::O_WRONLY | libc::O_RDWR) {
            libc::O_RDONLY => Access::Read,
            libc::O_WRONLY => Access::Write,
            _ => Access::ReadWrite,
        };
        if let Some(&Object::DiskFile(opened)) =
            self.kernel.find_descriptor_object(self.process_id, path)
        {
            let handle = self.context.reopen_handle(opened.handle, access)?;
            return Ok(DiskFile { handle, ..opened });
        }
        let handle = self.context.open_path(path, access, OpenMode::Existing)?;
        let file = self.context.get_handle_metadata(handle)?.file;
        self.kernel.file_paths.insert(file, path.to_owned());
        Ok(DiskFile {
            handle,
            file,
            device_number: find_device_number(path),
        })
    }

    fn truncate_disk_file(&mut self, path: &str, length: u64) -> CallResult {
        check_permission(self.context, path, libc::W_OK)?;
        let opened = self.open_disk_file(path, libc::O_WRONLY)?;
        let result = self.set_file_length(opened, length);
        self.context.close_handle(opened.handle)?;
        result
    }
}
