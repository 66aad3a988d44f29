//! The workflows of docs/guides/ci.md.

use std::path::{Path, PathBuf};

use crate::workspace::{RUN, Workspace};

const PAGE: &str = include_str!("../../../../docs/guides/ci.md");

fn list_files(path: &Path) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => (entries.flat_map(|entry| list_files(&entry.unwrap().path()))).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

#[test]
fn artifacts_leave_out_the_private_keys_of_an_unfinished_campaign() {
    let workspace = Workspace::new();
    let run = format!("{RUN} --seed-count 1000000 --timeout 1ms --output-directory out");
    workspace.run_command(&run, 4);
    let directory = workspace.get_path("out");
    let mut key_paths = list_files(&directory);
    key_paths.retain(|path| {
        std::fs::read_to_string(path).is_ok_and(|text| text.contains("PRIVATE KEY"))
    });
    assert!(!key_paths.is_empty());
    let output_directories = (PAGE.split("--output-directory ").skip(1))
        .map(|text| text.split_whitespace().next().unwrap());
    for output_directory in output_directories {
        let pattern = match output_directory.split_once('/') {
            Some((parent, _)) => format!("!{parent}/*/"),
            None => format!("!{output_directory}/"),
        };
        let excluded_names =
            Vec::from_iter((PAGE.lines()).filter_map(|line| line.trim().strip_prefix(&pattern)));
        for path in &key_paths {
            let is_excluded = |name: &&str| path.starts_with(directory.join(name));
            assert!(
                excluded_names.iter().any(is_excluded),
                "the artifact of {output_directory} has {path:?}"
            );
        }
    }
}
