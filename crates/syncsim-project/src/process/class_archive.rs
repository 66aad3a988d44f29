//! Gives each JVM of a project cheap options, and an archive of the classes that it loads (class data sharing).
//!
//! One short execution lists those classes, and a second one writes the archive. A node then maps them, parsed and
//! verified, from pages that all nodes share.

use std::collections::BTreeSet;
use std::io::Write;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use syncsim_core::id::NodeId;
use syncsim_executor::{Build, ExecutorError, find_user_cache_directory};
use syncsim_process::manifest::{BuildStep, Manifest, Program};

use super::build_step::{read_output_file, visit_log_lines};
use super::file_set::FileSet;
use super::java_command::{JavaCommand, list_vm_flags};

const GUEST_DIRECTORY: &str = "/usr/lib/syncsim";
const DUMP_PATH: &str = "/tmp/classes.jsa";
const MAX_CACHED_ARCHIVE_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Backend,
    Client,
}

impl Role {
    fn get_name(self) -> &'static str {
        match self {
            Self::Backend => "backend",
            Self::Client => "client",
        }
    }

    fn select_program(self, manifest: &mut Manifest) -> &mut Option<Program> {
        match self {
            Self::Backend => &mut manifest.backend,
            Self::Client => &mut manifest.client,
        }
    }
}

/// Changes each program of `manifest` whose command is `java`, and adds its archive to `files`.
pub fn tune_java_programs(files: &mut FileSet, manifest: &mut Manifest) {
    for role in [Role::Backend, Role::Client] {
        let Some(mut program) = role.select_program(manifest).clone() else {
            continue;
        };
        let Some(command) = JavaCommand::parse(&program) else {
            continue;
        };
        let flag_names = list_vm_flags(files, &program.command[0]);
        let mut options = command.choose_options(&flag_names);
        if command.allows_archive() && flag_names.contains("SharedArchiveFile") {
            command.expand_class_path(&mut program, files);
            let dump_command = [
                &program.command[..1],
                &options,
                &command.list_dump_arguments(&program, files),
            ];
            let dump_program = Program {
                command: dump_command.concat(),
                ..program.clone()
            };
            let training_program = insert_options(&program, &options);
            match load_archive(files, manifest, role, &training_program, dump_program) {
                Ok(bytes) => {
                    let path = format!("{GUEST_DIRECTORY}/{}.jsa", role.get_name());
                    options.push(format!("-XX:SharedArchiveFile={path}"));
                    files.add_bytes(path, bytes);
                }
                // A machine that cannot run the process host may still make builds for a farm.
                Err(error) => eprintln!(
                    "warning: the classes of the JVM of `[{}]` are not archived, so its starts are slower: {error}",
                    role.get_name()
                ),
            }
        }
        *role.select_program(manifest) = Some(insert_options(&program, &options));
    }
}

fn insert_options(program: &Program, options: &[String]) -> Program {
    let mut program = program.clone();
    program.command.splice(1..1, options.iter().cloned());
    program
}

/// Returns the archive from the cache, or else makes it.
fn load_archive(
    files: &mut FileSet,
    manifest: &Manifest,
    role: Role,
    training_program: &Program,
    dump_program: Program,
) -> Result<Vec<u8>, ExecutorError> {
    let mut manifest = Manifest {
        build_step: Some(BuildStep::default()),
        ..manifest.clone()
    };
    let list_option = "-XX:DumpLoadedClassList=/dev/stdout".to_owned();
    *role.select_program(&mut manifest) = Some(insert_options(training_program, &[list_option]));
    let training_build = files.create_build(&manifest)?;
    // Both executions are deterministic, so the archive is a function of this build.
    let cache_path = find_cache_path(&training_build);
    if let Some(bytes) = cache_path.as_deref().and_then(read_cached_archive) {
        return Ok(bytes);
    }
    eprintln!(
        "Archiving the classes of the JVM of `[{}]`",
        role.get_name()
    );
    let class_list = record_class_list(&training_build, role)?;

    let list_path = format!("{GUEST_DIRECTORY}/classes.txt");
    let dump_options = [
        "-Xshare:dump".to_owned(),
        format!("-XX:SharedClassListFile={list_path}"),
        format!("-XX:SharedArchiveFile={DUMP_PATH}"),
    ];
    manifest.backend = Some(insert_options(&dump_program, &dump_options));
    manifest.client = None;
    manifest.build_step = Some(BuildStep {
        output_path: Some(DUMP_PATH.into()),
    });
    files.add_bytes(list_path.clone(), class_list.into_bytes());
    let dump_build = files.create_build(&manifest);
    files.remove_file(&list_path);
    let bytes = read_output_file(&dump_build?)?;
    if let Some(path) = cache_path {
        // Without the cache, the next build only takes longer.
        let _ = write_cached_archive(&path, &bytes);
    }
    Ok(bytes)
}

/// Returns the entries that the VMs of `role` print among their programs' own output, each once.
fn record_class_list(build: &Build, role: Role) -> Result<String, ExecutorError> {
    let mut entries = BTreeSet::new();
    let mut class_list = String::new();
    visit_log_lines(build, |node, line| {
        if (node == NodeId::Backend) == (role == Role::Backend)
            && let Some(entry) = parse_class_list_entry(line)
            && entries.insert(entry.to_owned())
        {
            class_list.extend([entry, "\n"]);
        }
        ControlFlow::Continue(())
    })?;
    Ok(class_list)
}

/// Drops a class's `id`, which differs between starts. Only the classes of the program's own loaders need it, and
/// those are left out. A word of the program's output is taken for a class, which the VM then does not find.
fn parse_class_list_entry(line: &str) -> Option<&str> {
    if ["@lambda-proxy ", "@lambda-form-invoker ", "@cp "]
        .iter()
        .any(|tag| line.starts_with(tag))
    {
        return Some(line);
    }
    let (name, id) = line.split_once(" id: ").unwrap_or((line, "0"));
    let is_name_character =
        |character: char| character.is_alphanumeric() || "/$_-".contains(character);
    (!name.is_empty() && name.chars().all(is_name_character) && id.parse::<u32>().is_ok())
        .then_some(name)
}

fn find_cache_path(training_build: &Build) -> Option<PathBuf> {
    let directory = find_user_cache_directory()?.join("class-archives");
    Some(directory.join(training_build.get_digest().to_string()))
}

/// A cached file ends with the hash of its archive. Returns `None` if it is absent or damaged.
fn read_cached_archive(path: &Path) -> Option<Vec<u8>> {
    let mut bytes = std::fs::read(path).ok()?;
    let hash = bytes.split_off(bytes.len().checked_sub(blake3::OUT_LEN)?);
    (blake3::hash(&bytes) == *hash).then_some(bytes)
}

/// Also deletes the oldest archives beyond `MAX_CACHED_ARCHIVE_COUNT`.
fn write_cached_archive(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let directory = path.parent().expect("the path is in the cache's directory");
    std::fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(bytes)?;
    file.write_all(blake3::hash(bytes).as_bytes())?;
    file.persist(path)?;
    let entries = directory.read_dir()?.flatten();
    let entries =
        entries.filter_map(|entry| Some((entry.metadata().ok()?.modified().ok()?, entry.path())));
    let entries = BTreeSet::from_iter(entries);
    let mut old_entries = entries.iter().rev().skip(MAX_CACHED_ARCHIVE_COUNT);
    old_entries.try_for_each(|(_, path)| std::fs::remove_file(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn class_list_has_no_ids_and_no_sentences() {
        let proxy = "@lambda-proxy Main run ()Ljava/lang/Runnable;";
        for (line, expected) in [
            ("java/util/Map$Entry", Some("java/util/Map$Entry")),
            ("MainKt id: 7", Some("MainKt")),
            (proxy, Some(proxy)),
            ("Plugin id: 8 super: 0 source: plugin.jar", None),
            ("listening on 8080", None),
            ("@alice", None),
            ("", None),
        ] {
            assert_eq!(parse_class_list_entry(line), expected, "{line}");
        }
    }

    #[test]
    fn cache_is_bounded_and_ignores_a_damaged_archive() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("z");
        for index in 0..MAX_CACHED_ARCHIVE_COUNT {
            write_cached_archive(&directory.path().join(index.to_string()), b"old").unwrap();
        }
        write_cached_archive(&path, b"classes").unwrap();
        assert_eq!(
            directory.path().read_dir().unwrap().count(),
            MAX_CACHED_ARCHIVE_COUNT
        );
        assert_eq!(read_cached_archive(&path).unwrap(), b"classes");
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[0] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        assert_eq!(read_cached_archive(&path), None);
    }
}
