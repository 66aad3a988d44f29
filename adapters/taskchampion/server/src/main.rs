//! The HTTP layer of TaskChampion's sync protocol. The project publishes the server's logic and storage
//! as crates, but not its executable.

use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, FromRequestParts, Path, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use taskchampion_sync_server_core::{
    AddVersionResult, GetVersionResult, NIL_VERSION_ID, Server, ServerConfig, ServerError,
    SnapshotUrgency,
};
use taskchampion_sync_server_storage_sqlite::SqliteStorage;
use uuid::Uuid;

const SEGMENT_TYPE: &str = "application/vnd.taskchampion.history-segment";
const SNAPSHOT_TYPE: &str = "application/vnd.taskchampion.snapshot";
/// The default is 100, which a short execution would never reach.
const VERSIONS_PER_SNAPSHOT: u32 = 20;

type SharedServer = State<Arc<Server>>;
type Reply = Result<Response, StatusCode>;

/// The header `X-Client-Id`, which names an account.
struct AccountId(Uuid);

impl<S: Sync> FromRequestParts<S> for AccountId {
    type Rejection = StatusCode;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, StatusCode> {
        let header = parts.headers.get("X-Client-Id");
        let id = header.and_then(|value| value.to_str().ok()?.parse().ok());
        id.map(Self).ok_or(StatusCode::BAD_REQUEST)
    }
}

fn convert_error(error: impl Into<ServerError>) -> StatusCode {
    match error.into() {
        ServerError::NoSuchClient => StatusCode::NOT_FOUND,
        ServerError::Other(error) => {
            eprintln!("{error:#}");
            StatusCode::INTERNAL_SERVER_ERROR
        }
    }
}

async fn create_account(server: &Server, account: Uuid) -> Result<(), ServerError> {
    let mut transaction = server.txn(account).await?;
    if transaction.get_client().await?.is_none() {
        transaction.new_client(NIL_VERSION_ID).await?;
    }
    Ok(transaction.commit().await?)
}

async fn add_version(
    server: SharedServer,
    AccountId(account): AccountId,
    Path(parent): Path<Uuid>,
    body: Bytes,
) -> Reply {
    if parent == NIL_VERSION_ID {
        create_account(&server, account)
            .await
            .map_err(convert_error)?;
    }
    Ok(
        match server
            .add_version(account, parent, body.into())
            .await
            .map_err(convert_error)?
        {
            (AddVersionResult::Ok(version), urgency) => {
                let request = match urgency {
                    SnapshotUrgency::None => None,
                    SnapshotUrgency::Low => Some([("X-Snapshot-Request", "urgency=low")]),
                    SnapshotUrgency::High => Some([("X-Snapshot-Request", "urgency=high")]),
                };
                ([("X-Version-Id", version.to_string())], request, ()).into_response()
            }
            (AddVersionResult::ExpectedParentVersion(latest), _) => (
                StatusCode::CONFLICT,
                [("X-Parent-Version-Id", latest.to_string())],
            )
                .into_response(),
        },
    )
}

async fn get_child_version(
    server: SharedServer,
    AccountId(account): AccountId,
    Path(parent): Path<Uuid>,
) -> Reply {
    match server
        .get_child_version(account, parent)
        .await
        .map_err(convert_error)?
    {
        GetVersionResult::NotFound => Err(StatusCode::NOT_FOUND),
        GetVersionResult::Gone => Err(StatusCode::GONE),
        GetVersionResult::Success {
            version_id,
            parent_version_id,
            history_segment,
        } => {
            let headers = [
                ("Content-Type", SEGMENT_TYPE.into()),
                ("X-Version-Id", version_id.to_string()),
                ("X-Parent-Version-Id", parent_version_id.to_string()),
            ];
            Ok((headers, history_segment).into_response())
        }
    }
}

async fn add_snapshot(
    server: SharedServer,
    AccountId(account): AccountId,
    Path(version): Path<Uuid>,
    body: Bytes,
) -> Reply {
    server
        .add_snapshot(account, version, body.into())
        .await
        .map_err(convert_error)?;
    Ok(().into_response())
}

async fn get_snapshot(server: SharedServer, AccountId(account): AccountId) -> Reply {
    let snapshot = server.get_snapshot(account).await.map_err(convert_error)?;
    let (version, data) = snapshot.ok_or(StatusCode::NOT_FOUND)?;
    let headers = [
        ("Content-Type", SNAPSHOT_TYPE.into()),
        ("X-Version-Id", version.to_string()),
    ];
    Ok((headers, data).into_response())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let address = std::env::args()
        .nth(1)
        .ok_or("usage: taskchampion-server ADDRESS")?;
    let config = ServerConfig {
        snapshot_versions: VERSIONS_PER_SNAPSHOT,
        ..ServerConfig::default()
    };
    let router = Router::new()
        .route("/v1/client/add-version/{parent}", post(add_version))
        .route(
            "/v1/client/get-child-version/{parent}",
            get(get_child_version),
        )
        .route("/v1/client/add-snapshot/{version}", post(add_snapshot))
        .route("/v1/client/snapshot", get(get_snapshot))
        .layer(DefaultBodyLimit::disable())
        .with_state(Arc::new(Server::new(config, SqliteStorage::new(".")?)));
    Ok(axum::serve(tokio::net::TcpListener::bind(address).await?, router).await?)
}
