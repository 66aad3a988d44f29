//! The client: a copy of the backend's rows, an outbox, and a task that syncs both.

use std::rc::Rc;
use std::time::Duration;

use rusqlite::{Connection, params};
use syncsim::model::rows::{Row, RowEdit, RowModel};
use syncsim::runtime::{self, AsyncClient};
use syncsim::{AcknowledgementLevel, EditId, EngineResult, ItemId, NodeId, NotebookId};
use tokio::sync::Notify;

use crate::database::{execute_statement, read_row};
use crate::protocol::{Mutation, SyncRequest, SyncResponse};

/// The backend's version at the last sync is the `user_version` pragma.
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS rows (id INTEGER PRIMARY KEY, notebook, content);
    CREATE TABLE IF NOT EXISTS outbox (
        position INTEGER PRIMARY KEY, edit, notebook, row, kind, mutation);
    CREATE INDEX IF NOT EXISTS outbox_by_row ON outbox (row);";

const MAX_MUTATION_COUNT: u32 = 100;
const POLL_INTERVAL: Duration = Duration::from_secs(120);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Client {
    database: Rc<Connection>,
    outbox_changed: Rc<Notify>,
}

impl Client {
    pub fn start(database: Connection, notebooks: Vec<NotebookId>) -> Self {
        let client = Self {
            database: Rc::new(database),
            outbox_changed: Rc::default(),
        };
        runtime::spawn_checked(client.clone().run_sync_loop(notebooks));
        // SQLite would go on writing to the removed files.
        runtime::spawn(async {
            runtime::device::wait_for_eviction().await;
            runtime::with_context(|context| context.exit_process());
        });
        client
    }

    async fn run_sync_loop(self, notebooks: Vec<NotebookId>) -> EngineResult<()> {
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            runtime::wait_until_online().await;
            let (edits, mutations) = self.read_outbox()?;
            let request = SyncRequest {
                notebooks: notebooks.clone(),
                version: self.read_version()?,
                mutations,
            };
            let payload = serde_json::to_vec(&request)?;
            match runtime::send_request(NodeId::Backend, &payload, REQUEST_TIMEOUT).await {
                Ok(response) => {
                    self.apply_response(&edits, &serde_json::from_slice(&response)?)?;
                    retry_delay = MIN_RETRY_DELAY;
                    if edits.len() < MAX_MUTATION_COUNT as usize {
                        _ = runtime::timeout(POLL_INTERVAL, self.outbox_changed.notified()).await;
                    }
                }
                // The backend may have committed, but it recognizes a mutation that it has decided.
                Err(_) => {
                    runtime::sleep_named("retry", retry_delay).await;
                    retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
                }
            }
        }
    }

    fn read_version(&self) -> EngineResult<i64> {
        Ok((self.database).pragma_query_value(None, "user_version", |row| row.get(0))?)
    }

    fn read_outbox(&self) -> EngineResult<(Vec<EditId>, Vec<Mutation>)> {
        let mut query = (self.database)
            .prepare_cached("SELECT edit, mutation FROM outbox ORDER BY position LIMIT ?")?;
        let entries = query.query_and_then([MAX_MUTATION_COUNT], |row| {
            Ok((
                EditId(row.get(0)?),
                serde_json::from_str(row.get_ref(1)?.as_str()?)?,
            ))
        })?;
        entries
            .collect::<EngineResult<Vec<(_, Mutation)>>>()
            .map(|entries| entries.into_iter().unzip())
    }

    fn apply_response(&self, edits: &[EditId], response: &SyncResponse) -> EngineResult<()> {
        if edits.is_empty() && response.changes.is_empty() {
            return Ok(());
        }
        let transaction = self.database.unchecked_transaction()?;
        // The user is told before the commit. A crash in between then repeats the answer, where the
        // other order would lose a rejection.
        for (&edit, &is_accepted) in edits.iter().zip(&response.are_accepted) {
            if is_accepted {
                runtime::acknowledge_edit(edit, AcknowledgementLevel::Backend);
            } else {
                runtime::reject_edit(edit);
            }
            execute_statement(&transaction, "DELETE FROM outbox WHERE edit = ?", [edit.0])?;
        }
        // Another process of the device may have applied a later response.
        if response.version < self.read_version()? {
            return Ok(transaction.commit()?);
        }
        for change in &response.changes {
            execute_statement(
                &transaction,
                "REPLACE INTO rows VALUES (?, ?, ?)",
                params![change.row.0, change.notebook.0, change.content],
            )?;
        }
        transaction.pragma_update(None, "user_version", response.version)?;
        Ok(transaction.commit()?)
    }
}

impl AsyncClient<RowModel> for Client {
    async fn apply_edit(
        &self,
        notebook: NotebookId,
        id: EditId,
        edit: RowEdit,
    ) -> EngineResult<()> {
        let row = edit.get_row_id();
        let kind = match edit {
            RowEdit::InsertRow { .. } => "insert",
            RowEdit::UpdateRow { .. } => "update",
            RowEdit::DeleteRow { .. } => "delete",
        };
        let expected_value = match (&edit, self.read_item(notebook, row).await?) {
            (RowEdit::UpdateRow { column, .. }, Some(mut seen)) => seen.columns.remove(column),
            _ => None,
        };
        let mutation = serde_json::to_string(&Mutation {
            id: (self.database.prepare_cached("SELECT random()")?)
                .query_row([], |row| row.get(0))?,
            notebook,
            edit,
            expected_value,
        })?;
        execute_statement(
            &self.database,
            "INSERT INTO outbox VALUES (NULL, ?, ?, ?, ?, ?)",
            params![id.0, notebook.0, row.0, kind, mutation],
        )?;
        runtime::acknowledge_edit(id, AcknowledgementLevel::Local);
        self.outbox_changed.notify_one();
        Ok(())
    }

    async fn list_items(&self, notebook: NotebookId) -> EngineResult<Vec<ItemId>> {
        let mut query = self.database.prepare_cached(
            "SELECT id FROM rows WHERE notebook = ?1 AND content IS NOT NULL
             UNION ALL SELECT row FROM outbox WHERE notebook = ?1 AND kind = 'insert'
             EXCEPT SELECT row FROM outbox WHERE kind = 'delete'",
        )?;
        let ids = query.query_map([notebook.0], |row| row.get(0).map(ItemId))?;
        Ok(ids.collect::<Result<_, _>>()?)
    }

    async fn read_item(&self, _: NotebookId, item: ItemId) -> EngineResult<Option<Row>> {
        let mut visible = read_row(&self.database, item)?;
        let mut query = (self.database)
            .prepare_cached("SELECT mutation FROM outbox WHERE row = ? ORDER BY position")?;
        let mut pending = query.query([item.0])?;
        while let Some(row) = pending.next()? {
            let mutation: Mutation = serde_json::from_str(row.get_ref(0)?.as_str()?)?;
            visible = mutation.edit.apply_to(visible);
        }
        Ok(visible)
    }
}
