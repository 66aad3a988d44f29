//! Runs a build that holds several engines: see docs/reference/versions-and-services.md.
//!
//! Each execution starts every part on its own host. The composite engine only selects the part of
//! each process that starts, by the process's node, name, version and kind of client.

mod client_kinds;
mod contract;
mod engine;
mod node;
mod part;
mod process_host;
mod remote;

use std::collections::BTreeSet;
use std::path::Path;

use syncsim::runner::{RunnerError, Task, TaskOutput};
use syncsim_core::contract::Contract;
use syncsim_core::model::Model;
use syncsim_runner::composition::{Composition, VersionParts, get_part_directory};
use syncsim_runner::protocol::EngineConfiguration;
use syncsim_stdio::{
    ChildSession, ModelFactory, ModelName, ModelVisitor, get_model_name, visit_model,
};

use self::client_kinds::{KindVersions, combine_client_kinds, list_kind_versions};
use self::contract::{combine_contracts, combine_versions};
use self::engine::CompositeEngine;
use self::part::StartedPart;

/// Loads what every task of the build in the current directory needs.
pub fn prepare_server() -> std::io::Result<()> {
    syncsim_process::prepare_server()?;
    remote::load_runners()
}

/// Starts the fork server of each engine of the build that can have one.
pub fn prepare_task(configuration: &EngineConfiguration) {
    syncsim_stdio::start_fork_server(&configuration.metadata, Path::new("."));
    let composition = Composition::from_metadata(&configuration.metadata).and_then(Result::ok);
    let composition = composition.filter(Composition::is_consistent);
    for (index, part) in composition.unwrap_or_default().parts.iter().enumerate() {
        syncsim_stdio::start_fork_server(&part.metadata, get_part_directory(index).as_ref());
    }
}

/// Runs `task` on the parts of its build, or on its only engine if that is a child process.
pub fn run_task(task: Task) -> Result<TaskOutput, RunnerError> {
    let Some(composition) = Composition::from_metadata(task.get_metadata()) else {
        return match syncsim_process::manifest::is_process_build(task.get_metadata()) {
            true => syncsim_process::run_task(task),
            false => syncsim_stdio::run_task(task),
        };
    };
    let composition = composition.ok().filter(Composition::is_consistent);
    let composition =
        composition.ok_or_else(|| report_invalid_input("the build's parts are malformed"))?;
    let options = composition.distribute_options(task.get_options());
    let options = options.map_err(report_invalid_input)?;
    remote::contain_runners(task.get_memory_limit_bytes()).map_err(|error| {
        RunnerError::Host(format!("cannot reserve the simulator's heap: {error}"))
    })?;
    let parts = (composition.parts.iter().zip(&options).enumerate())
        .map(|(index, (part, options))| StartedPart::start(&task, index, part, options))
        .collect::<Result<Vec<_>, _>>()?;
    let mut versions = composition.versions;
    let newest_client = &parts[versions[0].client];
    for index in versions.iter().flat_map(VersionParts::list_client_parts) {
        check_models(newest_client, &parts[index])?;
    }
    let get_contract = |index: usize| parts[index].get_contract();
    let client_kinds = list_kind_versions(&versions, |index| parts[index].get_name())
        .map_err(report_invalid_input)?;
    let contract = if client_kinds.is_empty() {
        let contracts = versions
            .iter()
            .map(|version| combine_contracts(version, get_contract));
        combine_versions(contracts.collect()).map_err(report_invalid_input)?
    } else {
        combine_client_kinds(&client_kinds, &versions, get_contract)
            .map_err(report_invalid_input)?
    };
    for version in &mut versions {
        list_own_services(version, get_contract(version.client));
    }
    let checkers = list_checkers(&versions[0], &parts)?;
    for child in parts.iter().filter_map(StartedPart::find_child) {
        if let Some(checker) = checkers.first() {
            child.share_edit_data(checker);
        }
    }
    let memory_limit_bytes = task.get_memory_limit_bytes();
    let run = CompositeRun {
        task,
        contract,
        client_kinds,
        parts: &parts,
        versions,
    };
    let execute = || visit_model(newest_client.get_model_name(), &checkers, run);
    let is_process = |part: &StartedPart| matches!(part, StartedPart::Process(_));
    if !parts.iter().any(is_process) {
        return execute();
    }
    // Every child has been spawned, which is impossible from here on.
    process_host::run_with_guests(memory_limit_bytes, !parts.iter().all(is_process), execute)
}

fn report_invalid_input(problem: impl ToString) -> RunnerError {
    RunnerError::InvalidInput(problem.to_string())
}

fn check_models(newest: &StartedPart, other: &StartedPart) -> Result<(), RunnerError> {
    let models = [newest, other].map(StartedPart::get_model_name);
    if models[0] == models[1] {
        return Ok(());
    }
    Err(report_invalid_input(format!(
        "the client {} has the model `{}`, but {} has `{}`; every kind of client and every previous \
         version needs the same",
        newest.get_name(),
        models[0],
        other.get_name(),
        models[1]
    )))
}

/// Returns the children whose checks a custom model runs: that of each client of `version`, once.
/// Refuses a kind with that model that is no child, because its checks could not run.
fn list_checkers<'a>(
    version: &VersionParts,
    parts: &'a [StartedPart],
) -> Result<Vec<&'a ChildSession>, RunnerError> {
    for (share, index) in &version.client_kinds {
        let part = &parts[*index];
        if part.get_model_name() == get_model_name(ModelName::Custom) && part.find_child().is_none()
        {
            return Err(report_invalid_input(format!(
                "the client {:?} has the model `custom` but is not on the JavaScript or stdio host, \
                 so its checks cannot run beside other kinds; declare a schema",
                share.name
            )));
        }
    }
    let indexes = BTreeSet::from_iter(version.list_client_parts()).into_iter();
    Ok(Vec::from_iter(
        indexes.filter_map(|index| parts[index].find_child()),
    ))
}

/// Gives a version of one part the services of its contract.
fn list_own_services(version: &mut VersionParts, contract: &Contract) {
    if version.services.is_empty() {
        let names = contract.services.iter().map(|service| service.name.clone());
        version.services = names.map(|name| (name, version.client)).collect();
    }
}

/// A task whose parts have started. It lacks only the type of its model.
struct CompositeRun<'a> {
    task: Task,
    contract: Contract,
    client_kinds: Vec<KindVersions>,
    parts: &'a [StartedPart],
    versions: Vec<VersionParts>,
}

impl CompositeRun<'_> {
    /// Returns a name such as `web + server, upgraded from web + server`.
    fn format_name(&self) -> String {
        let format_version = |version: &VersionParts| {
            let mut names = Vec::from_iter(
                version
                    .list_parts()
                    .map(|index| self.parts[index].get_name()),
            );
            names.dedup();
            names.join(" + ")
        };
        Vec::from_iter(self.versions.iter().map(format_version)).join(", upgraded from ")
    }
}

impl ModelVisitor for CompositeRun<'_> {
    fn visit_model<M: Model>(
        self,
        model_factory: ModelFactory<M>,
        checks_convergence_only: bool,
    ) -> Result<TaskOutput, RunnerError> {
        let name = self.format_name();
        let engine = CompositeEngine {
            contract: self.contract,
            hosts: self.parts.iter().map(StartedPart::create_host).collect(),
            versions: self.versions,
            client_kinds: self.client_kinds,
            model_factory,
            checks_convergence_only,
        };
        self.task.run(&engine, &name)
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::contract::ClientShare;
    use syncsim_process::ProcessPart;

    use super::*;

    #[test]
    fn kind_with_a_custom_model_is_refused_unless_it_is_a_child() {
        let find_error = |model| {
            let manifest = serde_json::json!({
                "name": "app", "model": model, "contract": {}, "options": {}, "host_names": [],
            });
            let part = StartedPart::Process(ProcessPart {
                manifest: serde_json::from_value(manifest).unwrap(),
                contract: Contract::default(),
                root_directory: "root".into(),
            });
            let share = ClientShare {
                name: "phone".into(),
                weight: 1,
                max_count: None,
            };
            let version = VersionParts {
                client_kinds: vec![(share, 0)],
                ..VersionParts::default()
            };
            list_checkers(&version, &[part]).err()
        };
        assert!(find_error("rows").is_none());
        let Some(RunnerError::InvalidInput(message)) = find_error("custom") else {
            panic!("expected `InvalidInput` for the model `custom`");
        };
        assert!(
            message.contains("\"phone\" has the model `custom`"),
            "{message}"
        );
    }
}
