//! `stat` in all its forms, and the attributes that the simulated disk does not keep.

use libc::{AT_EMPTY_PATH, S_IFCHR, S_IFDIR, S_IFIFO, S_IFREG, S_IFSOCK};
use syncsim_core::engine::file_system::Metadata;
use syncsim_core::random::RandomKey;

use super::call::{Call, encode_time};
use crate::linux::kernel::description::{DescriptionId, Object};
use crate::linux::kernel::error::{CallResult, check_flags};
use crate::linux::kernel::file_tree::Entry;
use crate::linux::kernel::process::USER_ID;
use crate::linux::kernel::timer::NANOS_PER_SECOND;
use crate::linux::machine::platform::PAGE_BYTES;
use crate::manifest::IMAGE_MODIFICATION_SECONDS;

const DEVICE_NUMBER: u64 = 1;
const SECTOR_BYTES: u64 = 512;
const DISK_BLOCK_COUNT: u64 = 1 << 24;
const LOOKUP_FLAGS: i32 =
    AT_EMPTY_PATH | libc::AT_SYMLINK_NOFOLLOW | libc::AT_NO_AUTOMOUNT | libc::AT_STATX_SYNC_TYPE;

pub struct FileStatus {
    pub inode: u64,
    pub mode: u32,
    pub length: u64,
    link_count: u64,
    /// In nanoseconds since the Unix epoch.
    modification_time: u64,
}

impl FileStatus {
    /// Describes what is no file of the disk. `name` distinguishes it from the others.
    fn from_name(name: &str, mode: u32, length: u64) -> Self {
        Self {
            // A double holds it exactly, and no file of the disk has it.
            inode: RandomKey(0).derive_named(name).0 >> 16 | 1 << 48,
            mode,
            length,
            link_count: 1,
            modification_time: u64::from(IMAGE_MODIFICATION_SECONDS) * NANOS_PER_SECOND,
        }
    }

    fn encode_stat(&self) -> [u64; 18] {
        let user = u64::from(USER_ID);
        let mut words = [0; 18];
        words[..9].copy_from_slice(&[
            DEVICE_NUMBER,
            self.inode,
            self.link_count,
            user << 32 | u64::from(self.mode),
            user,
            0,
            self.length,
            PAGE_BYTES,
            self.length.div_ceil(SECTOR_BYTES),
        ]);
        words[9..15].copy_from_slice([encode_time(self.modification_time, 1); 3].as_flattened());
        words
    }

    fn encode_statx(&self) -> [u64; 32] {
        let user = u64::from(USER_ID);
        let mut words = [0; 32];
        words[..7].copy_from_slice(&[
            PAGE_BYTES << 32 | u64::from(libc::STATX_BASIC_STATS | libc::STATX_BTIME),
            0,
            user << 32 | self.link_count,
            u64::from(self.mode) << 32 | user,
            self.inode,
            self.length,
            self.length.div_ceil(SECTOR_BYTES),
        ]);
        words[8..16].copy_from_slice([encode_time(self.modification_time, 1); 4].as_flattened());
        words[17] = DEVICE_NUMBER << 32;
        words
    }
}

impl Call<'_, '_> {
    /// `newfstatat`, or `fstat` for the address 0 and `AT_EMPTY_PATH`.
    pub fn report_status(
        &mut self,
        directory: i32,
        address: u64,
        output: u64,
        flags: i32,
    ) -> CallResult {
        let status = self.describe_path(directory, address, flags)?;
        self.memory.write_value(output, status.encode_stat())?;
        Ok(0)
    }

    /// `statx`.
    pub fn report_extended_status(
        &mut self,
        directory: i32,
        address: u64,
        flags: i32,
        output: u64,
    ) -> CallResult {
        let status = self.describe_path(directory, address, flags)?;
        self.memory.write_value(output, status.encode_statx())?;
        Ok(0)
    }

    /// `statfs`, or `fstatfs` for the address 0.
    pub fn report_file_system(&mut self, directory: i32, address: u64, output: u64) -> CallResult {
        self.check_existence(directory, address)?;
        let mut words = [DISK_BLOCK_COUNT; 15];
        words[..2].copy_from_slice(&[libc::EXT4_SUPER_MAGIC as u64, PAGE_BYTES]);
        words[7..].copy_from_slice(&[0, 255, PAGE_BYTES, 0, 0, 0, 0, 0]);
        self.memory.write_value(output, words)?;
        Ok(0)
    }

    /// Stands for the calls that set a mode, an owner or a time, which the disk does not keep.
    pub fn check_existence(&mut self, directory: i32, address: u64) -> CallResult {
        self.describe_path(directory, address, AT_EMPTY_PATH)
            .map(|_| 0)
    }

    pub fn describe_entry(&self, entry: &Entry, path: &str) -> FileStatus {
        match entry {
            Entry::DiskFile(metadata) => self.describe_disk_file(*metadata),
            Entry::ImageFile(file) => FileStatus::from_name(path, S_IFREG | 0o555, file.length),
            Entry::SyntheticFile(text) => {
                FileStatus::from_name(path, S_IFREG | 0o444, text.len() as u64)
            }
            Entry::Directory { .. } => FileStatus::from_name(path, S_IFDIR | 0o700, PAGE_BYTES),
            Entry::Device(_) => FileStatus::from_name(path, S_IFCHR | 0o666, 0),
        }
    }

    pub fn describe_description(&mut self, id: DescriptionId) -> CallResult<FileStatus> {
        let (mode, length) = match &self.kernel.descriptions[&id].object {
            Object::DiskFile(opened) => {
                return Ok(
                    self.describe_disk_file(self.context.get_handle_metadata(opened.handle)?)
                );
            }
            Object::ImageFile(file) => {
                return Ok(self.describe_entry(&Entry::ImageFile(file.clone()), &file.path));
            }
            Object::Directory(directory) => {
                return Ok(
                    self.describe_entry(&Entry::Directory { is_fixed: false }, &directory.path)
                );
            }
            Object::SyntheticFile(content) => (S_IFREG | 0o444, content.len() as u64),
            Object::Device(_) => (S_IFCHR | 0o666, 0),
            Object::Pipe(_) => (S_IFIFO | 0o600, 0),
            Object::Socket(_) => (S_IFSOCK | 0o777, 0),
            Object::EventCounter { .. }
            | Object::Epoll(_)
            | Object::Timer(_)
            | Object::SignalQueue { .. } => (0o600, 0),
        };
        Ok(FileStatus::from_name(&id.0.to_string(), mode, length))
    }

    fn describe_disk_file(&self, metadata: Metadata) -> FileStatus {
        let status = FileStatus::from_name("", S_IFREG | 0o600, metadata.length);
        let time = self.kernel.modification_times.get(&metadata.file);
        FileStatus {
            inode: u64::from(metadata.file.0) + 1,
            link_count: metadata.is_linked.into(),
            modification_time: time.copied().unwrap_or(status.modification_time),
            ..status
        }
    }

    fn describe_path(
        &mut self,
        directory: i32,
        address: u64,
        flags: i32,
    ) -> CallResult<FileStatus> {
        check_flags(flags, LOOKUP_FLAGS)?;
        if flags & AT_EMPTY_PATH != 0 && self.memory.read_optional::<u8>(address)?.unwrap_or(0) == 0
        {
            let id = self.find_description_id(directory)?;
            return self.describe_description(id);
        }
        let path = self.resolve_path(directory, address)?;
        Ok(self.describe_entry(&self.find_entry(&path)?, &path.text))
    }
}
