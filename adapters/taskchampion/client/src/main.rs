//! The driver of a TaskChampion replica. A row is a task, and a column is a property of it.

mod app;

use std::sync::{Arc, Mutex};

use syncsim_driver::model::rows::{Row, RowEdit};
use syncsim_driver::{Driver, EditId, EngineResult, ItemId, NotebookId};
use tokio::sync::{mpsc, oneshot};

use self::app::{App, EditRequest, Rows};

struct AppHandle {
    rows: Arc<Mutex<Rows>>,
    edits: mpsc::UnboundedSender<EditRequest>,
}

impl Driver for AppHandle {
    type Edit = RowEdit;
    type Item = Row;

    fn apply_edit(&mut self, notebook: NotebookId, id: EditId, edit: RowEdit) -> EngineResult<()> {
        let (completion, completed) = oneshot::channel();
        self.edits.send(EditRequest {
            notebook,
            id,
            edit,
            completion,
        })?;
        Ok(completed.blocking_recv()?)
    }

    fn read_notebook(&mut self, notebook: NotebookId) -> EngineResult<Vec<(ItemId, Row)>> {
        let rows = self.rows.lock().expect("no holder panicked");
        Ok(rows.get(&notebook).cloned().unwrap_or_default())
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let url = std::env::args()
        .nth(1)
        .ok_or("usage: taskchampion-driver URL")?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    syncsim_driver::serve(|_, reporter| {
        let app = runtime.block_on(App::open(reporter.clone()))?;
        let rows = app.rows.clone();
        let (edits, receiver) = mpsc::unbounded_channel();
        std::thread::spawn(move || {
            if let Err(error) = runtime.block_on(app.run(url, receiver)) {
                reporter.report_error(&error);
            }
        });
        Ok(AppHandle { rows, edits })
    })?;
    Ok(())
}
