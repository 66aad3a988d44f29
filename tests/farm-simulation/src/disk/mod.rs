//! A disk in memory, with latency, lost and torn writes, and errors.

mod file;
mod image;

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use syncsim_store::{Disk, DiskFile};
use tokio::time::{Instant, sleep};

pub use self::image::DiskImage;
use self::image::FileNumber;
use crate::process::Process;
use crate::random::Random;

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

/// What happens at a later write or sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// The process ends in the middle of whatever it was writing.
    Crash,
    Full,
}

#[derive(Debug, Default)]
pub struct DiskState {
    pub image: DiskImage,
    pub capacity_bytes: Option<u64>,
    /// A fault, and the number of writes and syncs that succeed before it.
    pub scheduled_fault: Option<(DiskFault, u64)>,
    pub slow_until: Option<Instant>,
    pub ignores_sync: bool,
    /// What each sync adds to the duration of its task.
    pub sync_latency: Duration,
    /// The syncs of the latest task.
    pub sync_count: u32,
}

/// One process's access to a disk. It fails once the process has ended.
#[derive(Clone, Debug)]
pub struct MemoryDisk {
    pub state: Arc<Mutex<DiskState>>,
    pub process: Process,
    pub random: Random,
}

impl MemoryDisk {
    fn lock_for_read(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        match self.process.is_running() {
            true => Ok(self.state.lock().unwrap()),
            false => Err(io::Error::other("the process has ended")),
        }
    }

    fn lock_for_write(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock_for_read()?;
        match &mut state.scheduled_fault {
            Some((DiskFault::Full, 0)) => return Err(io::ErrorKind::StorageFull.into()),
            Some((DiskFault::Crash, 0)) => {
                self.process.kill();
                return Err(io::Error::other("the process has ended"));
            }
            Some((_, remaining_count)) => *remaining_count -= 1,
            None => {}
        }
        Ok(state)
    }

    fn draw_latency(&self) -> Duration {
        let is_slow = self.state.lock().unwrap().slow_until > Some(Instant::now());
        match is_slow {
            true => self.random.draw_millis(20..=600),
            false => self.random.draw_millis(0..=4),
        }
    }

    fn create_handle(&self, number: FileNumber) -> Box<dyn DiskFile> {
        let disk = self.clone();
        Box::new(FileHandle { disk, number })
    }
}

impl Disk for MemoryDisk {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        if let Some(file) = self.open_file(name)? {
            return Ok(file);
        }
        let image = &mut self.lock_for_write()?.image;
        let number = image.files.len();
        image.files.push(Default::default());
        image.change_directory().insert(name.to_owned(), number);
        Ok(self.create_handle(number))
    }

    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn DiskFile>>> {
        let number = self
            .lock_for_read()?
            .image
            .get_directory()
            .get(name)
            .copied();
        Ok(number.map(|number| self.create_handle(number)))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.lock_for_write()?;
        let directory = state.image.change_directory();
        let number = directory.remove(old_name).ok_or(io::ErrorKind::NotFound)?;
        directory.insert(new_name.to_owned(), number);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.lock_for_write()?.image.change_directory().remove(name);
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self
            .lock_for_read()?
            .image
            .get_directory()
            .keys()
            .cloned()
            .collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.lock_for_write()?;
        state.sync_count += 1;
        state.image.sync_directory();
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let state = self.state.lock().unwrap();
        let capacity_bytes = state.capacity_bytes.unwrap_or(DEFAULT_CAPACITY_BYTES);
        Ok(capacity_bytes.saturating_sub(state.image.count_used_bytes()))
    }

    fn run_blocking(&self, task: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let latency = self.draw_latency();
        let process = self.process.clone();
        let state = self.state.clone();
        // As on a thread, the task runs even if its caller is canceled.
        let thread = tokio::spawn(async move {
            if !latency.is_zero() {
                sleep(latency).await;
            }
            process.wait_while_paused().await;
            state.lock().unwrap().sync_count = 0;
            task();
            let sync_duration = {
                let state = state.lock().unwrap();
                state.sync_latency * state.sync_count
            };
            if !sync_duration.is_zero() {
                sleep(sync_duration).await;
            }
        });
        thread.map(drop).boxed()
    }
}

#[derive(Debug)]
struct FileHandle {
    disk: MemoryDisk,
    number: FileNumber,
}

impl DiskFile for FileHandle {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.lock_for_read()?.image.files[self.number].get_length())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.disk.lock_for_write()?.image.files[self.number].set_length(length);
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.lock_for_read()?.image.files[self.number].read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.disk.lock_for_write()?.image.files[self.number].write_at(offset, data);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.lock_for_write()?;
        state.sync_count += 1;
        if !state.ignores_sync {
            state.image.files[self.number].sync();
        }
        Ok(())
    }
}
