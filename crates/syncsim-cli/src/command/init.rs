//! `syncsim init`. The build script embeds each language's template and SDK.

use std::path::{Path, PathBuf};

use syncsim_project::write_typescript_sdk;

use crate::arguments::{InitArguments, Language};
use crate::error::{CliError, CliResult, ExitStatus};
use crate::input::check_directory_is_empty;
use crate::output::remove_path;
use crate::terminal::{print_line, quote_path};

const RUST_FILES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/rust_project.rs"));
const TYPESCRIPT_FILES: &[(&str, &str)] =
    include!(concat!(env!("OUT_DIR"), "/typescript_project.rs"));
const REACT_NATIVE_FILES: &[(&str, &str)] =
    include!(concat!(env!("OUT_DIR"), "/react_native_project.rs"));
const PROCESS_FILES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/process_project.rs"));
const KOTLIN_FILES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/kotlin_project.rs"));
const SWIFT_FILES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/swift_project.rs"));
const NAME_PLACEHOLDER: &str = "PROJECT_NAME";
const SDK_PATH_PREFIX: &str = "vendor/";
/// Cargo or npm rejects these as the name of the project, or the project depends on them.
const RESERVED_NAMES: [&str; 11] = [
    "build",
    "core",
    "deps",
    "examples",
    "incremental",
    "node-modules",
    "serde",
    "serde-json",
    "std",
    "syncsim",
    "test",
];

pub fn run_init(arguments: &InitArguments) -> CliResult<ExitStatus> {
    let InitArguments {
        directory,
        language,
        update_sdk,
    } = arguments;
    let (files, manifest_name, install_line, test_command) = match language {
        Language::Rust => (RUST_FILES, "Cargo.toml", "", "\n  cargo test"),
        Language::Kotlin => (KOTLIN_FILES, "syncsim.toml", "", ""),
        Language::Swift => (SWIFT_FILES, "syncsim.toml", "", ""),
        Language::Process => (PROCESS_FILES, "Cargo.toml", "", ""),
        Language::ReactNative => (
            REACT_NATIVE_FILES,
            "package.json",
            "  npm install\n",
            "\n  npm test",
        ),
        Language::Typescript => (
            TYPESCRIPT_FILES,
            "package.json",
            "  npm install\n",
            "\n  npm test",
        ),
    };
    if *update_sdk {
        return update_project_sdk(directory, *language, manifest_name);
    }
    check_directory_is_empty(directory)?;
    let name = derive_package_name(
        &std::path::absolute(directory).map_err(CliError::from_io("resolve", directory))?,
    );
    for (path, content) in files
        .iter()
        .filter(|(path, _)| !path.starts_with(SDK_PATH_PREFIX))
    {
        write_project_file(
            &directory.join(path),
            &content.replace(NAME_PLACEHOLDER, &name),
        )?;
    }
    write_sdk(directory, *language)?;
    print_line(format_args!(
        "Created {name}, a working sync engine with a scenario. Next:\n\n  cd {}\n{install_line}  \
         syncsim check --engine . --scenario scenario.toml\n  syncsim run --engine . --scenario scenario.toml{test_command}",
        quote_path(directory)
    ))?;
    Ok(ExitStatus::Success)
}

fn update_project_sdk(
    directory: &Path,
    language: Language,
    manifest_name: &str,
) -> CliResult<ExitStatus> {
    if !directory.join(manifest_name).exists() {
        let message = format!(
            "{} has no {manifest_name}; pass a project directory and its --language",
            directory.display()
        );
        return Err(CliError::InvalidInput(message));
    }
    let sdk_path = write_sdk(directory, language)?;
    print_line(format_args!(
        "Wrote the SDK of syncsim {} to {}",
        env!("CARGO_PKG_VERSION"),
        sdk_path.display()
    ))?;
    Ok(ExitStatus::Success)
}

/// Returns the directory of the SDK.
fn write_sdk(directory: &Path, language: Language) -> CliResult<PathBuf> {
    if let Language::Typescript | Language::ReactNative = language {
        return write_typescript_sdk(directory).map_err(CliError::from_io("write to", directory));
    }
    let sdk_directory = directory.join(SDK_PATH_PREFIX).join("syncsim");
    if let Ok(target) = sdk_directory.read_link() {
        return Err(CliError::InvalidInput(format!(
            "{} is a symbolic link to {}, whose files are left unchanged; delete the link to get a copy of the SDK",
            sdk_directory.display(),
            target.display()
        )));
    }
    // A module that an earlier release had as one file would conflict with its directory.
    remove_path(&sdk_directory.join("crates"))?;
    let files = match language {
        Language::Kotlin => KOTLIN_FILES,
        Language::Swift => SWIFT_FILES,
        _ => RUST_FILES,
    };
    for (path, content) in files
        .iter()
        .filter(|(path, _)| path.starts_with(SDK_PATH_PREFIX))
    {
        write_project_file(&directory.join(path), content)?;
    }
    Ok(sdk_directory)
}

fn write_project_file(path: &Path, content: &str) -> CliResult<()> {
    let parent = path.parent().unwrap_or(path);
    std::fs::create_dir_all(parent).map_err(CliError::from_io("create", parent))?;
    std::fs::write(path, content).map_err(CliError::from_io("write", path))
}

/// Returns a name that both Cargo and npm accept, made from the last component of `directory`.
fn derive_package_name(directory: &Path) -> String {
    let name = directory
        .file_name()
        .unwrap_or_default()
        .to_string_lossy()
        .to_lowercase();
    let words: Vec<&str> = name
        .split(|character: char| !character.is_ascii_alphanumeric())
        .filter(|word| !word.is_empty())
        .collect();
    let name = words.join("-");
    let is_valid = name.starts_with(|character: char| character.is_ascii_alphabetic());
    if is_valid && !RESERVED_NAMES.contains(&name.as_str()) && !name.starts_with("syncsim-") {
        name
    } else {
        format!("engine-{name}").trim_end_matches('-').to_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derives_a_valid_package_name_from_any_directory() {
        for (directory, expected) in [
            ("/a/my-engine", "my-engine"),
            ("/a/My Notes (v2)", "my-notes-v2"),
            ("/a/2027", "engine-2027"),
            ("/a/test", "engine-test"),
            ("/a/同期", "engine"),
        ] {
            assert_eq!(derive_package_name(Path::new(directory)), expected);
        }
    }
}
