//! The engine of the Rust `init` template, with moves and with the engine option `defect`.

mod backend;
mod client;
mod compacted_log;
mod connections;
mod defect;
#[path = "../../../crates/syncsim-cli/templates/rust/src/journal.rs"]
mod journal;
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
use crate::defect::Defect;

struct NotesEngine {
    defect: Defect,
}

impl Engine for NotesEngine {
    type Model = NotebookModel;
    type Client = NotesClient;
    type Backend = NotesBackend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        let mut defect = Defect::None;
        for (key, value) in options {
            match key.as_str() {
                "defect" => defect = Defect::parse(value)?,
                _ => return Err(EngineError::new(format!("unknown engine option {key}"))),
            }
        }
        Ok(Self { defect })
    }

    /// Plans contain only these edit kinds. The defaults claim to survive every fault.
    fn get_contract(&self) -> Contract {
        Contract {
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
        }
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<NotesClient> {
        NotesClient::start(context, config, self.defect)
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
