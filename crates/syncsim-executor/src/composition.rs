//! Combines builds into one that has several services, versions or kinds of client.

use std::collections::BTreeMap;

use syncsim_core::contract::MAX_PREVIOUS_VERSION_COUNT;
use syncsim_core::engine::EngineOptions;
use syncsim_runner::composition::{
    COMPOSITION_KEY, Composition, MAX_PART_COUNT, PREVIOUS_PREFIX, Part, VersionParts,
    get_part_directory, get_part_runner_path,
};
use syncsim_runner::protocol::EngineConfiguration;

use crate::ExecutorError::{self, InvalidInput};
use crate::build::{BuildLayout, FileContent};
use crate::{Build, read_bundled_runner};

/// Every part has this file, so that its directory exists.
const MARKER_FILE_NAME: &str = ".syncsim-part";

#[derive(Default)]
struct Composer {
    composition: Composition,
    options: EngineOptions,
    files: BTreeMap<String, FileContent>,
}

/// Returns the composition of `build`, or `None` if it has one engine.
pub fn find_composition(build: &Build) -> Option<Composition> {
    let composition = Composition::from_metadata(build.get_metadata())?.ok();
    composition.filter(Composition::is_consistent)
}

/// Returns true for a TypeScript build whose host predates byte streams, and whose engine uses HTTP or
/// WebSocket. That host sends them as messages in a format of its own.
fn has_private_framing(build: &Build) -> Result<bool, ExecutorError> {
    let contains_any = |path: &str, words: &[&str]| -> Result<Option<bool>, ExecutorError> {
        let bytes = build
            .find_file(path)
            .map(FileContent::read_bytes)
            .transpose()?;
        let text = bytes.as_ref().map(|bytes| String::from_utf8_lossy(bytes));
        Ok(text.map(|text| words.iter().any(|word| text.contains(word))))
    };
    Ok(
        contains_any("host.cjs", &["connect_stream"])? == Some(false)
            && contains_any("engine.js", &["serveHttp", "WebSocket"])? == Some(true),
    )
}

/// Returns the build in which devices are upgraded from `previous` to `newest`.
pub fn combine_versions(newest: &Build, previous: &Build) -> Result<Build, ExecutorError> {
    if has_private_framing(previous)? && !has_private_framing(newest)? {
        return Err(InvalidInput(
            "the previous version is a TypeScript build of release 0.1, whose `fetch` and \
             `WebSocket` cannot reach a newer backend; pass its project directory instead"
                .into(),
        ));
    }
    let mut composer = Composer::default();
    composer.add_versions(newest)?;
    composer.add_versions(previous)?;
    composer.finish()
}

/// Returns the build with the clients and the services of `version`. Each of its parts is an
/// index into `builds`, all of which have one engine.
pub fn combine_services(builds: &[Build], version: VersionParts) -> Result<Build, ExecutorError> {
    let mut composer = Composer::default();
    for (index, build) in builds.iter().enumerate() {
        composer.add_part(build)?;
        let kind = version.client_kinds.iter().find(|kind| kind.1 == index);
        let service = version.services.iter().find(|service| service.1 == index);
        let service = service.filter(|_| index != version.client);
        let name = kind
            .map(|kind| &kind.0.name)
            .or(service.map(|service| &service.0));
        composer.add_options(
            build,
            &name.map_or(String::new(), |name| format!("{name}:")),
        );
    }
    composer.composition.versions.push(version);
    composer.finish()
}

impl Composer {
    /// Adds the versions of `build` as older ones.
    fn add_versions(&mut self, build: &Build) -> Result<(), ExecutorError> {
        self.add_options(
            build,
            &PREVIOUS_PREFIX.repeat(self.composition.versions.len()),
        );
        let offset = self.composition.parts.len();
        let Some(composition) = find_composition(build) else {
            self.composition.versions.push(VersionParts {
                client: offset,
                ..VersionParts::default()
            });
            return self.add_part(build);
        };
        for (index, part) in composition.parts.into_iter().enumerate() {
            let directory = get_part_directory(index) + "/";
            let files = build.list_files();
            let files =
                files.filter_map(|(path, file)| Some((path.strip_prefix(&directory)?, file)));
            self.insert_part(
                part.metadata,
                build.find_file(&get_part_runner_path(index)),
                files,
            );
        }
        for mut version in composition.versions {
            version.shift_parts(offset);
            self.composition.versions.push(version);
        }
        Ok(())
    }

    fn add_options(&mut self, build: &Build, prefix: &str) {
        let options = build.get_options().iter();
        let options = options.map(|(key, value)| (format!("{prefix}{key}"), value.clone()));
        self.options.extend(options);
    }

    fn add_part(&mut self, build: &Build) -> Result<(), ExecutorError> {
        if build.is_wasm() {
            return Err(InvalidInput(
                "a wasm build cannot run beside another build; use `--target native`".into(),
            ));
        }
        // The runners of the other hosts hold no engine, so only this release's is needed.
        let is_linked = build.get_metadata().is_empty();
        if is_linked {
            build.get_runner_file().check_compatibility()?;
        }
        let part_runner = is_linked.then(|| build.get_runner());
        self.insert_part(
            build.get_metadata().clone(),
            part_runner,
            build.list_files(),
        );
        Ok(())
    }

    fn insert_part<'a>(
        &mut self,
        metadata: BTreeMap<String, String>,
        part_runner: Option<&FileContent>,
        files: impl Iterator<Item = (&'a str, &'a FileContent)>,
    ) {
        let index = self.composition.parts.len();
        let directory = get_part_directory(index);
        let files = files.map(|(path, file)| (path, file.clone()));
        let files = files.chain([(MARKER_FILE_NAME, Vec::new().into())]);
        (self.files).extend(files.map(|(path, file)| (format!("{directory}/{path}"), file)));
        (self.files).extend(part_runner.map(|file| (get_part_runner_path(index), file.clone())));
        self.composition.parts.push(Part {
            metadata,
            is_linked: part_runner.is_some(),
        });
    }

    fn finish(self) -> Result<Build, ExecutorError> {
        for (noun, count, limit) in [
            ("engines", self.composition.parts.len(), MAX_PART_COUNT),
            (
                "versions",
                self.composition.versions.len(),
                MAX_PREVIOUS_VERSION_COUNT + 1,
            ),
        ] {
            if count > limit {
                return Err(InvalidInput(format!(
                    "the build would have {count} {noun}; the limit is {limit}"
                )));
            }
        }
        let composition = serde_json::json!(self.composition).to_string();
        Build::from_layout(BuildLayout {
            configuration: EngineConfiguration {
                options: self.options,
                metadata: [(COMPOSITION_KEY.into(), composition)].into(),
            },
            runner: read_bundled_runner("syncsim-stdio-runner")?.into(),
            files: self.files,
        })
    }
}
