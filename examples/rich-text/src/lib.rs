//! The reference engine of the rich text model: a CRDT of notes with marks and undo, on the relay protocol.
//!
//! The option `design` selects a [`Design`], and `bug` injects a [`Bug`].

mod author;
mod options;
mod replica;
mod text;

use syncsim::model::rich_text::RichTextModel;
use syncsim::{
    BackendConfig, ClientConfig, Context, Contract, Engine, EngineOptions, EngineResult,
};
use syncsim_relay::{RelayBackend, RelayClient, RelayEngine};

pub use self::options::{Bug, Design};
use self::options::{OPTIONS, Options};
pub use self::replica::Notes;

/// The relay, with the options of its replicas.
pub struct RichTextEngine {
    relay: RelayEngine<Notes>,
    options: Options,
}

impl Engine for RichTextEngine {
    type Model = RichTextModel;
    type Client = RelayClient<Notes>;
    type Backend = RelayBackend<Notes>;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        Ok(Self {
            relay: RelayEngine::configure(&EngineOptions::new())?,
            options: Options::parse(options)?,
        })
    }

    fn get_contract(&self) -> Contract {
        self.relay.get_contract()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Self::Client> {
        OPTIONS.set(Some(self.options));
        self.relay.start_client(context, config)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Self::Backend> {
        OPTIONS.set(Some(self.options));
        self.relay.start_backend(context, config)
    }
}
