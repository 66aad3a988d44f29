//! A private copy of an engine's project, in which mutants are built.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use serde::Deserialize;
use syncsim_executor::{Build, ExecutorError};
use syncsim_project::{BuildTarget, CargoOptions, build_project};
use tempfile::TempDir;
use toml::{Table, Value};

use crate::engine::Engine;
use crate::mutant::Mutant;
use crate::process::run_command;

const PACKAGE_DIRECTORY: &str = "engine";
const REFERENCE_PACKAGE: &str = "syncsim-reference";
/// A mutant may leave code unused. Builds are not incremental, because rustc 1.95 crashes in an
/// optimized incremental build of the Rust template.
const CARGO_CONFIG: &str = r#"
build.rustflags = ["--cap-lints=allow"]
term.quiet = true
"#;

#[derive(Deserialize)]
struct Metadata {
    workspace_root: PathBuf,
    packages: Vec<Package>,
}

#[derive(Deserialize)]
struct Package {
    name: String,
    manifest_path: PathBuf,
}

/// The directory is deleted on drop.
pub struct Project {
    root: TempDir,
}

impl Project {
    /// Creates the unmodified project of `engine` from the sources in `repository`.
    pub fn create(engine: Engine, repository: &Path) -> Result<Self> {
        let project = Self {
            root: TempDir::new()?,
        };
        if engine == Engine::Reference {
            project.copy_reference_engine(repository)?;
        } else {
            let syncsim = std::env::current_exe()?.with_file_name("syncsim");
            let arguments = ["init", "--language", &engine.to_string()];
            run_command((Command::new(syncsim).args(arguments)).arg(project.get_directory()))?;
        }
        let config_directory = project.root.path().join(".cargo");
        fs::create_dir(&config_directory)?;
        fs::write(config_directory.join("config.toml"), CARGO_CONFIG)?;
        Ok(project)
    }

    /// Returns a copy that has this project's compiled dependencies.
    pub fn copy(&self) -> Result<Self> {
        let root = TempDir::new()?;
        copy_directory(self.root.path(), root.path())?;
        Ok(Self { root })
    }

    /// Returns the directory of the engine's package.
    pub fn get_directory(&self) -> PathBuf {
        self.root.path().join(PACKAGE_DIRECTORY)
    }

    /// Builds the project as `syncsim build` does.
    pub fn build_engine(&self) -> Result<Build, ExecutorError> {
        let options = CargoOptions::default();
        build_project(&self.get_directory(), BuildTarget::Native, &options)
    }

    /// Returns `None` if `mutant` does not compile.
    pub fn build_mutant(&self, mutant: &Mutant) -> Result<Option<Build>> {
        let path = self.get_directory().join("src").join(&mutant.path);
        let original = fs::read(&path)?;
        fs::write(&path, &mutant.source)?;
        let result = self.build_engine();
        fs::write(&path, original)?;
        match result {
            Ok(build) => Ok(Some(build)),
            Err(ExecutorError::InvalidInput(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Writes a workspace with one member, whose dependencies remain in `repository`.
    fn copy_reference_engine(&self, repository: &Path) -> Result<()> {
        let arguments = ["metadata", "--no-deps", "--format-version=1"];
        let output = run_command(
            Command::new("cargo")
                .args(arguments)
                .current_dir(repository),
        )?;
        let metadata: Metadata = serde_json::from_slice(&output)?;
        let package_directory = (metadata.packages.iter())
            .find(|package| package.name == REFERENCE_PACKAGE)
            .and_then(|package| package.manifest_path.parent())
            .with_context(|| format!("the workspace has no package {REFERENCE_PACKAGE}"))?;
        copy_directory(package_directory, &self.get_directory())?;
        disable_assertions(&self.get_directory().join("src"))?;

        let source_root = &metadata.workspace_root;
        let mut manifest: Table = fs::read_to_string(source_root.join("Cargo.toml"))?.parse()?;
        manifest.remove("profile");
        let workspace = &mut manifest["workspace"];
        workspace["members"] = Value::from(vec![PACKAGE_DIRECTORY]);
        let dependencies = workspace["dependencies"].as_table_mut();
        for (_, dependency) in dependencies.into_iter().flatten() {
            if let Some(Value::String(path)) = dependency.get_mut("path") {
                *path = source_root.join(&*path).display().to_string();
            }
        }
        let root = self.root.path();
        fs::write(root.join("Cargo.toml"), manifest.to_string())?;
        fs::copy(source_root.join("Cargo.lock"), root.join("Cargo.lock"))?;
        Ok(())
    }
}

/// An engine's own assertion would catch a mutant before the oracles, which are under test.
fn disable_assertions(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            disable_assertions(&path)?;
        } else {
            let source = fs::read_to_string(&path)?;
            fs::write(
                path,
                source.replace(".assert_always(", ".assert_sometimes("),
            )?;
        }
    }
    Ok(())
}

/// Keeps modification times, by which Cargo decides what to recompile.
fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    run_command((Command::new("cp").arg("-a").arg(source.join("."))).arg(destination))?;
    Ok(())
}
