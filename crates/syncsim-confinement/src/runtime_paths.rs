//! The files of a host that interpreters and dynamically linked programs need.
//!
//! The operator allows an installation by putting it on the `PATH`. Only its programs and libraries
//! become readable, because tools keep credentials beside them, as in `~/.cargo` and `~/.local`.

use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

/// Lists further files and directories that engines may read, separated as in `PATH`.
pub const RUNTIME_PATHS_VARIABLE: &str = "SYNCSIM_RUNTIME_PATHS";

const SYSTEM_PATHS: &str = "
    /bin /lib /lib32 /lib64 /sbin /gnu/store /nix/store /snap
    /usr/bin /usr/lib /usr/lib32 /usr/lib64 /usr/libexec /usr/sbin /usr/share
    /usr/local/bin /usr/local/lib /usr/local/lib64 /usr/local/libexec /usr/local/share
    /dev/null /dev/random /dev/urandom /dev/zero
    /etc/crypto-policies /etc/group /etc/localtime /etc/mime.types /etc/nsswitch.conf
    /etc/os-release /etc/passwd /etc/pki/tls/openssl.cnf /etc/pki/tls/openssl.d
    /etc/ssl/openssl.cnf /etc/timezone
    /proc/cpuinfo /proc/meminfo /proc/stat /proc/sys/kernel/random
    /sys/devices/system/cpu /sys/fs/cgroup /sys/kernel/mm/transparent_hugepage";
/// How the entries of `/etc` begin that configure the dynamic loader or a packaged runtime.
const CONFIGURATION_PREFIXES: &str = "java ld-musl- ld.so. mono perl php python";
/// The entries beside a `bin` directory.
const INSTALLATION_ENTRIES: &str = "lib lib64 libexec pyvenv.cfg ssl/openssl.cnf";
/// The file that identifies a JDK, Homebrew or Volta, and its further entries beside `bin`.
const DISTRIBUTION_ENTRIES: [(&str, &str); 3] = [
    ("bin/java", "conf jre release"),
    ("bin/brew", "Cellar opt"),
    ("bin/volta", "tools"),
];
/// The entries beside the `shims` directory of a version manager such as pyenv, asdf or mise.
const VERSION_MANAGER_ENTRIES: &str = "
    bin installs lib libexec nodenv.d plugins pyenv.d rbenv.d version versions";
/// The entries of `HOME` with packages of the user, or with the versions that shims select.
const HOME_ENTRIES: &str = "
    .asdfrc .config/mise .local/lib .node-version .python-version .ruby-version .tool-versions";
/// The programs whose symbolic links are followed, besides the first word of a build's command.
const INTERPRETERS: [&str; 3] = ["node", "python", "python3"];

fn join_entries<'a>(directory: &'a Path, names: &'a str) -> impl Iterator<Item = PathBuf> + 'a {
    names.split_whitespace().map(|name| directory.join(name))
}

/// Returns the runtime paths, some of which do not exist. `program` is the first word of the build's
/// command, and `get_variable` reads the operator's environment.
pub(crate) fn list_runtime_paths(
    program: Option<&str>,
    get_variable: impl Fn(&str) -> Option<OsString>,
) -> Vec<PathBuf> {
    let split_variable = |name| {
        let value = get_variable(name).unwrap_or_default();
        Vec::from_iter(std::env::split_paths(&value).filter(|path| path.is_absolute()))
    };
    let home_directory = get_variable("HOME").map(PathBuf::from);
    let mut paths = split_variable("LD_LIBRARY_PATH");
    if let Some(program) = program {
        paths.extend(list_installation_paths(program, &split_variable("PATH")));
        paths.extend((home_directory.iter()).flat_map(|home| join_entries(home, HOME_ENTRIES)));
    }
    // A search path that names the home directory or `/` is no permission to read all of it.
    let home_directory = home_directory.and_then(|path| path.canonicalize().ok());
    let home_directory = home_directory.unwrap_or_else(|| "/".into());
    paths.retain(|path| (path.canonicalize()).is_ok_and(|path| !home_directory.starts_with(path)));
    paths.extend(SYSTEM_PATHS.split_whitespace().map(PathBuf::from));
    paths.extend(list_configuration_paths());
    paths.extend(split_variable(RUNTIME_PATHS_VARIABLE));
    paths
}

fn list_configuration_paths() -> impl Iterator<Item = PathBuf> {
    let entries = std::fs::read_dir("/etc").into_iter().flatten().flatten();
    let is_configuration = |entry: &std::fs::DirEntry| {
        let name = entry.file_name();
        let mut prefixes = CONFIGURATION_PREFIXES.split_whitespace();
        prefixes.any(|prefix| name.as_encoded_bytes().starts_with(prefix.as_bytes()))
    };
    entries.filter(is_configuration).map(|entry| entry.path())
}

fn list_installation_paths(program: &str, search_directories: &[PathBuf]) -> Vec<PathBuf> {
    // The build chooses `program`, so it must not be able to name a file outside the search path.
    let programs = INTERPRETERS.into_iter().chain([program]);
    let mut paths = Vec::new();
    for program in programs.filter(|program| !program.contains('/')) {
        let candidates = search_directories.iter().map(|path| path.join(program));
        let executables = candidates.flat_map(|path| path.canonicalize());
        for executable in executables.filter(|path| path.is_file()) {
            if let Some(directory) = executable.parent().filter(|path| path.ends_with("bin")) {
                paths.push(directory.to_owned());
                paths.extend(list_sibling_paths(directory));
            }
            paths.push(executable);
        }
    }
    for directory in search_directories {
        paths.push(directory.clone());
        paths.extend(list_sibling_paths(directory));
    }
    paths
}

/// Returns what the programs in `directory` need of its parent.
fn list_sibling_paths(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let parent = directory.parent().unwrap_or(directory);
    let names = match directory.file_name().and_then(OsStr::to_str) {
        // `/opt` is no part of the installation that `/bin` belongs to.
        _ if parent == Path::new("/") => "",
        Some("bin") => INSTALLATION_ENTRIES,
        Some("shims") => VERSION_MANAGER_ENTRIES,
        _ => "",
    };
    let distributions = DISTRIBUTION_ENTRIES.into_iter();
    let distribution_names = distributions
        .filter(move |(marker, _)| names == INSTALLATION_ENTRIES && parent.join(marker).exists())
        .map(|(_, names)| names);
    (distribution_names.chain([names])).flat_map(move |names| join_entries(parent, names))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn installations_on_the_search_path_are_readable_without_the_files_beside_them() {
        let directory = tempfile::tempdir().unwrap();
        let home = directory.path().canonicalize().unwrap();
        let runtime_files = [
            ".nvm/versions/node/v22.8.0/bin/node",
            ".nvm/versions/node/v22.8.0/lib/node_modules/npm/index.js",
            ".pyenv/libexec/pyenv",
            ".pyenv/shims/python",
            ".pyenv/versions/3.12.0/lib/python3.12/os.py",
            "conda/envs/test/bin/ruby",
            "conda/envs/test/lib/libruby.so",
            "uv/cpython/bin/python3.13",
            "uv/cpython/lib/python3.13/os.py",
            "venv/bin/activate",
            "venv/pyvenv.cfg",
            "extra/module.py",
        ];
        let other_files = [".cargo/bin/../credentials.toml", ".ssh/key", "notes.txt"];
        for file in runtime_files.iter().chain(&other_files) {
            fs::create_dir_all(home.join(file).parent().unwrap()).unwrap();
            fs::write(home.join(file), "").unwrap();
        }
        let interpreter = home.join("uv/cpython/bin/python3.13");
        std::os::unix::fs::symlink(interpreter, home.join("venv/bin/python3")).unwrap();
        let search_path =
            ".nvm/versions/node/v22.8.0/bin .pyenv/shims conda/envs/test/bin venv/bin .cargo/bin .";
        let get_variable = |name: &str| match name {
            "HOME" => Some(home.clone().into()),
            "PATH" => std::env::join_paths(join_entries(&home, search_path)).ok(),
            RUNTIME_PATHS_VARIABLE => Some(home.join("extra").into()),
            _ => None,
        };
        for program in ["ruby", "..", "../credentials.toml"] {
            let paths = list_runtime_paths(Some(program), get_variable);
            let is_readable = |file: &&str| {
                let file = home.join(file).canonicalize().unwrap();
                let mut paths = paths.iter().flat_map(|path| path.canonicalize());
                paths.any(|path| file.starts_with(path))
            };
            assert_eq!(runtime_files.iter().find(|file| !is_readable(file)), None);
            assert_eq!(other_files.iter().find(|file| is_readable(file)), None);
        }
    }
}
