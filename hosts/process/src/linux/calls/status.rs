//! `stat` in all its forms, and the calls that set what it reports.

use std::path::Path;

use libc::{AT_EMPTY_PATH, S_IFCHR, S_IFDIR, S_IFIFO, S_IFREG, S_IFSOCK};
use syncsim_core::engine::file_system::{FileAttributes, Metadata};
use syncsim_core::engine::overlay::create_durable_directory;
use syncsim_core::random::RandomKey;

use super::call::{Call, decode_time, encode_time};
use crate::linux::kernel::attributes::{IMAGE_NANOS, create_attributes, get_attributes};
use crate::linux::kernel::clock::Clock;
use crate::linux::kernel::description::{DescriptionId, Object};
use crate::linux::kernel::error::{CallResult, check_flags};
use crate::linux::kernel::file_event::get_type_flag;
use crate::linux::kernel::file_tree::{Entry, is_on_disk};
use crate::linux::kernel::process::USER_ID;
use crate::linux::machine::platform::PAGE_BYTES;

pub const PERMISSION_BITS: u32 = 0o7777;
const DEVICE_NUMBER: u64 = 1;
/// MariaDB never syncs a log that has the device number of `/dev/shm`.
const SHARED_MEMORY_DEVICE_NUMBER: u64 = 2;
const SECTOR_BYTES: u64 = 512;
const DISK_BLOCK_COUNT: u64 = 1 << 24;
const LOOKUP_FLAGS: i32 =
    AT_EMPTY_PATH | libc::AT_SYMLINK_NOFOLLOW | libc::AT_NO_AUTOMOUNT | libc::AT_STATX_SYNC_TYPE;

/// Returns `st_dev` for the absolute `path`.
pub fn find_device_number(path: &str) -> u64 {
    match Path::new(path).starts_with("/dev/shm") {
        true => SHARED_MEMORY_DEVICE_NUMBER,
        false => DEVICE_NUMBER,
    }
}

pub struct FileStatus {
    device_number: u64,
    pub inode: u64,
    pub attributes: FileAttributes,
    pub length: u64,
    link_count: u64,
    location: Location,
}

/// Where the attributes of a file are stored.
enum Location {
    /// They are constant.
    None,
    Disk(Metadata),
    /// The path of a fixed directory, which the disk may lack so far.
    FixedDirectory(String),
}

impl FileStatus {
    /// Describes what is no file of the disk. `name` distinguishes it from the others.
    fn from_name(name: &str, mode: u32, length: u64) -> Self {
        Self {
            device_number: DEVICE_NUMBER,
            // A double holds it exactly, and no file of the disk has it.
            inode: RandomKey(0).derive_named(name).0 >> 16 | 1 << 48,
            attributes: create_attributes(mode, IMAGE_NANOS),
            length,
            link_count: 1,
            location: Location::None,
        }
    }

    fn encode_stat(&self) -> [u64; 18] {
        let user = u64::from(USER_ID);
        let mut words = [0; 18];
        words[..9].copy_from_slice(&[
            self.device_number,
            self.inode,
            self.link_count,
            user << 32 | u64::from(self.attributes.mode),
            user,
            0,
            self.length,
            PAGE_BYTES,
            self.length.div_ceil(SECTOR_BYTES),
        ]);
        let FileAttributes {
            access_nanos,
            modification_nanos,
            change_nanos,
            ..
        } = self.attributes;
        let times = [access_nanos, modification_nanos, change_nanos];
        words[9..15].copy_from_slice(times.map(|time| encode_time(time, 1)).as_flattened());
        words
    }

    fn encode_statx(&self) -> [u64; 32] {
        let user = u64::from(USER_ID);
        let mut words = [0; 32];
        words[..7].copy_from_slice(&[
            PAGE_BYTES << 32 | u64::from(libc::STATX_BASIC_STATS),
            0,
            user << 32 | self.link_count,
            u64::from(self.attributes.mode) << 32 | user,
            self.inode,
            self.length,
            self.length.div_ceil(SECTOR_BYTES),
        ]);
        let FileAttributes {
            access_nanos,
            modification_nanos,
            change_nanos,
            ..
        } = self.attributes;
        let times = [access_nanos, 0, change_nanos, modification_nanos];
        words[8..16].copy_from_slice(times.map(|time| encode_time(time, 1)).as_flattened());
        words[17] = self.device_number << 32;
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
        // The free and the available blocks, and the free inodes.
        for index in [3, 4, 6] {
            words[index] -= DISK_BLOCK_COUNT / 16;
        }
        words[7..].copy_from_slice(&[0, 255, PAGE_BYTES, 0, 0, 0, 0, 0]);
        self.memory.write_value(output, words)?;
        Ok(0)
    }

    /// `fchmodat`, or `fchmod` for the address 0.
    pub fn change_mode(&mut self, directory: i32, address: u64, mode: u32) -> CallResult {
        self.change_attributes(directory, address, 0, |attributes| {
            attributes.mode = attributes.mode & libc::S_IFMT | mode & PERMISSION_BITS;
        })
    }

    /// `fchownat`, or `fchown` for the address 0. `ids` are the user and the group.
    pub fn change_owner(
        &mut self,
        directory: i32,
        address: u64,
        ids: &[u64],
        flags: i32,
    ) -> CallResult {
        self.change_attributes(directory, address, flags, |_| {})?;
        self.keep_identity(ids)
    }

    /// `utimensat`. `input` has two `timespec` for a `unit` of 1, two `timeval` for 1,000, and
    /// otherwise two numbers of seconds.
    pub fn change_times(
        &mut self,
        directory: i32,
        address: u64,
        input: u64,
        unit: u64,
        flags: i32,
    ) -> CallResult {
        let times: [[i64; 2]; 2] = match unit {
            _ if input == 0 => [[0, libc::UTIME_NOW]; 2],
            1 | 1_000 => self.memory.read_value(input)?,
            _ => (self.memory.read_value::<[i64; 2]>(input)?).map(|seconds| [seconds, 0]),
        };
        let [access_time, modification_time] = times.map(|time| match time[1] {
            libc::UTIME_OMIT => Ok(None),
            libc::UTIME_NOW => Ok(Some(self.kernel.read_clock(Clock::Realtime))),
            // Linux clamps a time to the range of the file system.
            fraction => decode_time([time[0].max(0), fraction], unit).map(Some),
        });
        let (access_time, modification_time) = (access_time?, modification_time?);
        self.change_attributes(directory, address, flags, |attributes| {
            attributes.access_nanos = access_time.unwrap_or(attributes.access_nanos);
            attributes.modification_nanos =
                modification_time.unwrap_or(attributes.modification_nanos);
        })
    }

    fn change_attributes(
        &mut self,
        directory: i32,
        address: u64,
        flags: i32,
        change: impl FnOnce(&mut FileAttributes),
    ) -> CallResult {
        let flags = if address == 0 { AT_EMPTY_PATH } else { flags };
        let metadata = match self.describe_path(directory, address, flags)?.location {
            Location::None => return Ok(0),
            Location::Disk(metadata) => metadata,
            Location::FixedDirectory(path) => {
                create_durable_directory(self.context, &path)?;
                self.context.get_path_metadata(&path)?
            }
        };
        self.kernel
            .change_attributes(self.context, metadata, change);
        let follows_link = flags & libc::AT_SYMLINK_NOFOLLOW == 0;
        let name = self.memory.read_string(address).unwrap_or_default();
        if let Ok(path) = self.walk_path(directory, &name, follows_link) {
            let mask = libc::IN_ATTRIB | get_type_flag(metadata.is_directory);
            self.kernel.report_path_event(&path.text, mask, 0);
        } else if let Ok(id) = self.find_description_id(directory) {
            self.kernel.report_description_event(id, libc::IN_ATTRIB);
        }
        Ok(0)
    }

    pub fn check_existence(&mut self, directory: i32, address: u64) -> CallResult {
        self.describe_path(directory, address, AT_EMPTY_PATH)
            .map(|_| 0)
    }

    pub fn describe_entry(&self, entry: &Entry, path: &str) -> FileStatus {
        match entry {
            Entry::DiskFile(metadata) => self.describe_disk_file(*metadata),
            Entry::ImageFile(file) => FileStatus::from_name(path, S_IFREG | 0o700, file.length),
            Entry::SyntheticFile(text) => {
                FileStatus::from_name(path, S_IFREG | 0o444, text.len() as u64)
            }
            Entry::Link {
                metadata: Some(metadata),
                ..
            } => self.describe_disk_file(*metadata),
            Entry::Link { target, .. } => {
                FileStatus::from_name(path, libc::S_IFLNK | 0o777, target.len() as u64)
            }
            Entry::Directory { is_fixed } => self.describe_directory(path, *is_fixed),
            Entry::Device(_) => FileStatus::from_name(path, S_IFCHR | 0o666, 0),
        }
    }

    pub fn describe_description(&mut self, id: DescriptionId) -> CallResult<FileStatus> {
        let (mode, length) = match &self.kernel.descriptions[&id].object {
            Object::DiskFile(opened) => {
                let status =
                    self.describe_disk_file(self.context.get_handle_metadata(opened.handle)?);
                return Ok(FileStatus {
                    device_number: opened.device_number,
                    ..status
                });
            }
            Object::ImageFile(file) => {
                return Ok(self.describe_entry(&Entry::ImageFile(file.clone()), &file.path));
            }
            Object::Directory(directory) => {
                let entry =
                    (self.kernel).find_entry(self.context, self.process_id, &directory.path);
                let is_fixed = matches!(entry, Ok(Entry::Directory { is_fixed: true }));
                return Ok(FileStatus {
                    device_number: find_device_number(&directory.path),
                    ..self.describe_directory(&directory.path, is_fixed)
                });
            }
            Object::SyntheticFile(content) => (S_IFREG | 0o444, content.len() as u64),
            Object::Device(_) => (S_IFCHR | 0o666, 0),
            Object::Pipe(_) => (S_IFIFO | 0o600, 0),
            Object::Socket(_) => (S_IFSOCK | 0o777, 0),
            Object::EventCounter { .. }
            | Object::Epoll(_)
            | Object::Timer(_)
            | Object::SignalQueue { .. }
            | Object::WatchQueue(_) => (0o600, 0),
        };
        Ok(FileStatus::from_name(&id.0.to_string(), mode, length))
    }

    fn describe_disk_file(&self, metadata: Metadata) -> FileStatus {
        let attributes = get_attributes(self.context, metadata);
        FileStatus {
            device_number: DEVICE_NUMBER,
            inode: u64::from(metadata.file.0) + 1,
            length: match &attributes.link_target {
                Some(target) => target.len() as u64,
                None if metadata.is_directory => PAGE_BYTES,
                None => metadata.length,
            },
            attributes,
            link_count: metadata.is_linked.into(),
            location: Location::Disk(metadata),
        }
    }

    fn describe_directory(&self, path: &str, is_fixed: bool) -> FileStatus {
        let mut status = FileStatus::from_name(path, S_IFDIR | 0o700, PAGE_BYTES);
        if !is_on_disk(path) {
            return status;
        } else if is_fixed {
            status.location = Location::FixedDirectory(path.into());
        }
        match self.context.get_path_metadata(path) {
            // The inode number stays the same when the disk gets the directory.
            Ok(metadata) if is_fixed => FileStatus {
                attributes: get_attributes(self.context, metadata),
                ..status
            },
            Ok(metadata) if metadata.is_directory => self.describe_disk_file(metadata),
            // An open directory has been removed.
            _ => status,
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
        let bytes = self.memory.read_string(address)?;
        let follows_link = flags & libc::AT_SYMLINK_NOFOLLOW == 0 || bytes.ends_with(b"/");
        let path = self.walk_path(directory, &bytes, follows_link)?;
        let entry = self.find_entry(&path)?;
        Ok(FileStatus {
            device_number: find_device_number(&path.text),
            ..self.describe_entry(&entry, &path.text)
        })
    }
}
