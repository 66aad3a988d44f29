//! What an app does with a replica: it shows the tasks, commits edits, and syncs in the background.
//!
//! `Replica::sync` holds the database until the server has answered. So reads come from a copy, and an
//! edit cancels a running sync, whose transaction is then rolled back.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use syncsim_driver::model::rows::{COLUMN_NAMES, Row, RowEdit};
use syncsim_driver::{AcknowledgementLevel, EditId, EngineResult, ItemId, NotebookId, Reporter};
use taskchampion::storage::AccessMode;
use taskchampion::{Operations, Replica, ServerConfig, SqliteStorage, TaskData, Uuid};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

/// All replicas belong to one account, as the devices of one user do.
const ACCOUNT_ID: Uuid = Uuid::from_u128(1);
const ENCRYPTION_SECRET: &[u8] = b"simulated";
const SYNC_INTERVAL: Duration = Duration::from_secs(300);
const RETRY_DELAY: Duration = Duration::from_secs(60);

pub type Rows = BTreeMap<NotebookId, Vec<(ItemId, Row)>>;

pub struct EditRequest {
    pub notebook: NotebookId,
    pub id: EditId,
    pub edit: RowEdit,
    pub completion: oneshot::Sender<()>,
}

pub struct App {
    pub rows: Arc<Mutex<Rows>>,
    replica: Replica<SqliteStorage>,
    reporter: Reporter,
    unsynced_edits: Vec<EditId>,
}

impl App {
    pub async fn open(reporter: Reporter) -> EngineResult<Self> {
        let mut app = Self {
            rows: Arc::default(),
            replica: Replica::new(SqliteStorage::new(".", AccessMode::ReadWrite, true).await?),
            reporter,
            unsynced_edits: Vec::new(),
        };
        app.load_rows().await?;
        Ok(app)
    }

    pub async fn run(
        mut self,
        url: String,
        mut edits: mpsc::UnboundedReceiver<EditRequest>,
    ) -> EngineResult<()> {
        let config = ServerConfig::Remote {
            url,
            client_id: ACCOUNT_ID,
            encryption_secret: ENCRYPTION_SECRET.into(),
        };
        let mut server = config.into_server().await?;
        let mut sync_time = Instant::now();
        loop {
            let sync = async {
                sleep_until(sync_time).await;
                self.replica.sync(&mut server, false).await
            };
            let delay = tokio::select! {
                biased;
                Some(request) = edits.recv() => self.commit_edit(request).await.map(|()| Duration::ZERO)?,
                result = sync => self.finish_sync(result).await?,
            };
            sync_time = Instant::now() + delay;
        }
    }

    /// Returns the time until the next sync.
    async fn finish_sync(
        &mut self,
        result: Result<(), taskchampion::Error>,
    ) -> EngineResult<Duration> {
        self.load_rows().await?;
        if let Err(error) = result {
            eprintln!("the sync failed: {error}");
            return Ok(RETRY_DELAY);
        }
        for edit in self.unsynced_edits.drain(..) {
            self.reporter
                .acknowledge_edit(edit, AcknowledgementLevel::Backend);
        }
        Ok(SYNC_INTERVAL)
    }

    async fn commit_edit(&mut self, request: EditRequest) -> EngineResult<()> {
        let uuid = Uuid::from_u64_pair(
            request.notebook.0.into(),
            request.edit.get_row_id().0.into(),
        );
        let mut operations = Operations::new();
        match (request.edit, self.replica.get_task_data(uuid).await?) {
            (RowEdit::InsertRow { columns, .. }, _) => {
                let mut task = TaskData::create(uuid, &mut operations);
                for (column, value) in columns {
                    task.update(column, Some(value), &mut operations);
                }
            }
            (RowEdit::UpdateRow { column, value, .. }, Some(mut task)) => {
                task.update(column, Some(value), &mut operations)
            }
            (RowEdit::DeleteRow { .. }, Some(mut task)) => task.delete(&mut operations),
            // The sync that this edit has canceled had already committed the task's deletion.
            (_, None) => {}
        }
        self.replica.commit_operations(operations).await?;
        self.reporter
            .acknowledge_edit(request.id, AcknowledgementLevel::Local);
        self.unsynced_edits.push(request.id);
        self.load_rows().await?;
        // The receiver waits for as long as the process runs.
        let _ = request.completion.send(());
        Ok(())
    }

    async fn load_rows(&mut self) -> EngineResult<()> {
        let mut rows = Rows::new();
        for (uuid, task) in self.replica.all_task_data().await? {
            let (notebook, item) = uuid.as_u64_pair();
            let columns =
                COLUMN_NAMES.map(|name| (name.into(), task.get(name).unwrap_or_default().into()));
            let row = Row {
                columns: columns.into(),
            };
            rows.entry(NotebookId(notebook as u32))
                .or_default()
                .push((ItemId(item as u32), row));
        }
        *self.rows.lock().expect("no holder panicked") = rows;
        Ok(())
    }
}
