//! One engine of a build, started on its host.

use std::path::PathBuf;

use syncsim::runner::{RunnerError, Task};
use syncsim_core::contract::Contract;
use syncsim_core::engine::EngineOptions;
use syncsim_core::model::Model;
use syncsim_process::ProcessPart;
use syncsim_process::manifest::is_process_build;
use syncsim_runner::composition::{Part, get_part_directory};
use syncsim_stdio::ChildSession;

use crate::node::Host;
use crate::process_host;
use crate::remote::RemoteEngine;

pub enum StartedPart {
    /// A TypeScript bundle, or any other engine on the stdio protocol.
    Child(ChildSession),
    /// A Rust engine that is linked into a runner of its own.
    Remote(RemoteEngine),
    /// Unmodified executables, which start with their nodes.
    Process(ProcessPart),
}

impl StartedPart {
    pub fn start(
        task: &Task,
        index: usize,
        part: &Part,
        options: &EngineOptions,
    ) -> Result<Self, RunnerError> {
        if part.is_linked {
            return RemoteEngine::start(task, index, part, options).map(Self::Remote);
        }
        let directory = PathBuf::from(get_part_directory(index));
        if is_process_build(&part.metadata) {
            return ProcessPart::new(&part.metadata, options, &directory).map(Self::Process);
        }
        ChildSession::start(task, &part.metadata, options, &directory).map(Self::Child)
    }

    pub fn get_name(&self) -> &str {
        match self {
            Self::Child(child) => &child.name,
            Self::Remote(remote) => &remote.description.engine_name,
            Self::Process(part) => &part.manifest.name,
        }
    }

    pub fn get_model_name(&self) -> &str {
        match self {
            Self::Child(child) => child.get_model_name(),
            Self::Remote(remote) => &remote.description.model_name,
            Self::Process(part) => part.get_model_name(),
        }
    }

    pub fn get_contract(&self) -> &Contract {
        match self {
            Self::Child(child) => &child.contract,
            Self::Remote(remote) => &remote.description.contract,
            Self::Process(part) => &part.contract,
        }
    }

    pub fn find_child(&self) -> Option<&ChildSession> {
        match self {
            Self::Child(child) => Some(child),
            Self::Remote(_) | Self::Process(_) => None,
        }
    }

    pub fn create_host<M: Model>(&self) -> Box<dyn Host<M>> {
        match self {
            Self::Child(child) => Box::new(child.create_engine(Box::new(M::new), false)),
            Self::Remote(remote) => Box::new(remote.create_host()),
            Self::Process(part) => process_host::create_host(part),
        }
    }
}
