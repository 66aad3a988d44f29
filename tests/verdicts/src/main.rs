//! The engine of the Rust `init` template, with moves and with the engine option `defect`.

mod backend;
mod client;
mod client_kinds;
mod compacted_log;
mod connections;
mod defect;
#[path = "../../../crates/syncsim-cli/templates/rust/src/journal.rs"]
mod journal;
mod lifecycle;
mod merge;
#[path = "../../../crates/syncsim-cli/templates/rust/src/protocol.rs"]
mod protocol;
mod receipts;
mod static_journal;
mod view;

use syncsim::model::notebook::NotebookModel;
use syncsim::{
    BackendConfig, ClientConfig, ConflictPolicy, Context, Contract, DeletionPolicy, EditKind,
    Engine, EngineError, EngineOptions, EngineResult, OptionalEditKind, TransportMode,
};

use crate::backend::NotesBackend;
use crate::client::NotesClient;
use crate::client_kinds::{KIND_NAMES, add_lenient_kind};
use crate::defect::Defect;
use crate::lifecycle::Lifecycle;

struct NotesEngine {
    defect: Defect,
    /// With `defect=NAME@KIND`, the index of the only kind of client that has the defect.
    defective_kind_index: Option<usize>,
}

impl Engine for NotesEngine {
    type Model = NotebookModel;
    type Client = NotesClient;
    type Backend = NotesBackend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        let mut defect = Defect::None;
        let mut defective_kind_index = None;
        for (key, value) in options {
            match key.as_str() {
                "defect" => {
                    let (name, kind) = value.split_once('@').unwrap_or((value, ""));
                    defect = Defect::parse(name)?;
                    defective_kind_index = KIND_NAMES.iter().position(|&other| other == kind);
                }
                _ => return Err(EngineError::new(format!("unknown engine option {key}"))),
            }
        }
        Ok(Self {
            defect,
            defective_kind_index,
        })
    }

    /// Plans contain only these edit kinds. The defaults claim to survive every fault.
    fn get_contract(&self) -> Contract {
        let mut contract = Contract {
            // As with WebSocket, a connection delivers in order until it closes.
            transport_mode: TransportMode::Ordered,
            // The outbox stores the IDs of edits.
            resumes_acknowledgements: true,
            transport_timeout: match self.defect {
                Defect::NoKeepalive => syncsim::VirtualDuration::from_secs(300 * 86_400),
                _ => Contract::default().transport_timeout,
            },
            edit_kinds: [
                EditKind::CreateNote,
                EditKind::DeleteNote,
                EditKind::MoveNote,
                EditKind::SetTitle,
                EditKind::SetTag,
                EditKind::IncrementCounter,
                OptionalEditKind::ReaddTag.into(),
                OptionalEditKind::RewriteValue.into(),
                OptionalEditKind::DeleteAbsent.into(),
                OptionalEditKind::WriteEdgeCase.into(),
                OptionalEditKind::RepeatIncrement.into(),
            ]
            .into_iter()
            .chain(
                (self.defect == Defect::OutboxExceedsRequestLimit).then_some(EditKind::InsertText),
            )
            .chain(
                (self.defect == Defect::TitleEndsAtNul)
                    .then_some(OptionalEditKind::WriteNul.into()),
            )
            .collect(),
            rejects_edits: matches!(
                self.defect,
                Defect::EveryEditRejected | Defect::RejectionNotStored | Defect::StoredRejections
            ),
            conflict_policy: ConflictPolicy {
                deletion: match self.defect {
                    Defect::DeclaredLastWriterWins => DeletionPolicy::LastWriterWins,
                    _ => DeletionPolicy::DeleteWins,
                },
                ..ConflictPolicy::default()
            },
            ..Contract::default()
        };
        if Lifecycle::is_declared(self.defect) {
            contract
                .survived_faults
                .insert(syncsim::FaultKind::Background);
        }
        match self.defective_kind_index {
            Some(_) => add_lenient_kind(contract, self.defect),
            None => contract,
        }
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<NotesClient> {
        let own_index = context.get_client_kind_index() as usize;
        let has_defect = self
            .defective_kind_index
            .is_none_or(|index| index == own_index);
        let defect = if has_defect {
            self.defect
        } else {
            Defect::None
        };
        NotesClient::start(context, config, defect)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        _config: &BackendConfig,
    ) -> EngineResult<NotesBackend> {
        NotesBackend::start(context, self.defect)
    }
}

syncsim::define_main!(NotesEngine);
