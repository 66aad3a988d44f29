//! A relay on multi-threaded tokio that keeps nothing on disk. A message is a line, and an empty one is
//! a heartbeat. Without an argument it is the server, and otherwise a client.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use syncsim_driver::model::rows::{Row, RowEdit};
use syncsim_driver::{
    AcknowledgementLevel, Driver, EditId, EngineResult, ItemId, NotebookId, Reporter,
};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};

type Rows = Arc<Mutex<BTreeMap<ItemId, Row>>>;

async fn serve_client(
    mut stream: TcpStream,
    log: watch::Sender<Vec<String>>,
) -> std::io::Result<()> {
    let (reader, mut writer) = stream.split();
    let mut lines = BufReader::new(reader).lines();
    let mut changes = log.subscribe();
    let mut cursor = 0;
    changes.mark_changed();
    loop {
        tokio::select! {
            biased;
            line = lines.next_line() => match line? {
                None => return Ok(()),
                Some(line) if line.is_empty() => writer.write_all(b"\n").await?,
                Some(line) => log.send_modify(|log| log.push(line + "\n")),
            },
            _ = changes.changed() => {
                let entries = changes.borrow_and_update()[cursor..].to_vec();
                cursor += entries.len();
                writer.write_all(entries.concat().as_bytes()).await?;
            }
        }
    }
}

async fn run_server() -> std::io::Result<()> {
    let listener = TcpListener::bind("0.0.0.0:7000").await?;
    let log = watch::Sender::new(Vec::new());
    loop {
        tokio::spawn(serve_client(listener.accept().await?.0, log.clone()));
    }
}

async fn run_client(
    interval: Duration,
    rows: Rows,
    mut edits: mpsc::UnboundedReceiver<String>,
    reporter: Reporter,
) -> EngineResult<()> {
    let mut stream = TcpStream::connect("backend:7000").await?;
    let (reader, mut writer) = stream.split();
    let mut lines = BufReader::new(reader).lines();
    let mut heartbeats = tokio::time::interval(interval);
    loop {
        tokio::select! {
            biased;
            line = lines.next_line() => match line? {
                None => return Ok(()),
                Some(line) if line.is_empty() => {}
                Some(line) => {
                    let (id, edit) = serde_json::from_str(&line)?;
                    insert_row(&rows, &edit);
                    reporter.acknowledge_edit(id, AcknowledgementLevel::Backend);
                }
            },
            Some(line) = edits.recv() => writer.write_all(line.as_bytes()).await?,
            _ = heartbeats.tick() => writer.write_all(b"\n").await?,
        }
    }
}

fn insert_row(rows: &Rows, edit: &RowEdit) {
    let entry = edit.apply_to(None).map(|row| (edit.get_row_id(), row));
    rows.lock().expect("no holder panicked").extend(entry);
}

struct App(Rows, mpsc::UnboundedSender<String>);

impl Driver for App {
    type Edit = RowEdit;
    type Item = Row;

    fn apply_edit(&mut self, _: NotebookId, id: EditId, edit: RowEdit) -> EngineResult<()> {
        insert_row(&self.0, &edit);
        Ok(self.1.send(serde_json::to_string(&(id, edit))? + "\n")?)
    }

    fn read_notebook(&mut self, _: NotebookId) -> EngineResult<Vec<(ItemId, Row)>> {
        Ok(self
            .0
            .lock()
            .expect("no holder panicked")
            .clone()
            .into_iter()
            .collect())
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let runtime = tokio::runtime::Runtime::new()?;
    let Some(seconds) = std::env::args().nth(1) else {
        return Ok(runtime.block_on(run_server())?);
    };
    let interval = Duration::from_secs(seconds.parse()?);
    Ok(syncsim_driver::serve(|_, reporter| {
        let rows = Rows::default();
        let (sender, receiver) = mpsc::unbounded_channel();
        runtime.spawn(run_client(interval, rows.clone(), receiver, reporter));
        Ok(App(rows, sender))
    })?)
}
