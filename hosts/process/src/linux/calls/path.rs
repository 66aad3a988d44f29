//! The calls that take a path.

use libc::{AT_FDCWD, EACCES, EEXIST, EINVAL, EISDIR, ENOENT, ENOTDIR, EROFS, O_CREAT, O_TRUNC};
use syncsim_core::engine::file_system::{Access, OpenMode};

use super::call::Call;
use crate::linux::kernel::description::{Directory, DiskFile, Object};
use crate::linux::kernel::error::{CallError, CallResult, check_flags, fail_with, require};
use crate::linux::kernel::file_tree::{Entry, get_parent};
use crate::manifest::normalize_path;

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
const EXECUTABLE_LINK: &str = "/proc/self/exe";

pub struct GuestPath {
    /// Absolute and normalized.
    pub text: String,
    /// Whether it ended in a slash.
    pub needs_directory: bool,
}

/// Returns the descriptor that a path such as `/dev/fd/3` stands for.
fn parse_descriptor_path(path: &str) -> Option<i32> {
    match path.strip_prefix("/dev/")? {
        "stdin" => Some(0),
        "stdout" => Some(1),
        "stderr" => Some(2),
        name => name.strip_prefix("fd/")?.parse().ok(),
    }
}

impl Call<'_, '_> {
    /// Reads the path at `address`, which is relative to the descriptor `directory`.
    pub fn resolve_path(&mut self, directory: i32, address: u64) -> CallResult<GuestPath> {
        let mut path = self.resolve_link_path(directory, &self.memory.read_string(address)?)?;
        if path.text == EXECUTABLE_LINK {
            path.text.clone_from(&self.get_process().executable_path);
        }
        Ok(path)
    }

    /// Like `resolve_path`, but for the bytes of a path, and without following the one symbolic link.
    pub fn resolve_link_path(&mut self, directory: i32, bytes: &[u8]) -> CallResult<GuestPath> {
        let path = str::from_utf8(bytes);
        let path =
            path.map_err(|_| CallError::Unsupported("with a path that is not UTF-8".into()))?;
        require(!path.is_empty(), ENOENT)?;
        let base = match directory {
            _ if path.starts_with('/') => "",
            AT_FDCWD => &self.get_process().working_directory,
            _ => match &self.find_description(directory)?.object {
                Object::Directory(directory) => &directory.path,
                _ => return fail_with(ENOTDIR),
            },
        };
        Ok(GuestPath {
            text: normalize_path(base, path),
            needs_directory: path.ends_with('/') || path.ends_with("/."),
        })
    }

    pub fn find_entry(&self, path: &GuestPath) -> CallResult<Entry> {
        let entry = self
            .kernel
            .find_entry(self.context, self.process_id, &path.text)?;
        require(
            !path.needs_directory || matches!(entry, Entry::Directory { .. }),
            ENOTDIR,
        )?;
        Ok(entry)
    }

    /// `openat`.
    pub fn open_path(&mut self, directory: i32, address: u64, flags: i32) -> CallResult {
        require(flags & libc::O_TMPFILE != libc::O_TMPFILE, libc::EOPNOTSUPP)?;
        check_flags(flags, OPEN_FLAGS)?;
        let path = self.resolve_path(directory, address)?;
        let is_creation = flags & O_CREAT != 0;
        require(!is_creation || !path.needs_directory, EISDIR)?;
        if let Some(number) = parse_descriptor_path(&path.text) {
            return self.duplicate_descriptor(number, 0, flags & libc::O_CLOEXEC != 0);
        }
        let is_write = flags & (libc::O_WRONLY | libc::O_RDWR | O_TRUNC) != 0;
        let object = match self.find_entry(&path) {
            Err(CallError::Errno(ENOENT)) if is_creation => {
                self.kernel
                    .prepare_creation(self.context, self.process_id, &path.text)?;
                Object::DiskFile(self.open_disk_file(&path.text, flags, OpenMode::CreateNew)?)
            }
            Err(error) => return Err(error),
            Ok(_) if is_creation && flags & libc::O_EXCL != 0 => return fail_with(EEXIST),
            Ok(Entry::Directory { .. }) if is_write || is_creation => return fail_with(EISDIR),
            Ok(Entry::Directory { .. }) => Object::Directory(Directory {
                path: path.text,
                names: Vec::new(),
            }),
            Ok(_) if flags & libc::O_DIRECTORY != 0 => return fail_with(ENOTDIR),
            Ok(Entry::DiskFile(metadata)) => {
                if flags & O_TRUNC != 0 && metadata.length > 0 {
                    self.truncate_disk_file(&path.text, 0)?;
                }
                Object::DiskFile(self.open_disk_file(&path.text, flags, OpenMode::Existing)?)
            }
            Ok(Entry::Device(device)) => Object::Device(device),
            Ok(_) if is_write => return fail_with(EROFS),
            Ok(Entry::ImageFile(file)) => Object::ImageFile(file),
            Ok(Entry::SyntheticFile(text)) => Object::SyntheticFile(text.into_bytes()),
        };
        self.open_object(object, flags & !CREATION_FLAGS | O_LARGEFILE)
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

    pub fn create_directory(&mut self, directory: i32, address: u64) -> CallResult {
        let path = self.resolve_path(directory, address)?.text;
        require(
            self.kernel
                .find_entry(self.context, self.process_id, &path)
                .is_err(),
            EEXIST,
        )?;
        self.kernel
            .prepare_creation(self.context, self.process_id, &path)?;
        self.context.create_directory(&path)?;
        Ok(0)
    }

    /// `unlinkat`.
    pub fn remove_path(&mut self, directory: i32, address: u64, flags: i32) -> CallResult {
        check_flags(flags, libc::AT_REMOVEDIR)?;
        let path = self.resolve_path(directory, address)?;
        self.check_mutable(&path)?;
        match flags {
            0 => self.context.remove_file(&path.text)?,
            _ => self.context.remove_directory(&path.text)?,
        }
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
        let source = self.resolve_path(source.0, source.1)?;
        let target = self.resolve_path(target.0, target.1)?;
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
        self.context.rename_path(&source.text, &target.text)?;
        Ok(0)
    }

    /// `faccessat`.
    pub fn check_access(&mut self, directory: i32, address: u64, mode: i32) -> CallResult {
        let path = self.resolve_path(directory, address)?;
        match self.find_entry(&path)? {
            Entry::ImageFile(_) | Entry::SyntheticFile(_) if mode & libc::W_OK != 0 => {
                fail_with(EROFS)
            }
            Entry::DiskFile(_) if mode & libc::X_OK != 0 => fail_with(EACCES),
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
        let path = self.resolve_link_path(directory, &self.memory.read_string(address)?)?;
        if path.text != EXECUTABLE_LINK {
            return self.find_entry(&path).and(fail_with(EINVAL));
        }
        let mut target = self.get_process().executable_path.clone().into_bytes();
        target.truncate(max_length as usize);
        self.memory.write_bytes(output, &target)?;
        Ok(target.len() as u64)
    }

    /// `chdir`, or `fchdir` for the address 0.
    pub fn change_directory(&mut self, directory: i32, address: u64) -> CallResult {
        let mut path = match address {
            0 => self.resolve_link_path(directory, b".")?,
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
    fn check_mutable(&self, path: &GuestPath) -> CallResult<()> {
        let entry = self.find_entry(path)?;
        require(
            matches!(
                entry,
                Entry::DiskFile(_) | Entry::Directory { is_fixed: false }
            ),
            EROFS,
        )
    }

    fn open_disk_file(&mut self, path: &str, flags: i32, mode: OpenMode) -> CallResult<DiskFile> {
        let access = match flags & (libc::O_WRONLY | libc::O_RDWR) {
            libc::O_RDONLY => Access::Read,
            libc::O_WRONLY => Access::Write,
            _ => Access::ReadWrite,
        };
        let handle = self.context.open_path(path, access, mode)?;
        let file = self.context.get_handle_metadata(handle)?.file;
        Ok(DiskFile { handle, file })
    }

    fn truncate_disk_file(&mut self, path: &str, length: u64) -> CallResult {
        let opened = self.open_disk_file(path, libc::O_WRONLY, OpenMode::Existing)?;
        let result = self.set_file_length(opened, length);
        self.context.close_handle(opened.handle)?;
        result
    }
}
