//! Finds the executables of a command and of its children.

use std::path::{Path, PathBuf};

use syncsim_process::manifest::{PROJECT_DIRECTORY, Program};

use super::file_set::{FileSet, is_native_code};
use super::runtime::add_runtime;
use syncsim_executor::ExecutorError::{self, InvalidInput};

/// Adds the program of `program.command`, and replaces its name by the path that a guest sees. Each of
/// `child_names` is added too, with a link on the guest's `PATH`.
pub fn add_programs(
    files: &mut FileSet,
    program: &mut Program,
    child_names: &[String],
    cargo_executables: &[PathBuf],
) -> Result<(), ExecutorError> {
    let name = program.command[0].clone();
    program.command[0] = add_executable(files, program, &name, cargo_executables)?;
    for name in child_names {
        let guest_path = add_executable(files, program, name, cargo_executables)?;
        let file_name = name.rsplit('/').next().unwrap_or(name);
        let link_path = format!("{PROJECT_DIRECTORY}/bin/{file_name}");
        if link_path != guest_path {
            files.add_link(&link_path, &guest_path);
        }
    }
    Ok(())
}

/// Returns the path that a guest sees. `program` gets the variables that the runtime of `name` needs.
fn add_executable(
    files: &mut FileSet,
    program: &mut Program,
    name: &str,
    cargo_executables: &[PathBuf],
) -> Result<String, ExecutorError> {
    let mut link_path = None;
    let (path, guest_path) = match cargo_executables
        .iter()
        .find(|path| path.file_name() == Some(name.as_ref()))
    {
        Some(path) => (path.clone(), format!("{PROJECT_DIRECTORY}/bin/{name}")),
        None => {
            let path = find_program(&files.project_directory, name)?;
            let path = add_runtime(files, program, path)?;
            // A program such as redis-server or busybox chooses its behavior by `argv[0]`.
            link_path = path.is_symlink().then(|| files.get_guest_path(&path));
            let path = path.canonicalize().unwrap_or(path);
            let guest_path = files.get_guest_path(&path);
            (path, guest_path)
        }
    };
    if let Some(link_path) = &link_path {
        files.add_link(link_path, &guest_path);
    }
    let bytes = files.add_file(&path, guest_path.clone())?;
    if !is_native_code(&bytes) {
        return Err(InvalidInput(format!(
            "the program {name:?} ({}) is not an executable for x86_64 Linux; begin the command of a \
             script with its interpreter, and list the script in `files`",
            path.display()
        )));
    }
    Ok(link_path.unwrap_or(guest_path))
}

fn find_program(project_directory: &Path, name: &str) -> Result<PathBuf, ExecutorError> {
    let directories = match name.contains('/') {
        true => vec![project_directory.to_owned()],
        false => std::env::split_paths(&std::env::var_os("PATH").unwrap_or_default()).collect(),
    };
    let mut paths = directories.iter().map(|directory| directory.join(name));
    paths.find(|path| path.is_file()).ok_or_else(|| {
        InvalidInput(format!(
            "cannot find the program {name:?}; expected a binary of the project's Cargo.toml, a path \
             such as ./server, or a program on the PATH"
        ))
    })
}
