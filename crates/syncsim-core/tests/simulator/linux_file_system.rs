//! Runs seeded sequences of calls on the simulated disk and in a real directory, and compares every
//! result.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::rc::Rc;

use syncsim_core::engine::Context;
use syncsim_core::engine::file_system::*;
use syncsim_core::random::RandomKey;

use crate::file_system::run_on_backend;

const SEED_COUNT: u64 = 200;
const CALL_COUNT: u64 = 300;
const MAX_HANDLE_COUNT: usize = 5;

/// A value as text, or an error number.
type CallResult = Result<String, i32>;

fn convert_real<T: std::fmt::Debug>(result: io::Result<T>) -> CallResult {
    (result.map(|value| format!("{value:?}"))).map_err(|error| error.raw_os_error().unwrap())
}

fn convert_simulated<T: std::fmt::Debug>(result: StorageResult<T>) -> CallResult {
    (result.map(|value| format!("{value:?}"))).map_err(StorageError::get_linux_errno)
}

fn describe_real_metadata(metadata: fs::Metadata) -> (bool, Option<(bool, u64)>) {
    let file = (metadata.nlink() > 0, metadata.len());
    (metadata.is_dir(), metadata.is_file().then_some(file))
}

fn describe_metadata(metadata: Metadata) -> (bool, Option<(bool, u64)>) {
    let file = (metadata.is_linked, metadata.length);
    (
        metadata.is_directory,
        (!metadata.is_directory).then_some(file),
    )
}

/// Returns a path that stays below the root.
fn draw_path(key: RandomKey) -> String {
    let draw_name = |index| ["a", "b", "c"][key.derive(index).draw_below(3) as usize];
    let mut path = draw_name(0).to_owned();
    for index in 1..=[0, 0, 0, 1, 1, 2][key.derive(10).draw_below(6) as usize] {
        path = format!("{path}/{}", draw_name(index));
    }
    match key.derive(11).draw_below(24) {
        0 => format!("{path}/"),
        1 => format!("{path}/."),
        2 => format!("{path}/.."),
        3 => format!("{path}/../{}", draw_name(12)),
        4 => format!(".//{path}"),
        5 => format!("{path}/{}", "n".repeat(256)),
        _ => path,
    }
}

fn open_real_file(path: &str, access: Access, mode: OpenMode) -> io::Result<File> {
    let flags = match mode {
        OpenMode::Existing => 0,
        OpenMode::Create => libc::O_CREAT,
        OpenMode::CreateNew => libc::O_CREAT | libc::O_EXCL,
        OpenMode::CreateOrTruncate => libc::O_CREAT | libc::O_TRUNC,
    };
    OpenOptions::new()
        .read(access != Access::Write)
        .write(access != Access::Read)
        .custom_flags(flags)
        .open(path)
}

#[allow(unsafe_code)]
fn set_real_lock(file: &File, range: &Range<u64>, lock_type: i32) -> io::Result<()> {
    let lock = libc::flock {
        l_type: lock_type as i16,
        l_whence: libc::SEEK_SET as i16,
        l_start: range.start as i64,
        l_len: (range.end - range.start) as i64,
        l_pid: 0,
    };
    // SAFETY: The descriptor is open, and `F_OFD_SETLK` only reads `lock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &lock) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn list_real_directory(path: &str) -> io::Result<Vec<String>> {
    let names = fs::read_dir(path)?.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    Ok(Vec::from_iter(names.collect::<BTreeSet<_>>()))
}

struct Comparison<'a, 'b> {
    context: &'a mut Context<'b>,
    real_root: &'a str,
    handles: Vec<(File, FileHandle)>,
}

impl Comparison<'_, '_> {
    /// Returns the name of the call, its real result and its simulated result.
    fn call_on_path(&mut self, key: RandomKey) -> (&'static str, CallResult, CallResult) {
        let context = &mut *self.context;
        let path = &draw_path(key.derive(0));
        let real_path = &format!("{}/{path}", self.real_root);
        match key.derive(1).draw_below(12) {
            0 | 1 => (
                "mkdir",
                convert_real(fs::create_dir(real_path)),
                convert_simulated(context.create_directory(path)),
            ),
            2 => (
                "rmdir",
                convert_real(fs::remove_dir(real_path)),
                convert_simulated(context.remove_directory(path)),
            ),
            3 => (
                "unlink",
                convert_real(fs::remove_file(real_path)),
                convert_simulated(context.remove_file(path)),
            ),
            4 | 5 => {
                let to = draw_path(key.derive(2));
                let real = fs::rename(real_path, format!("{}/{to}", self.real_root));
                let simulated = context.rename_path(path, &to);
                // Such a rename can have two defects, and either error is valid.
                if (path.ends_with('/') || to.ends_with('/')) && real.is_err() {
                    let error = Err(libc::ENOTDIR);
                    return (
                        "rename",
                        error.clone(),
                        convert_simulated(simulated).or(error),
                    );
                }
                ("rename", convert_real(real), convert_simulated(simulated))
            }
            6 => (
                "readdir",
                convert_real(list_real_directory(real_path)),
                convert_simulated(context.list_directory(path)),
            ),
            7 => (
                "stat",
                convert_real(fs::metadata(real_path).map(describe_real_metadata)),
                convert_simulated(context.get_path_metadata(path).map(describe_metadata)),
            ),
            _ => {
                use {Access::*, OpenMode::*};
                let access =
                    [Read, Write, ReadWrite, ReadWrite][key.derive(2).draw_below(4) as usize];
                let mode = [Existing, Create, CreateNew, CreateOrTruncate]
                    [key.derive(3).draw_below(4) as usize];
                match (
                    open_real_file(real_path, access, mode),
                    context.open_path(path, access, mode),
                ) {
                    (Ok(file), Ok(handle)) => {
                        self.handles.push((file, handle));
                        ("open", Ok(String::new()), Ok(String::new()))
                    }
                    (real, simulated) => ("open", convert_real(real), convert_simulated(simulated)),
                }
            }
        }
    }

    fn call_on_handle(&mut self, key: RandomKey) -> (&'static str, CallResult, CallResult) {
        let context = &mut *self.context;
        let draw = |id, bound| key.derive(id).draw_below(bound);
        let index = draw(0, self.handles.len() as u64) as usize;
        if self.handles.len() > MAX_HANDLE_COUNT {
            let closed = context.close_handle(self.handles.swap_remove(index).1);
            return ("close", convert_real(Ok(())), convert_simulated(closed));
        }
        let (ref file, handle) = self.handles[index];
        let offset = draw(1, 30);
        let mut bytes = vec![draw(2, 255) as u8 + 1; draw(3, 20) as usize];
        let range = offset..offset + 1 + draw(4, 20);
        match draw(5, 11) {
            0 | 1 => (
                "pwrite",
                convert_real(file.write_at(&bytes, offset).map(drop)),
                convert_simulated(context.write_handle(handle, offset, &bytes)),
            ),
            2 | 3 => {
                bytes.push(0);
                let simulated = convert_simulated(context.read_handle(handle, offset, bytes.len()));
                let real = file.read_at(&mut bytes, offset);
                (
                    "pread",
                    convert_real(real.map(|length| &bytes[..length])),
                    simulated,
                )
            }
            4 => (
                "ftruncate",
                convert_real(file.set_len(offset)),
                convert_simulated(context.set_handle_length(handle, offset)),
            ),
            5 => (
                "fstat",
                convert_real(file.metadata().map(describe_real_metadata)),
                convert_simulated(context.get_handle_metadata(handle).map(describe_metadata)),
            ),
            6 => (
                "unlock",
                convert_real(set_real_lock(file, &range, libc::F_UNLCK)),
                convert_simulated(context.unlock_range(handle, range)),
            ),
            choice => {
                let (lock_type, mode) = [
                    (libc::F_RDLCK, LockMode::Shared),
                    (libc::F_WRLCK, LockMode::Exclusive),
                ][choice as usize % 2];
                let real = convert_real(set_real_lock(file, &range, lock_type));
                (
                    "lock",
                    real,
                    convert_simulated(context.try_lock_range(handle, range, mode)),
                )
            }
        }
    }
}

#[test]
fn seeded_calls_have_the_results_that_they_have_on_linux() {
    let outcomes = Rc::new(RefCell::new(BTreeSet::new()));
    for seed in 0..SEED_COUNT {
        let outcomes = outcomes.clone();
        run_on_backend(move |context| {
            let directory = tempfile::tempdir().unwrap();
            let mut comparison = Comparison {
                context,
                real_root: directory.path().to_str().unwrap(),
                handles: Vec::new(),
            };
            for index in 0..CALL_COUNT {
                let key = RandomKey(seed).derive(index);
                let (name, real, simulated) =
                    if comparison.handles.is_empty() || key.draw_below(2) == 0 {
                        comparison.call_on_path(key)
                    } else {
                        comparison.call_on_handle(key)
                    };
                assert_eq!(simulated, real, "seed {seed}, call {index}: {name}");
                outcomes.borrow_mut().insert((name, real.err()));
            }
        });
    }
    let outcomes = outcomes.borrow();
    let successes = outcomes.iter().filter(|(_, errno)| errno.is_none());
    assert_eq!(successes.count(), 14, "{outcomes:?}");
    let errnos: BTreeSet<_> = outcomes.iter().filter_map(|&(_, errno)| errno).collect();
    assert_eq!(errnos, [2, 9, 11, 16, 17, 20, 21, 22, 36, 39].into());
}
