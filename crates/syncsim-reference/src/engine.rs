//! The engine's entry point and contract.

use syncsim::model::Model;
use syncsim::model::notebook::NotebookModel;
use syncsim::runner::{RunnerError, Task, TaskOutput};
use syncsim::{
    BackendConfig, ClientConfig, Context, Contract, EditKind, Engine, EngineOptions, EngineResult,
};

use crate::backend::ReferenceBackend;
use crate::client::InjectingClient;
use crate::defects::Defects;

/// Situations that a campaign should reach. Its report lists those that no seed reached.
pub(crate) mod sometimes {
    pub const CATCH_UP_PAGED: &str = "catch-up takes several pages";
    pub const HEARTBEAT_FINDS_GAP: &str = "a heartbeat reveals a lost broadcast";
    pub const HEARTBEAT_TIMED_OUT: &str = "a connection is dropped for missed heartbeats";
    pub const LOG_TAIL_TORN: &str = "a log file has a torn tail";
    pub const OUTBOX_RECOVERED: &str = "a client starts with a non-empty outbox";
    pub const OUTBOX_REAPPLIED: &str = "an outbox is reapplied on top of a snapshot";
    pub const PAGE_REORDERED: &str = "a page arrives before its predecessor";
    pub const PUSH_DEDUPLICATED: &str = "the backend discards a duplicate operation";

    pub const ALL: [&str; 8] = [
        CATCH_UP_PAGED,
        HEARTBEAT_FINDS_GAP,
        HEARTBEAT_TIMED_OUT,
        LOG_TAIL_TORN,
        OUTBOX_RECOVERED,
        OUTBOX_REAPPLIED,
        PAGE_REORDERED,
        PUSH_DEDUPLICATED,
    ];
}

/// Legal but rare behavior that a plan can make frequent.
pub(crate) mod fault_point {
    /// A log file is compacted long before it reaches its size limit.
    pub const COMPACT_EARLY: &str = "compact_early";
    /// The backend ignores a request, as it would under overload.
    pub const SHED_REQUEST: &str = "shed_request";
    /// The backend answers with a single operation where a full page would fit.
    pub const SHORT_PAGE: &str = "short_page";

    pub const ALL: [&str; 3] = [COMPACT_EARLY, SHED_REQUEST, SHORT_PAGE];
}

/// The reference engine. It takes the options `bug=NAME[,NAME]` and `leak=NAME[,NAME]`.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReferenceEngine {
    defects: Defects,
}

impl Engine for ReferenceEngine {
    type Model = NotebookModel;
    type Client = InjectingClient;
    type Backend = ReferenceBackend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        let defects = Defects::parse_options(options)?;
        Ok(Self { defects })
    }

    /// The default contract is the strictest one: unordered transport, both acknowledgement levels
    /// and every fault kind.
    fn get_contract(&self) -> Contract {
        Contract {
            edit_kinds: EditKind::list_model_kinds(NotebookModel::NAME),
            sometimes_assertions: sometimes::ALL.map(String::from).into(),
            fault_points: fault_point::ALL.map(String::from).into(),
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
    ) -> EngineResult<ReferenceBackend> {
        ReferenceBackend::start(context, config, self.defects)
    }
}

/// The task function of this engine's runners. It instantiates the simulator in this crate, so that
/// one codegen unit holds both. Other engines need only `define_main!(TheEngine)`.
#[inline(never)]
pub fn run_task(task: Task) -> Result<TaskOutput, RunnerError> {
    let engine = ReferenceEngine::configure(task.get_options())?;
    task.run(&engine, "reference")
}
