//! The driver: passes the simulated user's edits and reads to the client.

mod store;
mod sync;

use std::sync::Arc;

use syncsim_driver::model::rows::{Row, RowEdit};
use syncsim_driver::{AcknowledgementLevel, Driver, EditId, EngineResult, ItemId, NotebookId};

use self::store::Store;
use self::sync::SyncClient;

struct App(Arc<SyncClient>);

impl Driver for App {
    type Edit = RowEdit;
    type Item = Row;

    fn apply_edit(&mut self, notebook: NotebookId, id: EditId, edit: RowEdit) -> EngineResult<()> {
        self.0.lock_store().add_edit(notebook, id, &edit)?;
        self.0
            .reporter
            .acknowledge_edit(id, AcknowledgementLevel::Local);
        self.0.new_edits.notify_one();
        Ok(())
    }

    fn read_notebook(&mut self, notebook: NotebookId) -> EngineResult<Vec<(ItemId, Row)>> {
        self.0.lock_store().read_rows(notebook, 0..=u32::MAX)
    }

    // Each edit reads its row first. The default would read the whole notebook for that.
    fn read_item(&mut self, notebook: NotebookId, item: ItemId) -> EngineResult<Option<Row>> {
        let mut rows = self.0.lock_store().read_rows(notebook, item.0..=item.0)?;
        Ok(rows.pop().map(|(_, row)| row))
    }

    fn handle_connectivity_change(&mut self, is_online: bool) -> EngineResult<()> {
        self.0.is_online.send_replace(is_online);
        Ok(())
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let urls = Vec::from_iter(std::env::args().skip(1));
    urls.first().ok_or("usage: client URL...")?;
    let runtime = tokio::runtime::Runtime::new()?;
    syncsim_driver::serve(|start, reporter| {
        let client = Arc::new(SyncClient::new(urls, Store::open()?, start, reporter)?);
        runtime.spawn(client.clone().sync_forever());
        Ok(App(client))
    })?;
    Ok(())
}
