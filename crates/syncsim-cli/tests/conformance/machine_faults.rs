//! What a machine loses, or how long it stalls, never becomes a result.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::io;
use std::ops::ControlFlow;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use syncsim_core::id::Seed;
use syncsim_executor::{
    Build, BuildContent, Executor, ExecutorError, PlanSource, read_bundled_runner,
};
use syncsim_runner::ExecutionLimits;

use crate::project::{assert_contains, create_minimal_scenario, execute_seed};

type Change = fn(&Path) -> io::Result<()>;

/// Each gets the directory of the build's files.
const CHANGES: [(&str, Change); 7] = [
    ("delete", |files| fs::remove_file(files.join("lib/0"))),
    ("overwrite", |files| {
        write_in_place(&files.join("lib/0"), "b")
    }),
    ("truncate", |files| write_in_place(&files.join("lib/0"), "")),
    ("add", |files| fs::write(files.join("lib/new"), "a")),
    ("chmod", |files| {
        fs::set_permissions(files.join("lib/0"), Permissions::from_mode(0o0))
    }),
    ("rename", |files| {
        fs::rename(files.join("lib"), files.join("old"))
    }),
    ("delete all", |files| {
        fs::remove_dir_all(files.parent().unwrap())
    }),
];

/// A build's files are read-only, so a user other than root changes the mode for the write and restores it.
fn write_in_place(path: &Path, content: &str) -> io::Result<()> {
    fs::write(path, content).or_else(|_| {
        let permissions = path.metadata()?.permissions();
        fs::set_permissions(path, Permissions::from_mode(0o700))?;
        fs::write(path, content)?;
        fs::set_permissions(path, permissions)
    })
}

fn find_files_directory(marker: &str) -> PathBuf {
    let entries = fs::read_dir(std::env::temp_dir()).unwrap().flatten();
    let mut directories = entries.map(|entry| entry.path().join("files"));
    directories.find(|path| path.join(marker).exists()).unwrap()
}

#[test]
fn change_of_a_build_file_voids_the_running_execution_and_no_other() {
    let scenario = create_minimal_scenario();
    // The files of the larger build are watched with inotify.
    for file_count in [1, 100] {
        let marker = format!("marker-{}-{file_count}", std::process::id());
        let paths = (0..file_count).map(|index| format!("lib/{index}"));
        let paths = paths.chain([marker.clone()]);
        let content = BuildContent {
            runner: read_bundled_runner("syncsim-reference-runner").unwrap(),
            files: BTreeMap::from_iter(paths.map(|path| (path, b"a".to_vec()))),
            ..BuildContent::default()
        };
        let mut executor = Executor::start(&Build::new(content).unwrap(), None).unwrap();
        let expected = execute_seed(&mut executor, &scenario, 0);
        for (name, change_files) in CHANGES {
            let mut files = Some(find_files_directory(&marker));
            let source = PlanSource::Seed(&scenario, Seed(0));
            let attempt = executor.trace(source, ExecutionLimits::default(), &mut |_| {
                files.take().inspect(|files| change_files(files).unwrap());
                ControlFlow::Continue(())
            });
            let Err(ExecutorError::Host(message)) = attempt else {
                panic!("{name}: {attempt:?}");
            };
            assert_contains(&message, "deleted or changed");
            for is_changed_while_idle in [false, true] {
                if is_changed_while_idle {
                    change_files(&find_files_directory(&marker)).unwrap();
                }
                // An executor alternates between two runners.
                for _ in 0..2 {
                    assert_eq!(
                        execute_seed(&mut executor, &scenario, 0),
                        expected,
                        "{name}"
                    );
                }
                let content = fs::read(find_files_directory(&marker).join("lib/0"));
                assert_eq!(content.unwrap(), b"a", "{name}");
            }
        }
    }
}

/// The process host cannot tell such a loop from a guest that was stopped for as long.
#[test]
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
fn timeout_while_another_thread_is_ready_is_a_failed_attempt() {
    use syncsim_project::BuildTarget;
    use syncsim_runner::{Attempt, AttemptFailureCause};

    use crate::project::Project;

    static PROGRAM: Project =
        Project::new("tests/conformance/process/misbehaving", BuildTarget::Native);
    let limits = ExecutionLimits {
        handler_timeout_millis: 2_000,
        ..ExecutionLimits::default()
    };
    let executor = PROGRAM.start_executor(&[("action", "count_while_spinning")]);
    let source = PlanSource::Seed(&create_minimal_scenario(), Seed(0));
    let Ok(Attempt::Failed(attempt)) = executor.unwrap().execute(source, limits) else {
        panic!("the timeout was not a failed attempt");
    };
    assert_eq!(attempt.cause, AttemptFailureCause::HandlerTimeout);
    assert_contains(&attempt.message, "makes no system call");
}
