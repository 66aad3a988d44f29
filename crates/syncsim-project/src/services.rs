//! Builds a project whose `syncsim.toml` names the projects of its clients and its services.

use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use syncsim_core::contract::{ClientShare, ClientShareError, DeploymentError, Service};
use syncsim_runner::composition::{PREVIOUS_PREFIX, VersionParts};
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
    client: Option<Spanned<PathBuf>>,
    #[serde(default)]
    clients: Vec<ClientEntry>,
    services: Option<Spanned<Vec<ServiceEntry>>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ClientEntry {
    name: Spanned<String>,
    project: Spanned<PathBuf>,
    weight: Option<u32>,
    max_count: Option<u32>,
}

impl Manifest {
    fn list_services(&self) -> &[ServiceEntry] {
        self.services
            .as_ref()
            .map_or(&[], |services| services.get_ref())
    }

    fn list_client_shares(&self) -> Vec<ClientShare> {
        let create_share = |entry: &ClientEntry| ClientShare {
            name: entry.name.get_ref().clone(),
            weight: entry.weight.unwrap_or(1),
            max_count: entry.max_count,
        };
        self.clients.iter().map(create_share).collect()
    }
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
    #[error("services is empty or missing, expected at least one `[[services]]` table")]
    NoService,
    #[error(transparent)]
    Name(DeploymentError),
    #[error(
        "there is no client, expected `client = \"DIRECTORY\"` or at least one `[[clients]]` table"
    )]
    NoClient,
    #[error(
        "`client` and `[[clients]]` exclude each other; make this project an entry of `[[clients]]`"
    )]
    TwoClientForms,
    #[error(transparent)]
    ClientShare(ClientShareError),
    #[error(
        "the client has the name {0:?}, which as the prefix of an engine option already selects a service or the previous version"
    )]
    AmbiguousName(String),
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
    table.contains_key("services")
        || table.contains_key("clients")
        || table.get("client").is_some_and(toml::Value::is_str)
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
    let services = manifest.list_services();
    let kind_projects = manifest.clients.iter().map(|entry| &entry.project);
    let projects = manifest.client.iter().chain(kind_projects);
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
    let mut builds = parts.iter().map(load_part).collect::<Result<Vec<_>, _>>()?;
    // Each kind of client has a part of its own, so that it has its own engine options.
    for kind_index in 0..manifest.clients.len() {
        if indexes[kind_index + 1..].contains(&indexes[kind_index]) {
            builds.push(builds[indexes[kind_index]].clone());
            indexes[kind_index] = builds.len() - 1;
        }
    }
    let service_indexes = indexes.split_off(indexes.len() - services.len());
    let names = services.iter().map(|entry| entry.name.get_ref().clone());
    let version = VersionParts {
        client: indexes[0],
        client_kinds: manifest
            .list_client_shares()
            .into_iter()
            .zip(indexes)
            .collect(),
        services: names.zip(service_indexes).collect(),
    };
    combine_services(&builds, version)
}

fn parse_manifest(text: &str) -> Result<Manifest, (Range<usize>, Problem)> {
    let manifest: Manifest = toml::from_str(text)
        .map_err(|error| (error.span().unwrap_or(0..0), Problem::Malformed(error)))?;
    check_version(*manifest.version.get_ref())
        .map_err(|error| (manifest.version.span(), Problem::Version(error)))?;
    check_clients(&manifest)?;
    let entries = manifest.list_services();
    if entries.is_empty() {
        let span = manifest.services.as_ref().map_or(0..0, Spanned::span);
        return Err((span, Problem::NoService));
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

fn check_clients(manifest: &Manifest) -> Result<(), (Range<usize>, Problem)> {
    match (&manifest.client, &manifest.clients[..]) {
        (None, []) => return Err((0..0, Problem::NoClient)),
        (Some(client), [_, ..]) => return Err((client.span(), Problem::TwoClientForms)),
        (Some(_), []) | (None, [_, ..]) => {}
    }
    ClientShare::check_all(&manifest.list_client_shares()).map_err(|error| {
        (
            manifest.clients[error.0].name.span(),
            Problem::ClientShare(error),
        )
    })?;
    let is_ambiguous = |name: &&Spanned<String>| {
        let mut services = manifest.list_services().iter();
        PREVIOUS_PREFIX.strip_suffix(':') == Some(name.get_ref())
            || services.any(|service| service.name.get_ref() == name.get_ref())
    };
    match manifest
        .clients
        .iter()
        .map(|entry| &entry.name)
        .find(is_ambiguous)
    {
        Some(name) => Err((name.span(), Problem::AmbiguousName(name.get_ref().clone()))),
        None => Ok(()),
    }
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
    fn invalid_clients_name_the_line_and_the_value() {
        let service = "[[services]]\nname = 'api'\nproject = '.'";
        let format_client = |name: &str, rest: &str| {
            format!("[[clients]]\nname = '{name}'\nproject = '.'\n{rest}\n")
        };
        let web = format_client("web", "");
        for (clients, expected_line_number, expected) in [
            (String::new(), 1, "there is no client"),
            (format!("client = '.'\n{web}"), 2, "exclude each other"),
            (web.repeat(2), 7, "`clients[1]` repeats the name \"web\""),
            (format_client("iOS app", ""), 3, "has the name \"iOS app\""),
            (format_client("api", ""), 3, "already selects a service"),
            (format_client("web", "weight = 0"), 3, "has the weight 0"),
            (
                format_client("web", "max_count = 0"),
                3,
                "has the max_count 0",
            ),
            (
                format_client("web", "max_count = 5"),
                3,
                "one kind must have none",
            ),
            (
                format_client("web", "count = 5"),
                5,
                "unknown field `count`",
            ),
        ] {
            let text = format!("version = 1\n{clients}{service}");
            let (span, problem) = parse_manifest(&text).err().expect(expected);
            assert!(problem.to_string().contains(expected), "{problem}");
            assert_eq!(
                text[..span.start].matches('\n').count() + 1,
                expected_line_number,
                "{problem}"
            );
        }
    }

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
