//! Records in a build which of its source paths contain the name of the checkout's directory.

use std::collections::BTreeMap;
use std::path::Path;

use memchr::memmem;
use syncsim_runner::checkout_paths::CheckoutPaths;
use syncsim_runner::composition::get_part_directory;

use crate::composition::find_composition;
use crate::{Build, ExecutorError};

/// A file of the build, because a runner with a linked engine is recognized by its empty metadata.
const FILE_NAME: &str = ".syncsim-checkout-paths.json";

impl Build {
    /// Returns the replacements of all versions in the build.
    pub fn load_checkout_paths(&self) -> Result<CheckoutPaths, ExecutorError> {
        let mut paths = CheckoutPaths::default();
        for (_, file) in
            (self.list_files()).filter(|(path, _)| Path::new(path).ends_with(FILE_NAME))
        {
            let other: CheckoutPaths =
                serde_json::from_slice(&file.read_bytes()?).unwrap_or_default();
            paths.0.extend(other.0);
        }
        Ok(paths)
    }
}

/// Returns `build` with a replacement for each ancestor of `project_directory` whose absolute path the compiler has
/// embedded. Any other build is unchanged, so its digest stays independent of the directory.
pub fn add_checkout_paths(build: Build, project_directory: &Path) -> Result<Build, ExecutorError> {
    let mut candidates = list_candidates(&project_directory.canonicalize().unwrap_or_default());
    let linked_runner = (build.get_metadata().is_empty()).then(|| build.get_runner());
    let mut paths = BTreeMap::new();
    for file in (linked_runner.into_iter()).chain(build.list_files().map(|(_, file)| file)) {
        if candidates.is_empty() {
            break;
        }
        let bytes = file.read_bytes()?;
        let is_embedded = |candidate: &mut Candidate| {
            (candidate.patterns.iter()).any(|it| memmem::find(&bytes, it.as_bytes()).is_some())
        };
        paths
            .extend((candidates.extract_if(.., is_embedded)).map(|it| (it.prefix, it.replacement)));
    }
    if paths.is_empty() {
        return Ok(build);
    }
    // A combination of versions keeps only the files of the parts.
    let path = match find_composition(&build) {
        Some(_) => format!("{}/{FILE_NAME}", get_part_directory(0)),
        None => FILE_NAME.to_owned(),
    };
    let text = serde_json::json!(CheckoutPaths(paths)).to_string();
    build.add_file(path, text.into_bytes().into())
}

/// An entry of [`CheckoutPaths`], which applies if the build contains one of `patterns`.
struct Candidate {
    patterns: Vec<String>,
    prefix: String,
    replacement: Option<String>,
}

fn list_candidates(project_directory: &Path) -> Vec<Candidate> {
    let mut candidates = Vec::new();
    for (depth, directory) in project_directory.ancestors().enumerate() {
        let source_directory = directory.join("src");
        let Some(name) = directory.file_name().filter(|_| source_directory.is_dir()) else {
            continue;
        };
        let (path, name) = (directory.display(), name.display());
        let mut patterns = vec![format!("{path}/src/"), format!("{path}/src\0")];
        // Line tables may have the compilation directory apart from relative paths. Such a path may start with `name`.
        if !directory.join(format!("{name}/src")).exists() {
            patterns.push(format!("{path}\0"));
        }
        candidates.push(Candidate {
            patterns,
            prefix: format!("{name}/src/"),
            replacement: Some("../".repeat(depth) + "src/"),
        });
        // In a checkout outside any directory `src`, such a file has only its name.
        let relative_path = project_directory.strip_prefix(&source_directory);
        if let Some(child) = relative_path.ok().and_then(|path| path.iter().next()) {
            candidates.push(Candidate {
                patterns: ["/", "\0"]
                    .map(|end| format!("{path}/src/{}{end}", child.display()))
                    .into(),
                prefix: format!("{name}/src/{}/", child.display()),
                replacement: None,
            });
        }
    }
    candidates
}

#[cfg(test)]
mod tests {
    use syncsim_core::result::Oracle;
    use syncsim_runner::source_path::shorten_path;

    use super::*;

    #[test]
    fn kind_is_independent_of_the_checkout_and_differs_between_packages() {
        let files = [
            ("src/lib.rs", "../src/lib.rs"),
            ("engine/src/lib.rs", "src/lib.rs"),
            ("server/src/lib.rs", "server/src/lib.rs"),
            ("store/log.go", "log.go"),
        ];
        for checkout in ["notes", "ci/build 4711", "alice/src/notes"] {
            let root = tempfile::tempdir().unwrap();
            let checkout = root.path().join(checkout);
            for (file, _) in files {
                std::fs::create_dir_all(checkout.join(file).parent().unwrap()).unwrap();
            }
            let candidates = list_candidates(&checkout.join("engine")).into_iter();
            let paths = CheckoutPaths(candidates.map(|it| (it.prefix, it.replacement)).collect());
            for (file, expected) in files {
                let path = shorten_path(checkout.join(file).to_str().unwrap());
                let mut kind = format!("panic at commit in {path}:7");
                paths.rewrite_kind(Oracle::EngineError, &mut kind);
                assert_eq!(kind, format!("panic at commit in {expected}:7"));
            }
        }
    }
}
