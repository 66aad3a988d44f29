//! Starting and configuring a child.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::rc::Rc;

use syncsim::runner::{ChildForkServer, RunnerError, Task};
use syncsim_core::contract::Contract;
use syncsim_core::engine::EngineOptions;
use syncsim_runner::script_coverage::COVERAGE_FILE_NAME;
use syncsim_runner::{
    HAS_INSPECTOR_KEY, LIBRARY_DIRECTORY_KEY, PRELOAD_LIBRARY_KEY, SERVES_FORKS_KEY,
    SHARES_CODE_KEY,
};

use crate::coverage::{COVERAGE_VARIABLE, CoverageSchedule};
use crate::custom_model::CustomModel;
use crate::engine::{ChildEngine, ContractError, ModelFactory, get_model_name, parse_contract};
use crate::process::ChildProcess;
use crate::protocol::{
    Check, Configuration, INCOMPATIBLE_HOST_STATUS, ModelName, PROTOCOL_VERSION, Request,
};
use crate::session::{Session, SharedSession};
use crate::spawn::spawn_with_raised_data_limit;

/// Tells a JavaScript child to start Node's profiler.
const PROFILE_VARIABLE: &str = "SYNCSIM_PROFILE";

/// A child that has answered `configure`.
pub struct ChildSession {
    pub name: String,
    pub contract: Contract,
    model: ModelName,
    checks: Vec<Check>,
    invariant_names: Vec<String>,
    session: SharedSession,
}

impl ChildSession {
    /// Starts the command of a build's `metadata` in `directory`, and configures it.
    pub fn start(
        task: &Task,
        metadata: &BTreeMap<String, String>,
        options: &EngineOptions,
        directory: &Path,
    ) -> Result<Self, RunnerError> {
        let coverage = CoverageSchedule::new(task, directory);
        let directory = std::path::absolute(directory).unwrap_or_default();
        // Only a JavaScript build has that file.
        let is_profiled =
            task.should_profile_scripts() && directory.join(COVERAGE_FILE_NAME).exists();
        let measurement_variable = (coverage.as_ref().map(|_| COVERAGE_VARIABLE))
            .or(is_profiled.then_some(PROFILE_VARIABLE));
        let process = spawn_process(task, metadata, &directory, measurement_variable)?;
        let mut session = Session::new(process, directory.clone());
        session.coverage = coverage;
        session.is_profiled = is_profiled;
        session.has_inspector = metadata.contains_key(HAS_INSPECTOR_KEY);
        let shares_code = task.should_share_code() && metadata.contains_key(SHARES_CODE_KEY);
        let request = Request::Configure {
            protocol_version: PROTOCOL_VERSION,
            options,
            shares_code: shares_code.then_some(true),
        };
        let configuration: Configuration =
            session
                .send_query(&request)
                .map_err(|error| match session.exit_status {
                    Some(INCOMPATIBLE_HOST_STATUS) => {
                        RunnerError::IncompatibleHost(error.to_string())
                    }
                    _ => error.into(),
                })?;
        if configuration.protocol_version != PROTOCOL_VERSION {
            return Err(RunnerError::InvalidInput(format!(
                "the engine implements version {} of the stdio protocol, but this runner implements \
             version {PROTOCOL_VERSION}",
                configuration.protocol_version
            )));
        }
        session.end_configuration(&configuration);
        task.report_child_programs(session.list_programs());
        session.reads_storage_by_calls = configuration.reads_storage_by_calls;
        session.reports_state = configuration.reports_state || !configuration.invariants.is_empty();
        let Configuration {
            name,
            model,
            mut contract,
            checks,
            invariants,
            locates_schema,
            ..
        } = configuration;
        let mut result = parse_contract(model, contract.clone(), &directory);
        // Finding the lines is slow, so it waits for a mistake.
        if let (Err(ContractError::Schema(_)), true) = (&result, locates_schema)
            && let Some(schema) = contract
                .get_mut("schema")
                .and_then(|schema| schema.as_object_mut())
            && let Ok(locations) = session.send_query(&Request::LocateSchema)
        {
            schema.insert("locations".into(), locations);
            result = parse_contract(model, contract, &directory);
        }
        let contract = result.map_err(|problem| {
            RunnerError::InvalidInput(format!("the contract of {name} is invalid: {problem}"))
        })?;
        session.transport_timeout = contract.transport_timeout.into();
        Ok(Self {
            name,
            contract,
            model,
            checks,
            invariant_names: invariants,
            session: Rc::new(RefCell::new(session)),
        })
    }

    /// Returns the `Model::NAME` of the child's model.
    pub fn get_model_name(&self) -> &'static str {
        get_model_name(self.model)
    }

    /// Makes the checks of `checker` see what this child passes to `record_edit`.
    pub fn share_edit_data(&self, checker: &Self) {
        let edit_data = checker.session.borrow().edit_data.clone();
        self.session.borrow_mut().edit_data = edit_data;
    }

    /// Returns the engine whose processes run in this child.
    pub fn create_engine<M>(
        &self,
        model_factory: ModelFactory<M>,
        checks_convergence_only: bool,
    ) -> ChildEngine<M> {
        ChildEngine {
            session: self.session.clone(),
            contract: self.contract.clone(),
            checks_convergence_only,
            invariant_names: self.invariant_names.clone(),
            model_factory,
        }
    }

    /// Returns the factory of a model with the checks of all `children`, and whether none has any.
    pub(crate) fn create_custom_model_factory(
        children: &[&Self],
    ) -> (ModelFactory<CustomModel>, bool) {
        let checkers: Vec<_> = children
            .iter()
            .filter(|child| !child.checks.is_empty())
            .map(|child| (child.session.clone(), child.checks.clone()))
            .collect();
        let has_no_check = checkers.is_empty();
        let create_model = move |_: &_, _: &_| CustomModel::with_checkers(checkers.clone());
        (Box::new(create_model), has_no_check)
    }
}

impl Drop for ChildSession {
    fn drop(&mut self) {
        if let Ok(mut session) = self.session.try_borrow_mut() {
            session.report_coverage();
            session.report_profile();
            session.end_processes();
        }
    }
}

/// Starts the command of a build's `metadata` as the fork server of `directory`, if it can be one.
pub fn start_fork_server(metadata: &BTreeMap<String, String>, directory: &Path) {
    if metadata.contains_key(SERVES_FORKS_KEY) {
        let directory = std::path::absolute(directory).unwrap_or_default();
        ChildForkServer::start_if_absent(&directory, || create_command(metadata, &directory));
    }
}

fn create_command(metadata: &BTreeMap<String, String>, directory: &Path) -> Option<Command> {
    let words: Vec<String> = serde_json::from_str(metadata.get("command")?).ok()?;
    let (program, arguments) = words.split_first()?;
    let mut command = Command::new(program);
    command.current_dir(directory);
    // Python randomizes the order of sets of strings unless it is told not to.
    command.args(arguments).env("PYTHONHASHSEED", "0");
    // This makes Python print its stack when it is aborted at a hang.
    command.env("PYTHONFAULTHANDLER", "1");
    if let Some(library) = metadata.get(PRELOAD_LIBRARY_KEY) {
        // The variable cannot quote the spaces of an absolute path.
        command.env("LD_PRELOAD", format!("./{library}"));
    }
    if let Some(library_directory) = metadata.get(LIBRARY_DIRECTORY_KEY) {
        // An absolute path could contain the variable's separator.
        command.env("LD_LIBRARY_PATH", format!("./{library_directory}"));
    }
    Some(command)
}

fn spawn_process(
    task: &Task,
    metadata: &BTreeMap<String, String>,
    directory: &Path,
    measurement_variable: Option<&str>,
) -> Result<ChildProcess, RunnerError> {
    let Some(mut command) = create_command(metadata, directory) else {
        return Err(RunnerError::InvalidInput(
            "the stdio runner has no command; make a build with `syncsim build`".to_owned(),
        ));
    };
    let program = command.get_program().to_owned();
    if let Some(variable) = measurement_variable {
        command.env(variable, "1");
    }
    // Coverage is measured only in code that is compiled after the measurement has begun, and a fork
    // would lack the profiler's thread.
    let server = ChildForkServer::find(directory).filter(|_| measurement_variable.is_none());
    let result = spawn_with_raised_data_limit(|| ChildProcess::spawn(command, server, task));
    result.map_err(|error| {
        RunnerError::IncompatibleHost(format!(
            "cannot start the engine's command {program:?}: {error}; it must be on the PATH of \
             every machine that runs this build"
        ))
    })
}
