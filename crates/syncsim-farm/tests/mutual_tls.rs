//! Certificates, roles and bounds, over real sockets on loopback.

use std::os::unix::fs::PermissionsExt;

use axum::Router;
use axum::http::StatusCode;
use syncsim_farm::config::*;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::http::*;
use syncsim_farm::id::{CampaignId, ClusterId};
use syncsim_farm::identity::{Identity, TeamName};
use syncsim_farm::limits::MAX_MESSAGE_BYTES;
use syncsim_farm::message::*;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// A generated farm with one node, which answers `NotFound` with the identity of the sender.
struct TestFarm {
    _root: TempDir,
    directory: FarmDirectory,
    address: String,
}

impl TestFarm {
    async fn start() -> Self {
        Self::start_with_router(|cluster_id| {
            create_rpc_router(cluster_id, move |identity: Identity, _| async move {
                Reply {
                    cluster_id,
                    log_id: None,
                    result: Err(FarmError::NotFound(identity.to_string())),
                }
            })
        })
        .await
    }

    async fn start_with_router(create_router: impl FnOnce(ClusterId) -> Router) -> Self {
        let root = tempfile::tempdir().unwrap();
        let listener = bind_listener("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let directory = FarmDirectory::new(root.path());
        directory.generate(&create_options(&[&address])).unwrap();
        let farm = StoreConfig::load(&directory.get_store_config_path(1))
            .unwrap()
            .farm;
        let router = create_router(farm.cluster_id);
        tokio::spawn(serve_router(
            listener,
            TlsContext::load(&farm).unwrap(),
            router,
        ));
        Self {
            _root: root,
            directory,
            address,
        }
    }

    fn load_client(&self) -> FarmAccess {
        ClientConfig::load(&self.directory.get_client_config_path(&TeamName::default()))
            .unwrap()
            .farm
    }

    fn connect(&self, access: &FarmAccess) -> Connection {
        Connection::new(
            &TlsContext::load(access).unwrap(),
            &self.address,
            Identity::Store(1),
        )
    }

    async fn get_error(&self, access: &FarmAccess, request: &Request) -> FarmError {
        self.connect(access)
            .send_request(request)
            .await
            .unwrap()
            .result
            .unwrap_err()
    }
}

fn create_options(addresses: &[&str]) -> FarmOptions {
    let store_addresses = addresses
        .iter()
        .map(|address| address.to_string())
        .collect();
    FarmOptions {
        store_addresses,
        teams: vec![TeamName::default()],
        worker_port: 0,
    }
}

#[tokio::test]
async fn each_role_may_send_only_its_own_requests() {
    let farm = TestFarm::start().await;
    let worker = WorkerConfig::load(&farm.directory.get_worker_config_path())
        .unwrap()
        .farm;
    let store = StoreConfig::load(&farm.directory.get_store_config_path(1))
        .unwrap()
        .farm;
    let client = farm.load_client();
    let exchange = ExchangeRequest {
        batches: Vec::new(),
        worker: WorkerState::default(),
    };
    let exchange = Request::Exchange(Box::new(exchange));
    let cancel = Request::CancelCampaign {
        campaign: CampaignId(1),
    };
    let commit = Request::CommitBuild(BuildManifest::from_content(b"build"));
    for (access, request, expected) in [
        (&worker, &exchange, true),
        (&worker, &cancel, false),
        (&worker, &commit, false),
        (&client, &exchange, false),
        (&client, &cancel, true),
        (&store, &exchange, false),
        (&store, &cancel, false),
    ] {
        let error = farm.get_error(access, request).await;
        assert_eq!(
            !matches!(error, FarmError::PermissionDenied(_)),
            expected,
            "{request:?}"
        );
    }
}

#[tokio::test]
async fn team_added_later_is_recognized() {
    let farm = TestFarm::start().await;
    let path = farm.directory.add_team(&"notes".parse().unwrap()).unwrap();
    let error = farm
        .get_error(
            &ClientConfig::load(&path).unwrap().farm,
            &Request::GetFarmStatus,
        )
        .await;
    assert_eq!(
        error,
        FarmError::NotFound("a client of team notes".to_owned())
    );
}

#[tokio::test]
async fn stranger_gets_no_reply() {
    let farm = TestFarm::start().await;
    let other_farm = TestFarm::start().await;
    let authority_certificate_file = farm.load_client().authority_certificate_file;
    let stranger = FarmAccess {
        authority_certificate_file,
        ..other_farm.load_client()
    };
    assert!(
        farm.connect(&stranger)
            .send_request(&Request::GetNodeStatus)
            .await
            .is_err()
    );

    let mut stream = tokio::net::TcpStream::connect(&farm.address).await.unwrap();
    stream
        .write_all(b"POST /v1/rpc HTTP/1.1\r\nContent-Length: 0\r\n\r\n")
        .await
        .unwrap();
    let mut answer = Vec::new();
    _ = stream.read_to_end(&mut answer).await;
    assert!(!answer.starts_with(b"HTTP"));
}

#[tokio::test]
async fn client_refuses_a_node_with_another_identity() {
    let farm = TestFarm::start().await;
    let other_farm = TestFarm::start().await;
    let tls = TlsContext::load(&farm.load_client()).unwrap();
    for (address, peer) in [(&farm.address, 2), (&other_farm.address, 1)] {
        let connection = Connection::new(&tls, address, Identity::Store(peer));
        let error = connection
            .send_request(&Request::GetNodeStatus)
            .await
            .unwrap_err();
        assert!(error.0.contains("certificate"), "{error}");
    }
}

#[tokio::test]
async fn oversized_and_malformed_requests_are_rejected() {
    let farm = TestFarm::start().await;
    let connection = farm.connect(&farm.load_client());
    for body in [vec![0xff; 3], Vec::new(), vec![13; MAX_MESSAGE_BYTES + 1]] {
        let (status, _) = connection.post("/v5/rpc", body.into()).await.unwrap();
        assert_eq!(status, 400);
    }
    assert!(
        connection
            .send_request(&Request::GetNodeStatus)
            .await
            .is_ok()
    );
}

#[tokio::test]
async fn key_that_others_can_read_is_refused() {
    let farm = TestFarm::start().await;
    let access = farm.load_client();
    let permissions = std::fs::metadata(&access.private_key_file)
        .unwrap()
        .permissions();
    assert_eq!(permissions.mode() & 0o777, 0o600);
    std::fs::set_permissions(&access.private_key_file, PermissionsExt::from_mode(0o640)).unwrap();
    assert!(matches!(
        TlsContext::load(&access),
        Err(ConfigError::ExposedKey { mode: 0o640, .. })
    ));
}

#[test]
fn only_a_local_farm_binds_to_loopback() {
    for (address, store_address, worker_address) in [
        ("127.0.0.1:7000", "127.0.0.1:7000", "127.0.0.1:0"),
        ("store.example:7000", "0.0.0.0:7000", "0.0.0.0:0"),
    ] {
        let root = tempfile::tempdir().unwrap();
        let directory = FarmDirectory::new(root.path());
        directory.generate(&create_options(&[address])).unwrap();
        let store = StoreConfig::load(&directory.get_store_config_path(1)).unwrap();
        let worker = WorkerConfig::load(&directory.get_worker_config_path()).unwrap();
        assert_eq!(store.listen_address, store_address);
        assert_eq!(worker.listen_address.as_deref(), Some(worker_address));
        assert!(
            directory.generate(&create_options(&[address])).is_err(),
            "the farm exists"
        );
    }
}

#[test]
fn invalid_store_addresses_are_named() {
    for (addresses, expected) in [
        (&["a:1", "b:1"][..], "2 store addresses"),
        (&["a:1", "b:1", "a:1"], "\"a:1\" is listed twice"),
        (&["host"], "\"host\" is not"),
    ] {
        let root = tempfile::tempdir().unwrap();
        let error = FarmDirectory::new(root.path())
            .generate(&create_options(addresses))
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn rejection_by_a_node_of_an_older_version_is_decoded() {
    let expected = FarmError::PermissionDenied("revoked".into());
    let farm = TestFarm::start_with_router(|cluster_id| {
        let version = ProtocolVersion::OLDEST_SUPPORTED;
        let reply = Reply {
            cluster_id,
            log_id: None,
            result: Err(expected.clone()),
        };
        let body = version.encode(&reply).unwrap();
        let handler = move || async move { (StatusCode::FORBIDDEN, body) };
        Router::new()
            .route(&format_rpc_path(version), axum::routing::post(handler))
            .fallback(|| async { (StatusCode::FORBIDDEN, "revoked") })
    })
    .await;
    let error = farm
        .get_error(&farm.load_client(), &Request::GetFarmStatus)
        .await;
    assert_eq!(error, expected);
}

#[tokio::test]
async fn node_of_an_unsupported_version_gets_no_request() {
    let farm = TestFarm::start_with_router(|_| {
        let handler = async || StatusCode::INTERNAL_SERVER_ERROR;
        Router::new().route(
            &format_rpc_path(ProtocolVersion(3)),
            axum::routing::post(handler),
        )
    })
    .await;
    let result = farm
        .connect(&farm.load_client())
        .send_request(&Request::GetFarmStatus)
        .await;
    let error = result.unwrap_err().to_string();
    assert!(error.contains("stop all store nodes"), "{error}");
}

#[tokio::test]
async fn program_of_an_unsupported_version_is_refused_in_its_own_encoding() {
    let farm = TestFarm::start().await;
    let connection = farm.connect(&farm.load_client());
    for version in ProtocolVersion::list_known() {
        let body = version.encode(&Request::GetFarmStatus).unwrap();
        let (_, body) = connection
            .post(&format_rpc_path(version), body.into())
            .await
            .unwrap();
        let result = version.decode::<Reply>(&body).unwrap().result;
        let is_refused = matches!(&result, Err(FarmError::PermissionDenied(text)) if text.ends_with("upgrade it"));
        assert_eq!(is_refused, version.0 < 4, "version {version}: {result:?}");
    }
}
