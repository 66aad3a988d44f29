//! Copies the installed Node into a TypeScript build, so that its results depend on no machine's version.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde::Deserialize;
use syncsim_executor::ExecutorError::{self, InvalidInput};

/// The paths in a build.
pub const NODE_PROGRAM_PATH: &str = "node/bin/node";
pub const NODE_LIBRARY_DIRECTORY: &str = "node/lib";
/// The parts of the C library work only with the loader of their own version, so they stay the machine's,
/// as for the runner.
const SYSTEM_LIBRARY_PREFIXES: [&str; 9] = [
    "ld-",
    "ld64.",
    "libc.",
    "libdl.",
    "libm.",
    "libpthread.",
    "libresolv.",
    "librt.",
    "libutil.",
];
/// A shim of a version manager may stand for `node`, so Node itself says where its files are.
const DESCRIPTION_SCRIPT: &str = "JSON.stringify({
    program: process.execPath,
    libraries: process.report.getReport().sharedObjects,
    defines: process.config.target_defaults?.defines ?? [],
})";
/// Debian and Fedora compile Node to read some of its own modules from a fixed path.
const EXTERNAL_MODULE_PREFIX: &str = "NODE_SHARED_BUILTIN_";

#[derive(Deserialize)]
struct Installation {
    program: PathBuf,
    libraries: Vec<PathBuf>,
    defines: Vec<String>,
}

impl Installation {
    fn list_files(self) -> Option<BTreeMap<String, PathBuf>> {
        let is_external = |name: &String| name.starts_with(EXTERNAL_MODULE_PREFIX);
        if self.defines.iter().any(is_external) {
            return None;
        }
        let mut files = BTreeMap::from_iter(self.libraries.into_iter().filter_map(|path| {
            let name = find_library_name(&path)?;
            Some((format!("{NODE_LIBRARY_DIRECTORY}/{name}"), path))
        }));
        files.insert(NODE_PROGRAM_PATH.into(), self.program);
        Some(files)
    }
}

/// Returns `None` for the vDSO, which has no directory, and for a part of the C library.
fn find_library_name(path: &Path) -> Option<&str> {
    let name = path.file_name()?.to_str()?;
    let mut prefixes = SYSTEM_LIBRARY_PREFIXES.iter();
    let is_system_library = prefixes.any(|prefix| name.starts_with(prefix));
    (path.is_absolute() && !is_system_library).then_some(name)
}

/// Returns the files of the `node` on the PATH by their path in a build, or `None` if it works only where it
/// is installed.
pub fn list_node_files() -> Result<Option<BTreeMap<String, PathBuf>>, ExecutorError> {
    // Elsewhere, a program names its libraries by their absolute paths.
    if !cfg!(target_os = "linux") {
        return Ok(None);
    }
    let report =
        |cause: String| InvalidInput(format!("cannot locate the files of `node`: {cause}"));
    let mut command = Command::new("node");
    command.args(["--print", DESCRIPTION_SCRIPT]);
    // They would add output or libraries that no execution has.
    command.env_remove("NODE_OPTIONS").env_remove("LD_PRELOAD");
    let output = command.stdin(Stdio::null()).output();
    let output = output.map_err(|error| report(error.to_string()))?;
    let text = String::from_utf8_lossy(&output.stdout);
    let result = serde_json::from_str::<Installation>(text.lines().last().unwrap_or_default());
    let installation = result.map_err(|error| {
        let stderr = String::from_utf8_lossy(&output.stderr);
        report(format!("{error} ({}) {}", output.status, stderr.trim()))
    })?;
    Ok(installation.list_files())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_build_paths(define: &str) -> Option<Vec<String>> {
        let libraries = [
            "linux-vdso.so.1",
            "/opt/node/bin/../lib/libnode.so.137",
            "/lib/x86_64-linux-gnu/libc.so.6",
            "/lib/x86_64-linux-gnu/libcares.so.2",
            "/lib/x86_64-linux-gnu/libm.so.6",
            "/lib64/ld-linux-x86-64.so.2",
        ];
        let installation = Installation {
            program: "/opt/node/bin/node".into(),
            libraries: libraries.map(PathBuf::from).into(),
            defines: vec![define.into()],
        };
        Some(installation.list_files()?.into_keys().collect())
    }

    #[test]
    fn build_gets_every_library_except_those_of_the_c_library() {
        assert_eq!(
            list_build_paths("NODE_OPENSSL_HAS_QUIC").unwrap(),
            [
                "node/bin/node",
                "node/lib/libcares.so.2",
                "node/lib/libnode.so.137"
            ]
        );
    }

    #[test]
    fn node_with_external_modules_is_not_copied() {
        let define =
            "NODE_SHARED_BUILTIN_UNDICI_UNDICI_PATH=/usr/share/nodejs/undici/undici-fetch.js";
        assert_eq!(list_build_paths(define), None);
    }
}
