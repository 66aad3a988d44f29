//! The content of a disk: a directory whose changes are durable only after a sync, and its files.

use std::collections::BTreeMap;

use super::file::MemoryFile;
use crate::random::Random;

pub type FileNumber = usize;
type Directory = BTreeMap<String, FileNumber>;

#[derive(Clone, Debug, Default)]
pub struct DiskImage {
    pub files: Vec<MemoryFile>,
    directory: Directory,
    /// The directory at the last sync and before each later change.
    earlier_directories: Vec<Directory>,
}

impl DiskImage {
    pub fn get_directory(&self) -> &Directory {
        &self.directory
    }

    pub fn count_used_bytes(&self) -> u64 {
        let numbers = self.directory.values();
        numbers
            .map(|&number| self.files[number].count_used_bytes())
            .sum()
    }

    pub fn change_directory(&mut self) -> &mut Directory {
        self.earlier_directories.push(self.directory.clone());
        &mut self.directory
    }

    pub fn sync_directory(&mut self) {
        self.earlier_directories.clear();
    }

    /// Keeps a prefix of the directory's unsynced changes, and some unsynced sectors.
    pub fn lose_power(&mut self, random: &Random) {
        let kept_count = random.draw_in(0..=self.earlier_directories.len() as u64);
        if let Some(directory) = self.earlier_directories.drain(..).nth(kept_count as usize) {
            self.directory = directory;
        }
        let kept_percent = random.choose(&[0, 0, 50, 90]);
        for &number in self.directory.values() {
            self.files[number].lose_power(random, kept_percent);
        }
    }

    pub fn flip_bit(&mut self, random: &Random) {
        let numbers: Vec<FileNumber> = self.directory.values().copied().collect();
        if !numbers.is_empty() {
            self.files[random.choose(&numbers)].flip_bit(random);
        }
    }
}
