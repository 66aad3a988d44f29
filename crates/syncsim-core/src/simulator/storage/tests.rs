use std::collections::BTreeSet;

use super::*;

type Image = (BTreeMap<String, Vec<u8>>, Vec<(Vec<u8>, Vec<u8>)>);

fn read_image(disk: &Disk) -> Image {
    let files = disk
        .directory
        .iter()
        .map(|(name, &file)| (name.clone(), disk.read_file(file).to_vec()));
    (
        files.collect(),
        disk.scan_prefix(&[])
            .map(|(key, value)| (key.to_vec(), value.to_vec()))
            .collect(),
    )
}

fn apply_random_change(disk: &mut Disk, key: RandomKey) {
    let draw = |id, bound| key.derive(id).draw_below(bound) as usize;
    let (name, other_name) = (["a", "b", "c"][draw(0, 3)], ["d", "a"][draw(1, 2)]);
    let data = vec![draw(2, 255) as u8 + 1; 1 + draw(3, 900)];
    match (disk.find_file(name), draw(4, 10)) {
        (_, 0..4) => {
            let batch: [(&[u8], _); 2] = [
                (name.as_bytes(), Some(&data[..])),
                (other_name.as_bytes(), None),
            ];
            disk.write_batch(&batch, &mut Vec::new());
        }
        (None, _) => _ = disk.create_file(name),
        (Some(_), 4) => disk.delete_file(name),
        (Some(_), 5) if name != other_name => disk.rename_file(name, other_name),
        (Some(file), 6) => disk.set_file_length(file, draw(5, 2_000)),
        (Some(file), _) => disk.write_file(file, draw(5, 2_000), &data),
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
    disk.crash(unsynced_writes, RandomKey(seed).derive(0));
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
    let (first, second) = (disk.create_file("first"), disk.create_file("second"));
    disk.write_file(first, 0, b"synced");
    disk.write_file(second, 0, b"other file");
    let end_sequence = disk.change_count;
    disk.write_file(first, 6, b" later");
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
    let file = disk.create_file("file");
    disk.write_file(file, 0, b"aaaa");
    disk.commit(SyncScope::All, disk.change_count);
    disk.write_file(file, 1, b"bb");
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
fn process_crash_leaves_writes_unsynced_and_power_loss_does_not() {
    for seed in 0..300 {
        let (mut disk, images) = create_unsynced_disk(seed);
        disk.issued_count -= 5;
        disk.crash(UnsyncedWrites::Keep, RandomKey(seed));
        assert_eq!(read_image(&disk), images[7]);
        assert_eq!(crash_copy(&disk, UnsyncedWrites::Lose, seed), images[0]);
        assert!(images[..8].contains(&crash_copy(&disk, UnsyncedWrites::KeepPrefix, seed)));

        let mut synced_disk = disk.clone();
        synced_disk.commit(SyncScope::All, synced_disk.issued_count);
        assert_eq!(
            crash_copy(&synced_disk, UnsyncedWrites::Lose, seed),
            images[7]
        );

        disk.crash(UnsyncedWrites::Tear, RandomKey(seed));
        assert_eq!(
            crash_copy(&disk, UnsyncedWrites::Lose, seed),
            read_image(&disk)
        );
    }
}
