//! The engine's entry point. This executable is a syncsim runner: it contains the simulator.

mod backend;
mod client;
mod journal;
mod note;
mod protocol;

use syncsim::model::notebook::NotebookModel;
use syncsim::{
    BackendConfig, ClientConfig, Context, Contract, EditKind, Engine, EngineError, EngineOptions,
    EngineResult, FaultKind, OptionalEditKind, TransportMode,
};

use crate::backend::NotesBackend;
use crate::client::NotesClient;

struct NotesEngine;

impl Engine for NotesEngine {
    type Model = NotebookModel;
    type Client = NotesClient;
    type Backend = NotesBackend;

    /// Receives the values of `--engine-option KEY=VALUE`.
    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        match options.keys().next() {
            Some(key) => Err(EngineError::new(format!("unknown engine option {key}"))),
            None => Ok(Self),
        }
    }

    /// Plans contain only these edit kinds and faults.
    fn get_contract(&self) -> Contract {
        Contract {
            // As with WebSocket, a connection delivers in order until it closes.
            transport_mode: TransportMode::Ordered,
            // The outbox stores the IDs of edits.
            resumes_acknowledgements: true,
            // A failed write or sync ends the process, whose next start recovers the journal.
            exits_on_storage_error: true,
            survived_faults: (FaultKind::ALL.into_iter())
                .chain([FaultKind::ErrorResponse, FaultKind::StorageError])
                .collect(),
            edit_kinds: [
                EditKind::CreateNote,
                EditKind::DeleteNote,
                EditKind::SetTitle,
                EditKind::SetTag,
                EditKind::IncrementCounter,
                OptionalEditKind::ReaddTag.into(),
                OptionalEditKind::RewriteValue.into(),
                OptionalEditKind::DeleteAbsent.into(),
                OptionalEditKind::WriteEdgeCase.into(),
                OptionalEditKind::RepeatIncrement.into(),
                OptionalEditKind::WriteNul.into(),
            ]
            .into(),
            ..Contract::default()
        }
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<NotesClient> {
        NotesClient::start(context, config)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        _config: &BackendConfig,
    ) -> EngineResult<NotesBackend> {
        NotesBackend::start(context)
    }
}

syncsim::define_main!(NotesEngine);
