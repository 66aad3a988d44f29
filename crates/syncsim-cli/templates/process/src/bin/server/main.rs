//! The server: gives each change a sequence number, and hands out the changes after a cursor.

use std::sync::{Arc, Mutex};

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use protocol::{Change, POLL_DURATION, Pull, open_database};
use rusqlite::{Connection, params};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS changes (
    sequence INTEGER PRIMARY KEY, id INTEGER UNIQUE, notebook INTEGER, body TEXT)";

#[derive(Clone)]
struct Server {
    database: Arc<Mutex<Connection>>,
    /// Wakes the pulls that wait.
    commits: watch::Sender<()>,
}

impl Server {
    /// Runs `query` on a thread that may block.
    async fn run_query<T: Send + 'static>(
        &self,
        query: impl FnOnce(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StatusCode> {
        let database = self.database.clone();
        let task = tokio::task::spawn_blocking(move || query(&mut database.lock().unwrap()));
        task.await.unwrap().map_err(|error| {
            eprintln!("database error: {error}");
            StatusCode::INTERNAL_SERVER_ERROR
        })
    }
}

async fn handle_push(
    State(server): State<Server>,
    Json(changes): Json<Vec<Change>>,
) -> Result<(), StatusCode> {
    let commits = server.commits.clone();
    let insert_changes = move |database: &mut Connection| {
        let transaction = database.transaction()?;
        for change in changes {
            transaction
                .prepare_cached("INSERT OR IGNORE INTO changes VALUES (NULL, ?, ?, ?)")?
                .execute(params![change.id, change.notebook, change.body])?;
        }
        transaction.commit()?;
        // axum drops the handler if its client disconnects, so this must not wait for the handler.
        commits.send_replace(());
        Ok(())
    };
    server.run_query(insert_changes).await
}

async fn handle_pull(
    State(server): State<Server>,
    Json(pull): Json<Pull>,
) -> Result<Json<Vec<(i64, Change)>>, StatusCode> {
    let deadline = Instant::now() + POLL_DURATION;
    let mut commits = server.commits.subscribe();
    let pull = Arc::new(pull);
    loop {
        let pull = pull.clone();
        let changes = server
            .run_query(move |database| list_changes(database, &pull))
            .await?;
        if !changes.is_empty() || timeout_at(deadline, commits.changed()).await.is_err() {
            return Ok(Json(changes));
        }
    }
}

fn list_changes(database: &Connection, pull: &Pull) -> rusqlite::Result<Vec<(i64, Change)>> {
    let mut statement = database.prepare_cached(
        "SELECT * FROM changes WHERE sequence > ? AND notebook IN (SELECT value FROM json_each(?))
         ORDER BY sequence",
    )?;
    let rows = statement.query_map(
        params![pull.cursor, format!("{:?}", pull.notebooks)],
        |row| {
            let change = Change {
                id: row.get("id")?,
                notebook: row.get("notebook")?,
                body: row.get("body")?,
            };
            Ok((row.get("sequence")?, change))
        },
    )?;
    rows.collect()
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let address = std::env::args().nth(1).ok_or("usage: server ADDRESS")?;
    let server = Server {
        database: Arc::new(Mutex::new(open_database("server.db", SCHEMA)?)),
        commits: watch::Sender::new(()),
    };
    let router = Router::new()
        .route("/push", post(handle_push))
        .route("/pull", post(handle_pull))
        .layer(DefaultBodyLimit::disable())
        .with_state(server);
    let listener = tokio::net::TcpListener::bind(&address).await?;
    println!("listening on {address}");
    Ok(axum::serve(listener, router).await?)
}
