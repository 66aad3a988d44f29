use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::engine::file_system::Access;
use crate::index::ProcessIndex;

type Image = (BTreeMap<String, Vec<u8>>, Vec<(Vec<u8>, Vec<u8>)>);

fn read_image(disk: &Disk) -> Image {
    let files = disk.list_files().into_iter().map(|name| {
        let content = disk.read_file(disk.find_path(&name).unwrap()).to_vec();
        (name, content)
    });
    (
        files.collect(),
        disk.scan_prefix(&[])
            .map(|(key, value)| (key.to_vec(), value.to_vec()))
            .collect(),
    )
}

/// Creates the directory `x`, or moves it with its content.
fn change_directory(disk: &mut Disk) {
    if let Ok(entry) = disk.check_directory_creation("x") {
        disk.create_directory(entry);
        return;
    }
    let nested_path = format!("y/{}", disk.change_count);
    let rename = (disk.check_rename("x", "y")).or_else(|_| disk.check_rename("x", &nested_path));
    let rename = rename.unwrap().unwrap();
    disk.rename_entry(rename.from, rename.to, EntryDurability::AnySync);
}

fn apply_random_change(disk: &mut Disk, key: RandomKey) {
    let draw = |id, bound| key.derive(id).draw_below(bound) as usize;
    let name = ["a", "b", "x/c"][draw(0, 3)];
    let other_name = ["y/d", "a"][draw(1, 2)];
    let entry = disk.resolve_name(name);
    let other_entry = disk.resolve_name(other_name);
    let data = vec![draw(2, 255) as u8 + 1; 1 + draw(3, 900)];
    match (disk.find_entry(entry), draw(4, 11)) {
        (_, 10) => change_directory(disk),
        (_, 0..4) => {
            let batch: [(&[u8], _); 2] = [
                (name.as_bytes(), Some(&data[..])),
                (other_name.as_bytes(), None),
            ];
            disk.write_batch(&batch, &mut Vec::new());
        }
        (None, _) if disk.find_path("x").is_err() => change_directory(disk),
        (None, _) => _ = disk.create_file(entry, EntryDurability::AnySync),
        (Some(_), 4) => disk.remove_entry(entry, EntryDurability::AnySync),
        (Some(_), 5) if name != other_name && disk.find_path("y").is_ok() => {
            disk.rename_entry(entry, other_entry, EntryDurability::AnySync);
        }
        (Some(file), 6) => disk.set_file_length(file, draw(5, 2_000)),
        (Some(file), _) => disk.write_file(file, draw(5, 2_000), &data, WriteAtomicity::Byte),
    }
    disk.issued_count = disk.change_count;
}

/// Returns a disk with unsynced changes, and its image after the sync and after each change.
fn create_unsynced_disk(seed: u64) -> (Disk, Vec<Image>) {
    let mut disk = Disk::new();
    for index in 0..seed % 300 {
        apply_random_change(&mut disk, RandomKey(seed).derive(index));
    }
    let synced_image = read_image(&disk);
    disk.commit(SyncScope::All, disk.change_count);
    assert_eq!(
        read_image(&disk),
        synced_image,
        "compaction changed the content"
    );
    let mut images = vec![synced_image];
    for index in 1_000..1_012 {
        apply_random_change(&mut disk, RandomKey(seed).derive(index));
        images.push(read_image(&disk));
    }
    (disk, images)
}

fn crash_copy(disk: &Disk, unsynced_writes: UnsyncedWrites, seed: u64) -> Image {
    let mut disk = disk.clone();
    disk.crash(
        unsynced_writes,
        RandomKey(seed).derive(0),
        Default::default(),
    );
    read_image(&disk)
}

#[test]
fn crash_keeps_what_its_mode_says() {
    for seed in 0..300 {
        let (mut disk, images) = create_unsynced_disk(seed);
        assert_eq!(crash_copy(&disk, UnsyncedWrites::Lose, seed), images[0]);
        assert_eq!(crash_copy(&disk, UnsyncedWrites::Keep, seed), images[12]);
        assert!(images.contains(&crash_copy(&disk, UnsyncedWrites::KeepPrefix, seed)));
        let (_, entries) = crash_copy(&disk, UnsyncedWrites::Tear, seed);
        assert!(
            images.iter().any(|image| image.1 == entries),
            "a batch was torn"
        );
        disk.issued_count -= 5;
        assert_eq!(crash_copy(&disk, UnsyncedWrites::Keep, seed), images[7]);
    }
}

#[test]
fn sync_covers_only_its_scope_and_earlier_writes() {
    let mut disk = Disk::new();
    let first = disk.create_file(disk.resolve_name("first"), EntryDurability::AnySync);
    let second = disk.create_file(disk.resolve_name("second"), EntryDurability::AnySync);
    disk.write_file(first, 0, b"synced", WriteAtomicity::Byte);
    disk.write_file(second, 0, b"other file", WriteAtomicity::Byte);
    let end_sequence = disk.change_count;
    disk.write_file(first, 6, b" later", WriteAtomicity::Byte);
    disk.issued_count = disk.change_count;
    disk.commit(SyncScope::File(first), end_sequence);
    let (files, _) = crash_copy(&disk, UnsyncedWrites::Lose, 0);
    assert_eq!(
        files,
        [
            ("first".into(), b"synced".to_vec()),
            ("second".into(), vec![])
        ]
        .into()
    );
}

#[test]
fn torn_write_changes_only_its_own_range() {
    let mut disk = Disk::new();
    let file = disk.create_file(disk.resolve_name("file"), EntryDurability::AnySync);
    disk.write_file(file, 0, b"aaaa", WriteAtomicity::Byte);
    disk.commit(SyncScope::All, disk.change_count);
    disk.write_file(file, 1, b"bb", WriteAtomicity::Byte);
    disk.issued_count = disk.change_count;
    let contents: BTreeSet<_> = (0..200)
        .map(|seed| crash_copy(&disk, UnsyncedWrites::Tear, seed).0["file"].clone())
        .collect();
    assert_eq!(
        contents,
        [b"aaaa", b"abaa", b"aaba", b"abba"].map(Vec::from).into()
    );
}

#[test]
fn tearing_often_keeps_a_rename_that_follows_many_unsynced_writes() {
    let mut disk = Disk::new();
    let file = disk.create_file(disk.resolve_name("next"), EntryDurability::AnySync);
    for offset in 0..100 {
        disk.write_file(file, offset, b"a", WriteAtomicity::Byte);
    }
    disk.rename_entry(
        disk.resolve_name("next"),
        disk.resolve_name("current"),
        EntryDurability::AnySync,
    );
    disk.issued_count = disk.change_count;
    let is_renamed_and_torn = |&seed: &u64| {
        let (files, _) = crash_copy(&disk, UnsyncedWrites::Tear, seed);
        (files.get("current")).is_some_and(|content| *content != [b'a'; 100])
    };
    let count = (0..200).filter(is_renamed_and_torn).count();
    assert!((70..130).contains(&count), "{count} of 200");
}

#[test]
fn process_crash_leaves_writes_unsynced_and_power_loss_does_not() {
    for seed in 0..300 {
        let (mut disk, images) = create_unsynced_disk(seed);
        disk.issued_count -= 5;
        disk.crash(UnsyncedWrites::Keep, RandomKey(seed), Default::default());
        assert_eq!(read_image(&disk), images[7]);
        assert_eq!(crash_copy(&disk, UnsyncedWrites::Lose, seed), images[0]);
        assert!(images[..8].contains(&crash_copy(&disk, UnsyncedWrites::KeepPrefix, seed)));

        let mut synced_disk = disk.clone();
        synced_disk.commit(SyncScope::All, synced_disk.issued_count);
        assert_eq!(
            crash_copy(&synced_disk, UnsyncedWrites::Lose, seed),
            images[7]
        );

        disk.crash(UnsyncedWrites::Tear, RandomKey(seed), Default::default());
        assert_eq!(
            crash_copy(&disk, UnsyncedWrites::Lose, seed),
            read_image(&disk)
        );
    }
}

#[test]
fn removed_file_is_freed_once_it_is_closed_and_the_removal_is_durable() {
    for is_closed_first in [false, true] {
        let mut disk = Disk::new();
        let entry = disk.resolve_name("file");
        let file = disk.create_file(entry, EntryDurability::AnySync);
        let handle = disk.open_handle(ProcessIndex(0), file, Access::Read);
        disk.write_file(file, 0, b"content", WriteAtomicity::Byte);
        disk.remove_entry(entry, EntryDurability::AnySync);
        for should_close in [is_closed_first, !is_closed_first] {
            assert_eq!(disk.read_file(file), b"content");
            if should_close {
                disk.close_handle(handle);
            } else {
                disk.commit(SyncScope::Directory, disk.change_count);
            }
        }
        assert_eq!(disk.read_file(file), b"");
    }
}

/// Returns each path with its inode, and asserts that the tree has no inode twice.
fn list_tree(disk: &Disk) -> BTreeMap<String, FileId> {
    let mut tree = BTreeMap::new();
    let mut directories = vec![(String::new(), ROOT)];
    while let Some((prefix, directory)) = directories.pop() {
        for (name, &file) in disk.get_entries(directory).into_iter().flatten() {
            assert!(
                tree.values().all(|&other| other != file),
                "{name} has two names"
            );
            assert_eq!(disk.get_parent(file), Some(directory));
            tree.insert(format!("{prefix}/{name}"), file);
            directories.push((format!("{prefix}/{name}"), file));
        }
    }
    tree
}

#[test]
fn power_loss_after_syncs_of_single_directories_keeps_their_entries_in_a_valid_tree() {
    let paths = ["a", "b", "a/a", "a/b", "b/a", "b/b", "a/a/a"];
    let durability = EntryDurability::DirectorySync;
    let mut lossy_count = 0;
    for seed in 0..3_000 {
        let mut disk = Disk::new();
        let mut synced_directory = ROOT;
        for index in 0..=seed % 40 {
            let draw =
                |id, bound| RandomKey(seed).derive(index).derive(id).draw_below(bound) as usize;
            let path = paths[draw(0, 7)];
            match if index == seed % 40 { 5 } else { draw(1, 6) } {
                0 => {
                    _ = disk
                        .check_directory_creation(path)
                        .map(|entry| disk.create_directory(entry))
                }
                1 => {
                    _ = disk
                        .check_directory_creation(path)
                        .map(|entry| disk.create_file(entry, durability))
                }
                2 => {
                    let removal = disk
                        .check_file_removal(path)
                        .or(disk.check_directory_removal(path));
                    _ = removal.map(|(entry, _)| disk.remove_entry(entry, durability));
                }
                3 | 4 => {
                    if let Ok(Some(rename)) = disk.check_rename(path, paths[draw(2, 7)]) {
                        disk.rename_entry(rename.from, rename.to, durability);
                    }
                }
                _ => {
                    synced_directory = disk.find_path(path).unwrap_or(ROOT);
                    disk.commit(SyncScope::File(synced_directory), disk.change_count);
                }
            }
        }
        disk.issued_count = disk.change_count;
        for unsynced_writes in [UnsyncedWrites::Lose, UnsyncedWrites::KeepPrefix] {
            let mut crashed = disk.clone();
            crashed.crash(unsynced_writes, RandomKey(seed), Default::default());
            assert_eq!(
                crashed.get_entries(synced_directory),
                disk.get_entries(synced_directory),
                "seed {seed}"
            );
            let tree = list_tree(&crashed);
            assert!(
                synced_directory == ROOT || tree.values().any(|&file| file == synced_directory),
                "seed {seed}"
            );
            lossy_count += u32::from(tree != list_tree(&disk));
        }
    }
    assert!(
        lossy_count > 300,
        "only {lossy_count} crashes lost a change"
    );
}

#[test]
fn power_loss_keeps_only_the_changes_that_were_written_back() {
    let at_second = |second: u64| crate::time::VirtualTime(second * 1_000_000);
    for (crash_second, expected) in [(34, None), (37, Some(&b"old"[..])), (57, Some(b"new"))] {
        let mut disk = Disk::new();
        let entry = EntryName {
            directory: ROOT,
            name: "current",
        };
        let file = disk.create_file(entry, EntryDurability::DirectorySync);
        for (second, content) in [(0, b"old"), (20, b"new")] {
            disk.write_file(file, 0, content, WriteAtomicity::Byte);
            while disk.issued_count < disk.change_count {
                disk.issue_change(at_second(second));
            }
        }
        disk.issued_count = disk.change_count;
        disk.crash(UnsyncedWrites::Lose, RandomKey(0), at_second(crash_second));
        let content = disk.find_entry(entry).map(|file| disk.read_file(file));
        assert_eq!(content, expected, "at {crash_second} s");
    }
}

/// Returns a disk with one synced file of `length` zeros.
fn create_zeroed_file(length: usize) -> (Disk, FileId) {
    let mut disk = Disk::new();
    let entry = EntryName {
        directory: ROOT,
        name: "file",
    };
    let file = disk.create_file(entry, EntryDurability::AnySync);
    disk.set_file_length(file, length);
    disk.commit(SyncScope::All, disk.change_count);
    (disk, file)
}

#[test]
fn only_sector_writes_leave_each_sector_as_it_was_at_some_time() {
    for atomicity in [WriteAtomicity::Sector, WriteAtomicity::Byte] {
        let (mut torn_file_count, mut torn_sector_count) = (0, 0);
        for key in (0..300).map(RandomKey) {
            let (mut disk, file) = create_zeroed_file(2_048);
            let mut versions = vec![disk.read_file(file).to_vec()];
            for value in 1..5_u8 {
                let [offset, length] = [0, 1]
                    .map(|index| key.derive(value.into()).derive(index).draw_below(1_024) as usize);
                disk.write_file(file, offset, &vec![value; length], atomicity);
                versions.push(disk.read_file(file).to_vec());
            }
            disk.issued_count = disk.change_count;
            disk.crash(UnsyncedWrites::Tear, key.derive(9), Default::default());
            let content = disk.read_file(file);
            torn_file_count += usize::from(versions.iter().all(|version| version != content));
            torn_sector_count += (content.chunks(512).enumerate())
                .filter(|(index, sector)| {
                    !versions
                        .iter()
                        .any(|version| version[index * 512..].starts_with(sector))
                })
                .count();
        }
        assert!(
            torn_file_count > 100,
            "only {torn_file_count} files were torn"
        );
        assert_eq!(torn_sector_count == 0, atomicity == WriteAtomicity::Sector);
    }
}

#[test]
fn range_sync_makes_its_pages_durable_and_changes_no_read() {
    let mut lossy_count = 0;
    for key in (0..300).map(RandomKey) {
        let (mut disk, file) = create_zeroed_file(PAGE_BYTES);
        for value in 1..7_u8 {
            let draw = |index, limit: usize| {
                key.derive(value.into())
                    .derive(index)
                    .draw_below(limit as u64) as usize
            };
            match draw(0, 5) {
                0 => disk.set_file_length(file, draw(1, 3 * PAGE_BYTES)),
                _ => disk.write_file(
                    file,
                    draw(1, 3 * PAGE_BYTES),
                    &vec![value; 1 + draw(2, 6_000)],
                    WriteAtomicity::Sector,
                ),
            }
        }
        let content = disk.read_file(file).to_vec();
        disk.issued_count = disk.change_count;
        disk.commit_pages(
            SyncScope::File(file),
            PageRange::from_bytes(5_000..5_001),
            disk.change_count,
        );
        assert_eq!(disk.read_file(file), content);
        disk.crash(UnsyncedWrites::Lose, key, Default::default());
        for (offset, &byte) in content.iter().enumerate() {
            let expected = if offset / PAGE_BYTES == 1 { byte } else { 0 };
            assert_eq!(
                *disk.read_file(file).get(offset).unwrap_or(&0),
                expected,
                "{key:?}, offset {offset}"
            );
        }
        lossy_count += u32::from(disk.read_file(file) != content);
    }
    assert!(
        lossy_count > 250,
        "only {lossy_count} crashes lost a change"
    );
}

#[test]
fn delayed_loss_destroys_exactly_the_bytes_that_no_later_sync_has_covered() {
    for seed in 0..300 {
        let mut disk = Disk::new();
        let file = disk.create_file(disk.resolve_name("a"), EntryDurability::AnySync);
        disk.issued_count = disk.change_count;
        disk.commit(SyncScope::All, disk.change_count);
        // The content on the disk, and the unsynced changes: an offset with data, or a length.
        let mut expected = Vec::new();
        let mut changes = Vec::<(usize, Option<Vec<u8>>)>::new();
        for step in 1..40 {
            let draw =
                |id, bound| RandomKey(seed).derive(step).derive(id).draw_below(bound) as usize;
            let offset = draw(0, 30);
            match draw(1, 8) {
                0 => {
                    disk.set_file_length(file, offset);
                    changes.push((offset, None));
                }
                choice @ (1 | 2) => {
                    disk.issued_count = disk.change_count;
                    let is_failed = choice == 1;
                    let scope = SyncScope::File(file);
                    if is_failed {
                        let cached_content = disk.read_file(file).to_vec();
                        let loss = WriteLoss {
                            scope,
                            is_delayed: true,
                        };
                        disk.drop_unsynced_writes(loss, VirtualTime(0));
                        assert_eq!(disk.read_file(file), cached_content);
                    }
                    disk.commit(scope, disk.change_count);
                    for (offset, data) in changes.drain(..) {
                        let Some(data) = data else {
                            expected.resize(offset, 0);
                            continue;
                        };
                        expected.resize(expected.len().max(offset + data.len()), 0);
                        if !is_failed {
                            expected[offset..][..data.len()].copy_from_slice(&data);
                        }
                    }
                }
                _ => {
                    let data = vec![step as u8; 1 + draw(2, 12)];
                    disk.write_file(file, offset, &data, WriteAtomicity::Byte);
                    changes.push((offset, Some(data)));
                }
            }
        }
        disk.issued_count = disk.change_count;
        disk.crash(UnsyncedWrites::Lose, RandomKey(seed), VirtualTime(0));
        assert_eq!(disk.read_file(file), expected, "seed {seed}");
    }
}
