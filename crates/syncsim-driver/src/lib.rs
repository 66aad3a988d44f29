//! Makes a client library a client of syncsim's process host.
//!
//! A *driver* is the small program around the library that takes the simulated user's edits and
//! reads. Everything else in it is ordinary: threads, tokio, sockets and files.
//!
//! ```no_run
//! use std::collections::BTreeMap;
//!
//! use syncsim_driver::model::rows::{Row, RowEdit};
//! use syncsim_driver::{Driver, EditId, EngineResult, ItemId, NotebookId, serve};
//!
//! #[derive(Default)]
//! struct App(BTreeMap<ItemId, Row>);
//!
//! impl Driver for App {
//!     type Edit = RowEdit;
//!     type Item = Row;
//!
//!     fn apply_edit(&mut self, _: NotebookId, _: EditId, edit: RowEdit) -> EngineResult<()> {
//!         let id = edit.get_row_id();
//!         let row = edit.apply_to(self.0.remove(&id));
//!         self.0.extend(row.map(|row| (id, row)));
//!         Ok(())
//!     }
//!
//!     fn read_notebook(&mut self, _: NotebookId) -> EngineResult<Vec<(ItemId, Row)>> {
//!         Ok(self.0.clone().into_iter().collect())
//!     }
//! }
//!
//! fn main() -> std::io::Result<()> {
//!     serve(|_start, _reporter| Ok(App::default()))
//! }
//! ```
#![warn(missing_docs)]

mod reporter;
mod snapshot;

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader};

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize, Serializer};
use syncsim_core::boundary::ClientRequest;
pub use syncsim_core::contract::AcknowledgementLevel;
pub use syncsim_core::engine::AppState;
use syncsim_core::engine::AppStateFields;
pub use syncsim_core::engine::{AccessChange, EngineError, EngineResult, Query, SyncStatus};
pub use syncsim_core::id::{ClientId, EditId, ItemId, NotebookId};
pub use syncsim_core::model;

pub use self::reporter::Reporter;
use self::snapshot::{DerivedRead, SnapshotReader, record_default_call};

/// The process host gives each process its end of the protocol as descriptor 3.
const CHANNEL_PATH: &str = "/dev/fd/3";

/// What a client knows when it starts.
#[derive(Clone, Debug, Deserialize)]
#[non_exhaustive]
pub struct ClientStart {
    /// The ID of this client.
    pub client: ClientId,
    /// The notebooks that it must sync, ascending.
    pub notebooks: Vec<NotebookId>,
    /// Whether the device has a network.
    pub is_online: bool,
    /// Each client with each notebook that it may only read, under the fault `read_only_member`.
    #[serde(default)]
    pub read_only_members: Vec<(ClientId, NotebookId)>,
    /// The query of each of `notebooks` that has one, under the fault `subscription`.
    #[serde(default)]
    pub queries: BTreeMap<NotebookId, Query>,
}

/// A running client. Its methods may wait for storage, timers and locks, but not for the network.
/// An error fails the `engine_error` oracle, unless a storage error has caused it in a read.
pub trait Driver {
    /// The edit of the manifest's model, such as [`model::rows::RowEdit`].
    type Edit: DeserializeOwned;
    /// The item of that model, such as [`model::rows::Row`].
    type Item: Serialize;

    /// Applies a user's edit, and returns once reads show it. Acknowledge it, now or later, with
    /// [`Reporter::acknowledge_edit`].
    fn apply_edit(
        &mut self,
        notebook: NotebookId,
        id: EditId,
        edit: Self::Edit,
    ) -> EngineResult<()>;

    /// Returns the visible items in any order. Do not remove duplicates: a user would see them.
    fn read_notebook(&mut self, notebook: NotebookId) -> EngineResult<Vec<(ItemId, Self::Item)>>;

    /// Returns the IDs of the visible items. Override it where that is cheaper than reading them.
    fn list_items(&mut self, notebook: NotebookId) -> EngineResult<Vec<ItemId>> {
        let items = self.read_notebook(notebook)?.into_iter();
        record_default_call::<Self>(DerivedRead::ListItems);
        Ok(items.map(|(id, _)| id).collect())
    }

    /// Returns `None` for an item that is unknown or deleted. Override it like `list_items`.
    fn read_item(
        &mut self,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Self::Item>> {
        let mut items = self.read_notebook(notebook)?.into_iter();
        record_default_call::<Self>(DerivedRead::ReadItem);
        Ok(items.find(|(id, _)| *id == item).map(|(_, item)| item))
    }

    /// The device's network went away or came back.
    fn handle_connectivity_change(&mut self, _is_online: bool) -> EngineResult<()> {
        Ok(())
    }

    /// The app left or returned to the foreground, or was launched in the background. Only a contract
    /// with `background` gets these.
    fn handle_app_state_change(&mut self, _state: AppState) -> EngineResult<()> {
        Ok(())
    }

    /// The app now subscribes to the items of `notebook` that match `query`, or for `None` to all. Only a
    /// contract with `subscription` gets these.
    fn handle_query_change(
        &mut self,
        notebook: NotebookId,
        _query: Option<Query>,
    ) -> EngineResult<()> {
        let message = format!(
            "the query of {notebook} changed, but the driver does not implement `handle_query_change`"
        );
        Err(EngineError::with_kind("unhandled_query_change", message))
    }

    /// This client joined or left a notebook. Only a contract with `grant` or `revoke` gets these.
    fn handle_access_change(&mut self, change: AccessChange) -> EngineResult<()> {
        let message = format!("got {change:?}, but does not implement `handle_access_change`");
        Err(EngineError::with_kind("unhandled_access_change", message))
    }
}

#[derive(Deserialize)]
struct Line {
    /// True if nothing has happened in the process since the previous read.
    #[serde(default)]
    is_unchanged: bool,
    #[serde(flatten)]
    message: Message,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Message {
    ConnectivityChanged {
        is_online: bool,
    },
    AccessChanged(AccessChange),
    AppStateChanged(AppStateFields),
    QueryChanged {
        notebook: NotebookId,
        query: Option<Query>,
    },
    #[serde(untagged)]
    Client(ClientRequest),
    /// A notification of a later release.
    #[serde(untagged)]
    Unknown(IgnoredAny),
}

/// A JSON object that may repeat a key.
struct Entries<T>(Vec<(ItemId, T)>);

impl<T: Serialize> Serialize for Entries<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(id, item)| (id, item)))
    }
}

/// Starts the client with `start`, and answers the simulator on this thread until the process ends.
///
/// # Errors
/// If the process does not run in the process host.
pub fn serve<D: Driver>(
    start: impl FnOnce(ClientStart, Reporter) -> EngineResult<D>,
) -> io::Result<()> {
    let channel = std::fs::File::options()
        .read(true)
        .write(true)
        .open(CHANNEL_PATH)
        .map_err(|error| {
            io::Error::other(format!(
                "cannot open {CHANNEL_PATH} ({error}); run this driver with `syncsim run`"
            ))
        })?;
    let reporter = Reporter::new(channel.try_clone()?);
    let mut lines = BufReader::new(channel).lines();
    let run_driver = || -> EngineResult<()> {
        let first_line = lines.next().transpose()?.unwrap_or_default();
        let mut driver = start(serde_json::from_str(&first_line)?, reporter.clone())?;
        let mut reader = SnapshotReader::new();
        lines.try_for_each(|text| {
            let line: Line = serde_json::from_str(&text?)?;
            if !line.is_unchanged {
                reader.discard_snapshot();
            }
            handle_message(&mut driver, &mut reader, &reporter, line.message)
        })
    };
    if let Err(error) = run_driver() {
        reporter.report_error(&error);
    }
    Ok(())
}

fn handle_message<D: Driver>(
    driver: &mut D,
    reader: &mut SnapshotReader<D>,
    reporter: &Reporter,
    message: Message,
) -> EngineResult<()> {
    match message {
        Message::ConnectivityChanged { is_online } => {
            driver.handle_connectivity_change(is_online)?
        }
        Message::AppStateChanged(fields) => driver.handle_app_state_change(fields.into())?,
        Message::QueryChanged { notebook, query } => driver.handle_query_change(notebook, query)?,
        Message::AccessChanged(change) => driver.handle_access_change(change)?,
        Message::Client(ClientRequest::ApplyEdit {
            notebook,
            edit,
            kind,
            arguments,
        }) => {
            driver.apply_edit(notebook, edit, ClientRequest::parse_edit(&kind, arguments)?)?;
            reporter.send_message("result", ());
        }
        Message::Client(ClientRequest::ListItems { notebook }) => {
            reporter.send_message("result", reader.list_items(driver, notebook)?)
        }
        Message::Client(ClientRequest::ReadItem { notebook, item }) => {
            reader.send_item(driver, notebook, item, reporter)?
        }
        Message::Client(ClientRequest::ReadNotebook { notebook }) => {
            reporter.send_message("result", reader.read_notebook(driver, notebook)?)
        }
        Message::Unknown(_) => {}
    }
    Ok(())
}
