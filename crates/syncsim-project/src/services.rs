//! Builds a project whose `syncsim.toml` names the projects of its client and its services.

use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use syncsim_core::contract::{DeploymentError, Service};
use syncsim_runner::composition::VersionParts;
use toml::Spanned;

use super::manifest::{
    UnsupportedVersion, check_version, read_manifest_table, read_manifest_text,
    report_manifest_problem,
};
use syncsim_executor::Build;
use syncsim_executor::ExecutorError;
use syncsim_executor::{combine_services, find_composition};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    version: Spanned<u32>,
    client: Spanned<PathBuf>,
    services: Spanned<Vec<ServiceEntry>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ServiceEntry {
    name: Spanned<String>,
    project: Spanned<PathBuf>,
}

/// Why a manifest cannot be used.
#[derive(Debug, thiserror::Error)]
enum Problem {
    #[error("{}", .0.message())]
    Malformed(toml::de::Error),
    #[error(transparent)]
    Version(UnsupportedVersion),
    #[error("services is empty, expected at least one `[[services]]` table")]
    NoService,
    #[error(transparent)]
    Name(DeploymentError),
    #[error("{0:?} does not exist, expected a project directory or a file from `syncsim build`")]
    MissingProject(PathBuf),
    #[error("{0:?} has services or versions of its own, expected one engine")]
    NestedProject(PathBuf),
    #[error(
        "{0:?} is this project itself, which has no Cargo.toml or package.json; name the directory of the engine's project"
    )]
    OwnProject(PathBuf),
}

/// Returns whether the manifest in `directory` names other projects.
pub fn has_services(directory: &Path) -> bool {
    let table = read_manifest_table(directory);
    table.contains_key("services") || table.get("client").is_some_and(toml::Value::is_str)
}

/// `build_part` builds the project in a directory.
pub fn build_service_project(
    directory: &Path,
    build_part: impl Fn(&Path) -> Result<Build, ExecutorError>,
) -> Result<Build, ExecutorError> {
    let text = read_manifest_text(directory)?;
    let report = |(span, problem): (Range<usize>, Problem)| {
        let line_number = text[..span.start].matches('\n').count() + 1;
        report_manifest_problem(directory, format_args!("line {line_number}: {problem}"))
    };
    let manifest = parse_manifest(&text).map_err(report)?;
    let services = manifest.services.get_ref();
    let projects = [&manifest.client].into_iter();
    let mut parts: Vec<(PathBuf, &Spanned<PathBuf>)> = Vec::new();
    let mut indexes = Vec::new();
    for project in projects.chain(services.iter().map(|service| &service.project)) {
        let path =
            resolve_project(directory, project).map_err(|error| report((project.span(), error)))?;
        let index = parts.iter().position(|part| part.0 == path);
        indexes.push(index.unwrap_or(parts.len()));
        parts.extend(index.is_none().then_some((path, project)));
    }
    let load_part = |(path, project): &(PathBuf, &Spanned<PathBuf>)| {
        let has_engine = ["Cargo.toml", "package.json"]
            .iter()
            .any(|name| path.join(name).is_file());
        if has_services(path) && !has_engine {
            let problem = Problem::OwnProject(project.get_ref().clone());
            return Err(report((project.span(), problem)));
        }
        let build = if path.is_dir() {
            build_part(path)?
        } else {
            Build::open(path)?
        };
        let problem = Problem::NestedProject(project.get_ref().clone());
        match find_composition(&build) {
            Some(_) => Err(report((project.span(), problem))),
            None => Ok(build),
        }
    };
    let builds = parts.iter().map(load_part).collect::<Result<Vec<_>, _>>()?;
    let names = services.iter().map(|entry| entry.name.get_ref().clone());
    let version = VersionParts {
        client: indexes.remove(0),
        services: names.zip(indexes).collect(),
    };
    combine_services(&builds, version)
}

fn parse_manifest(text: &str) -> Result<Manifest, (Range<usize>, Problem)> {
    let manifest: Manifest = toml::from_str(text)
        .map_err(|error| (error.span().unwrap_or(0..0), Problem::Malformed(error)))?;
    check_version(*manifest.version.get_ref())
        .map_err(|error| (manifest.version.span(), Problem::Version(error)))?;
    let entries = manifest.services.get_ref();
    if entries.is_empty() {
        return Err((manifest.services.span(), Problem::NoService));
    }
    let services = entries
        .iter()
        .map(|entry| Service::new(entry.name.get_ref()));
    Service::check_names(&Vec::from_iter(services)).map_err(|error| {
        let index = match error {
            DeploymentError::ServiceName(index, _) | DeploymentError::RepeatedService(index, _) => {
                index
            }
            _ => entries.len() - 1,
        };
        (entries[index].name.span(), Problem::Name(error))
    })?;
    Ok(manifest)
}

/// Returns the canonical path of `project`.
fn resolve_project(directory: &Path, project: &Spanned<PathBuf>) -> Result<PathBuf, Problem> {
    let project = project.get_ref();
    let path = directory.join(project).canonicalize();
    let path = path.map_err(|_| Problem::MissingProject(project.clone()))?;
    // The manifest's own directory may hold a Cargo or npm project too.
    let is_own_directory = directory
        .canonicalize()
        .is_ok_and(|canonical| canonical == path);
    if !is_own_directory && has_services(&path) {
        return Err(Problem::NestedProject(project.clone()));
    }
    Ok(path)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::MANIFEST_NAME;
    use syncsim_executor::ExecutorError::InvalidInput;

    #[test]
    fn invalid_manifests_name_the_line_and_the_value() {
        let directory = tempfile::tempdir().unwrap();
        let header = "version = 1\nclient = '.'\n[[services]]\nname = 'api'\nproject = '.'\n";
        for (rest, expected) in [
            ("host = 'wasm'", "line 6: unknown field `host`"),
            (
                "[[services]]\nname = 7\nproject = '.'",
                "line 7: invalid type: integer `7`",
            ),
            (
                "[[services]]\nname = 'api'\nproject = '.'",
                "line 7: `services[1]` repeats the name \"api\"",
            ),
            (
                "[[services]]\nname = 'My DB'\nproject = '.'",
                "line 7: `services[1]` has the name \"My DB\"",
            ),
            (
                "[[services]]\nname = 'db'\nproject = 'absent'",
                "line 8: \"absent\" does not exist",
            ),
        ] {
            std::fs::write(
                directory.path().join(MANIFEST_NAME),
                [header, rest].concat(),
            )
            .unwrap();
            assert!(has_services(directory.path()));
            let result = build_service_project(directory.path(), |_| panic!("nothing is built"));
            let Err(InvalidInput(message)) = result else {
                panic!("{rest} was accepted");
            };
            assert!(message.contains(expected), "{message}");
        }
    }
}
