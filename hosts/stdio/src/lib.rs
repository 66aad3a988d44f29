//! Runs an engine in any language as a child process, over the protocol of docs/stdio-protocol.md.
//!
//! Each execution starts its own child, which hosts all nodes. A handler is one round trip: the
//! request carries the event, the clocks and a random key, and the response carries the effects.

mod calls;
mod custom_model;
mod engine;
mod node;
mod process;
mod protocol;
mod read;
mod session;
mod stack;
mod streams;
mod usage;

use std::cell::RefCell;
use std::process::Command;
use std::rc::Rc;

use syncsim::runner::{RunnerError, Task, TaskOutput};
use syncsim_core::model::Model;
use syncsim_core::model::notebook::NotebookModel;
use syncsim_core::model::rows::RowModel;

use self::custom_model::CustomModel;
use self::engine::{ChildEngine, ModelFactory, parse_contract};
use self::process::ChildProcess;
use self::protocol::{
    Configuration, INCOMPATIBLE_HOST_STATUS, ModelName, PROTOCOL_VERSION, Request,
};
use self::session::{Session, SharedSession};

/// Starts the build's command, configures it and runs `task` on it.
pub fn run_task(task: Task) -> Result<TaskOutput, RunnerError> {
    let mut session = Session::new(spawn_process(&task)?);
    let request = Request::Configure {
        protocol_version: PROTOCOL_VERSION,
        options: task.get_options(),
    };
    let configuration: Configuration =
        session
            .send_query(&request)
            .map_err(|error| match session.exit_status {
                Some(INCOMPATIBLE_HOST_STATUS) => RunnerError::IncompatibleHost(error.to_string()),
                _ => error.into(),
            })?;
    if configuration.protocol_version != PROTOCOL_VERSION {
        return Err(RunnerError::InvalidInput(format!(
            "the engine implements version {} of the stdio protocol, but this runner implements \
             version {PROTOCOL_VERSION}",
            configuration.protocol_version
        )));
    }
    session.end_configuration(configuration.answers_stack_requests);
    session.reads_storage_by_calls = configuration.reads_storage_by_calls;
    let session = Rc::new(RefCell::new(session));
    match configuration.model {
        ModelName::Notebook => {
            run_engine(task, session, configuration, Box::new(NotebookModel::new))
        }
        ModelName::Rows => run_engine(task, session, configuration, Box::new(RowModel::new)),
        ModelName::Custom => {
            let checker = session.clone();
            let checks = configuration.checks.clone();
            let model_factory: ModelFactory<CustomModel> =
                Box::new(move |_, _| CustomModel::with_checks(checker.clone(), checks.clone()));
            run_engine(task, session, configuration, model_factory)
        }
    }
}

fn run_engine<M: Model>(
    task: Task,
    session: SharedSession,
    configuration: Configuration,
    model_factory: ModelFactory<M>,
) -> Result<TaskOutput, RunnerError> {
    let Configuration {
        name,
        model,
        contract,
        checks,
        ..
    } = configuration;
    let contract = parse_contract(model, contract).map_err(|problem| {
        RunnerError::InvalidInput(format!("the contract of {name} is invalid: {problem}"))
    })?;
    session.borrow_mut().transport_timeout = contract.transport_timeout.into();
    let engine = ChildEngine {
        session,
        contract,
        checks_convergence_only: model == ModelName::Custom && checks.is_empty(),
        model_factory,
    };
    task.run(&engine, &name)
}

fn spawn_process(task: &Task) -> Result<ChildProcess, RunnerError> {
    let words = task.get_metadata().get("command");
    let words: Vec<String> =
        (words.and_then(|text| serde_json::from_str(text).ok())).unwrap_or_default();
    let Some((program, arguments)) = words.split_first() else {
        return Err(RunnerError::InvalidInput(
            "the stdio runner has no command; make a build with `syncsim build`".to_owned(),
        ));
    };
    let mut command = Command::new(program);
    // Python randomizes the order of sets of strings unless it is told not to.
    command.args(arguments).env("PYTHONHASHSEED", "0");
    // This makes Python print its stack when it is aborted at a hang.
    command.env("PYTHONFAULTHANDLER", "1");
    ChildProcess::spawn(&mut command, task).map_err(|error| {
        RunnerError::IncompatibleHost(format!(
            "cannot start the engine's command {program:?}: {error}; it must be on the PATH of \
             every machine that runs this build"
        ))
    })
}
