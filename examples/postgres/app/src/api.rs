//! One of several API instances. All state is in PostgreSQL, whose notifications wake the pulls.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use protocol::{Change, POLL_DURATION, Pull};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Config, NoTls, Row, Statement};

const RECONNECT_DELAY: Duration = Duration::from_secs(10);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
const PUSH_QUERY: &str = "SELECT push($1)";
const PULL_QUERY: &str =
    "SELECT * FROM changes WHERE sequence > $1 AND notebook = ANY($2) ORDER BY sequence";

/// A connection with its prepared statements. A query that is given as text is prepared again each time.
struct Database {
    client: Client,
    push_statement: Statement,
    pull_statement: Statement,
}

#[derive(Clone)]
struct Api {
    /// The connection, if there is one. Each notification counts as a change of it.
    database: watch::Sender<Option<Arc<Database>>>,
}

impl Api {
    async fn run_query(
        &self,
        get_statement: fn(&Database) -> &Statement,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>, StatusCode> {
        let database = self
            .database
            .borrow()
            .clone()
            .ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        let query = database.client.query(get_statement(&database), parameters);
        query.await.map_err(|error| {
            eprintln!("database error: {error:?}");
            StatusCode::SERVICE_UNAVAILABLE
        })
    }

    async fn serve_connection(&self, config: &Config) -> Result<(), tokio_postgres::Error> {
        let (client, mut connection) = config.connect(NoTls).await?;
        let listen = async {
            client.batch_execute("LISTEN commits").await?;
            let database = Database {
                push_statement: client.prepare(PUSH_QUERY).await?,
                pull_statement: client.prepare(PULL_QUERY).await?,
                client,
            };
            self.database.send_replace(Some(Arc::new(database)));
            Ok(())
        };
        let forward_notifications = async {
            while poll_fn(|context| connection.poll_message(context))
                .await
                .transpose()?
                .is_some()
            {
                self.database.send_modify(|_| {});
            }
            Ok(())
        };
        tokio::try_join!(listen, forward_notifications).map(drop)
    }
}

async fn handle_push(
    State(api): State<Api>,
    Json(changes): Json<Vec<Change>>,
) -> Result<(), StatusCode> {
    let changes = serde_json::json!(changes).to_string();
    api.run_query(|database| &database.push_statement, &[&changes])
        .await
        .map(drop)
}

async fn handle_pull(
    State(api): State<Api>,
    Json(pull): Json<Pull>,
) -> Result<Json<Vec<(i64, Change)>>, StatusCode> {
    let deadline = Instant::now() + POLL_DURATION;
    let mut commits = api.database.subscribe();
    let convert_row = |row: &Row| {
        let change = Change {
            id: row.get("id"),
            notebook: row.get("notebook"),
            body: row.get("body"),
        };
        (row.get("sequence"), change)
    };
    loop {
        let rows = api
            .run_query(
                |database| &database.pull_statement,
                &[&pull.cursor, &pull.notebooks],
            )
            .await?;
        if !rows.is_empty() || timeout_at(deadline, commits.changed()).await.is_err() {
            return Ok(Json(rows.iter().map(convert_row).collect()));
        }
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = std::env::args().nth(1);
    let mut config: Config = argument.ok_or("usage: api CONNECTION_STRING")?.parse()?;
    config
        .keepalives_idle(KEEPALIVE_INTERVAL)
        .keepalives_interval(KEEPALIVE_INTERVAL)
        .keepalives_retries(2)
        // No keepalive is sent while a query is unacknowledged.
        .tcp_user_timeout(3 * KEEPALIVE_INTERVAL);
    let api = Api {
        database: watch::Sender::new(None),
    };
    let router = Router::new()
        .route("/push", post(handle_push))
        .route("/pull", post(handle_pull))
        .layer(DefaultBodyLimit::disable())
        .with_state(api.clone());
    tokio::spawn(
        axum::serve(tokio::net::TcpListener::bind("0.0.0.0:8080").await?, router).into_future(),
    );
    loop {
        let result = api.serve_connection(&config).await;
        api.database.send_replace(None);
        eprintln!("the connection to the database has ended: {result:?}");
        sleep(RECONNECT_DELAY).await;
    }
}
