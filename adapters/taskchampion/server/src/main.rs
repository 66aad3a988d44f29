//! The HTTP layer of TaskChampion's sync protocol. The project publishes the server's logic and storage
//! as crates, but not its executable, which uses actix-web too.

use actix_web::error::{ErrorBadRequest, ErrorGone, ErrorInternalServerError, ErrorNotFound};
use actix_web::web::{Bytes, Data, Path, PayloadConfig};
use actix_web::{App, Error, HttpRequest, HttpResponse, HttpServer, get, post};
use taskchampion_sync_server_core::{
    AddVersionResult, GetVersionResult, NIL_VERSION_ID, Server, ServerConfig, ServerError,
    SnapshotUrgency,
};
use taskchampion_sync_server_storage_sqlite::SqliteStorage;
use uuid::Uuid;

/// The default is 100, which a short execution would never reach.
const VERSIONS_PER_SNAPSHOT: u32 = 20;
const MAX_BODY_BYTES: usize = 100 << 20;

type Reply = Result<HttpResponse, Error>;

fn parse_account(request: &HttpRequest) -> Result<Uuid, Error> {
    let header = request.headers().get("X-Client-Id");
    let account = header.and_then(|value| value.to_str().ok()?.parse().ok());
    account.ok_or_else(|| ErrorBadRequest("X-Client-Id is not a UUID"))
}

fn convert_error(error: ServerError) -> Error {
    match error {
        ServerError::NoSuchClient => ErrorNotFound(error),
        ServerError::Other(error) => ErrorInternalServerError(format!("{error:#}")),
    }
}

async fn create_account(server: &Server, account: Uuid) -> Result<(), ServerError> {
    let mut transaction = server.txn(account).await?;
    if transaction.get_client().await?.is_none() {
        transaction.new_client(NIL_VERSION_ID).await?;
    }
    Ok(transaction.commit().await?)
}

#[post("/v1/client/add-version/{parent}")]
async fn add_version(
    server: Data<Server>,
    request: HttpRequest,
    parent: Path<Uuid>,
    body: Bytes,
) -> Reply {
    let account = parse_account(&request)?;
    if *parent == NIL_VERSION_ID {
        create_account(&server, account)
            .await
            .map_err(convert_error)?;
    }
    match server
        .add_version(account, *parent, body.into())
        .await
        .map_err(convert_error)?
    {
        (AddVersionResult::Ok(version), urgency) => {
            let mut response = HttpResponse::Ok();
            match urgency {
                SnapshotUrgency::None => &mut response,
                SnapshotUrgency::Low => {
                    response.insert_header(("X-Snapshot-Request", "urgency=low"))
                }
                SnapshotUrgency::High => {
                    response.insert_header(("X-Snapshot-Request", "urgency=high"))
                }
            };
            Ok(response
                .insert_header(("X-Version-Id", version.to_string()))
                .finish())
        }
        (AddVersionResult::ExpectedParentVersion(latest), _) => Ok(HttpResponse::Conflict()
            .insert_header(("X-Parent-Version-Id", latest.to_string()))
            .finish()),
    }
}

#[get("/v1/client/get-child-version/{parent}")]
async fn get_child_version(
    server: Data<Server>,
    request: HttpRequest,
    parent: Path<Uuid>,
) -> Reply {
    match server
        .get_child_version(parse_account(&request)?, *parent)
        .await
        .map_err(convert_error)?
    {
        GetVersionResult::NotFound => Err(ErrorNotFound("no such version")),
        GetVersionResult::Gone => Err(ErrorGone("the version has been deleted")),
        GetVersionResult::Success {
            version_id,
            parent_version_id,
            history_segment,
        } => Ok(HttpResponse::Ok()
            .content_type("application/vnd.taskchampion.history-segment")
            .insert_header(("X-Version-Id", version_id.to_string()))
            .insert_header(("X-Parent-Version-Id", parent_version_id.to_string()))
            .body(history_segment)),
    }
}

#[post("/v1/client/add-snapshot/{version}")]
async fn add_snapshot(
    server: Data<Server>,
    request: HttpRequest,
    version: Path<Uuid>,
    body: Bytes,
) -> Reply {
    server
        .add_snapshot(parse_account(&request)?, *version, body.into())
        .await
        .map_err(convert_error)?;
    Ok(HttpResponse::Ok().finish())
}

#[get("/v1/client/snapshot")]
async fn get_snapshot(server: Data<Server>, request: HttpRequest) -> Reply {
    let snapshot = server
        .get_snapshot(parse_account(&request)?)
        .await
        .map_err(convert_error)?;
    let (version, data) = snapshot.ok_or_else(|| ErrorNotFound("no snapshot"))?;
    Ok(HttpResponse::Ok()
        .content_type("application/vnd.taskchampion.snapshot")
        .insert_header(("X-Version-Id", version.to_string()))
        .body(data))
}

#[actix_web::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let address = std::env::args()
        .nth(1)
        .ok_or("usage: taskchampion-server ADDRESS")?;
    let config = ServerConfig {
        snapshot_versions: VERSIONS_PER_SNAPSHOT,
        ..ServerConfig::default()
    };
    let server = Data::new(Server::new(config, SqliteStorage::new(".")?));
    let create_app = move || {
        App::new()
            .app_data(server.clone())
            .app_data(PayloadConfig::new(MAX_BODY_BYTES))
            .service((add_version, get_child_version, add_snapshot, get_snapshot))
    };
    Ok(HttpServer::new(create_app).bind(address)?.run().await?)
}
