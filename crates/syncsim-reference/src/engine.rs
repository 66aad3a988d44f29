//! The engine's entry point and contract.

use syncsim::model::Model;
use syncsim::model::notebook::NotebookModel;
use syncsim::runner::{RunnerError, Task, TaskOutput};
use syncsim::{
    BackendConfig, ClientConfig, Context, Contract, EditKind, Engine, EngineOptions, EngineResult,
    FaultKind,
};

use crate::client::InjectingClient;
use crate::defects::Defects;
use crate::probes::{fault_point, sometimes};
use crate::services::{ReferenceService, list_services};
use crate::versions::list_previous_versions;

/// The reference engine. It takes the options `bug=NAME[,NAME]`, `leak=NAME[,NAME]`,
/// `subscriptions=true` and `bandwidth=true`.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReferenceEngine {
    defects: Defects,
}

impl Engine for ReferenceEngine {
    type Model = NotebookModel;
    type Client = InjectingClient;
    type Backend = ReferenceService;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        let defects = Defects::parse_options(options)?;
        Ok(Self { defects })
    }

    /// The default contract is the strictest one: unordered transport, both acknowledgement levels
    /// and every fault kind. It adds the optional ones, except that a start trusts the page cache.
    fn get_contract(&self) -> Contract {
        Contract {
            edit_kinds: EditKind::list_model_kinds(NotebookModel::NAME),
            forbids_interleaving: true,
            sometimes_assertions: sometimes::ALL.map(String::from).into(),
            fault_points: fault_point::ALL.map(String::from).into(),
            survived_faults: (FaultKind::KNOWN.iter().copied())
                .filter(|&kind| {
                    ![
                        FaultKind::DelayedWriteLoss,
                        FaultKind::Background,
                        FaultKind::ThreadPause,
                    ]
                    .contains(&kind)
                })
                .filter(|&kind| kind != FaultKind::Subscription || self.defects.has_subscriptions)
                .filter(|&kind| {
                    kind != FaultKind::BandwidthLimit || self.defects.has_bandwidth_limits
                })
                .filter(|&kind| kind != FaultKind::DeviceClone || self.defects.has_clones)
                .collect(),
            isolates_notebooks: true,
            services: list_services(),
            previous_versions: list_previous_versions(),
            exits_on_storage_error: true,
            ..Contract::default()
        }
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<InjectingClient> {
        InjectingClient::start(context, config, self.defects)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<ReferenceService> {
        ReferenceService::start(context, config, self.defects)
    }
}

/// The task function of this engine's runners. It instantiates the simulator in this crate, so that
/// one codegen unit holds both. Other engines need only `define_main!(TheEngine)`.
#[inline(never)]
pub fn run_task(task: Task) -> Result<TaskOutput, RunnerError> {
    let engine = ReferenceEngine::configure(task.get_options())?;
    task.run(&engine, "reference")
}
