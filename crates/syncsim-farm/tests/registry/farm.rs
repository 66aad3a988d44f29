//! A farm whose nodes answer every request with `Done`.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair};
use syncsim_farm::authority::{Authority, Delivery};
use syncsim_farm::config::*;
use syncsim_farm::http::*;
use syncsim_farm::id::StoreId;
use syncsim_farm::identity::{Identity, TeamName};
use syncsim_farm::message::*;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::JoinHandle;

/// A farm, by default of one node. Each process runs from its own copy of its directory, which no command writes to.
pub struct TestFarm {
    pub root: TempDir,
    pub directory: FarmDirectory,
    /// Notified when the node receives `GetFarmStatus`, which it never answers.
    pub request_held: Arc<Notify>,
}

pub fn get_team() -> Identity {
    Identity::Client {
        team: TeamName::default(),
    }
}

pub async fn bind_loopback() -> (TcpListener, String) {
    let listener = bind_listener("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

impl TestFarm {
    pub async fn create() -> (Self, TcpListener) {
        let (listener, address) = bind_loopback().await;
        (Self::with_addresses(vec![address]), listener)
    }

    pub fn with_addresses(store_addresses: Vec<String>) -> Self {
        let root = tempfile::tempdir().unwrap();
        let directory = FarmDirectory::new(root.path().join("farm"));
        let options = FarmOptions {
            store_addresses,
            teams: vec![TeamName::default()],
            worker_port: 0,
        };
        directory.generate(&options).unwrap();
        Self {
            root,
            directory,
            request_held: Arc::default(),
        }
    }

    pub fn copy_role(&self, identity: &Identity) -> FarmAccess {
        let target = tempfile::tempdir_in(self.root.path()).unwrap().keep();
        for entry in fs::read_dir(self.directory.get_role_directory(identity)).unwrap() {
            let entry = entry.unwrap();
            fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
        }
        match identity {
            Identity::Operator => unreachable!("the operator has no configuration file"),
            Identity::Store(_) => StoreConfig::load(&target.join("store.toml")).unwrap().farm,
            Identity::Worker => {
                WorkerConfig::load(&target.join("worker.toml"))
                    .unwrap()
                    .farm
            }
            Identity::Client { .. } => {
                ClientConfig::load(&target.join("client.toml"))
                    .unwrap()
                    .farm
            }
        }
    }

    pub fn start_server(&self, access: &FarmAccess, listener: TcpListener) -> JoinHandle<()> {
        let data_directory = access.certificate_file.with_file_name("data");
        let tls = TlsContext::load_with_state(access, &data_directory).unwrap();
        let cluster_id = access.cluster_id;
        let request_held = self.request_held.clone();
        let router = create_rpc_router(cluster_id, move |_, request| {
            let request_held = request_held.clone();
            async move {
                if request == Request::GetFarmStatus {
                    request_held.notify_one();
                    std::future::pending::<()>().await;
                }
                Reply {
                    cluster_id,
                    log_id: None,
                    result: Ok(Response::Done),
                }
            }
        });
        tokio::spawn(serve_router(listener, tls, router))
    }

    pub async fn publish_change(
        &self,
        change: impl FnOnce(&mut Authority) -> Result<(), ConfigError>,
    ) -> Vec<(StoreId, Delivery)> {
        let mut authority = Authority::open(&self.directory).unwrap();
        change(&mut authority).unwrap();
        authority.publish().await.unwrap()
    }

    /// Returns a handle of a copy of the operator's directory.
    pub fn copy_directory(&self) -> Self {
        let root = tempfile::tempdir().unwrap();
        let directory = FarmDirectory::new(root.path().join("farm"));
        let copy = std::process::Command::new("cp")
            .arg("-rp")
            .args([self.directory.get_root(), directory.get_root()])
            .status();
        assert!(copy.unwrap().success());
        Self {
            root,
            directory,
            request_held: Arc::default(),
        }
    }

    /// Makes a change as the commands do, after asking the store node.
    pub async fn run_command(
        &self,
        change: impl FnOnce(&mut Authority) -> Result<(), ConfigError>,
    ) {
        let mut authority = Authority::open(&self.directory).unwrap();
        authority.query_stores().await.unwrap();
        change(&mut authority).unwrap();
        let deliveries = authority.publish().await.unwrap();
        assert!(
            matches!(deliveries[..], [(1, Delivery::Confirmed)]),
            "{deliveries:?}"
        );
    }

    /// Gives every holder a certificate as release 0.1 did, and deletes the registry.
    pub fn remove_registry(&self) {
        let cluster_id = self.copy_role(&get_team()).cluster_id;
        let authority_path = self.directory.get_root().join("authority");
        let read_key = |path: &Path| KeyPair::from_pem(&fs::read_to_string(path).unwrap()).unwrap();
        let mut parameters = CertificateParams::default();
        parameters
            .distinguished_name
            .push(DnType::CommonName, format!("syncsim {cluster_id}"));
        let issuer = Issuer::new(parameters, read_key(&authority_path.join("ca.key")));
        for identity in [Identity::Store(1), Identity::Worker, get_team()] {
            let path = self.directory.get_role_directory(&identity);
            let mut parameters = CertificateParams::new([identity.to_dns_name()]).unwrap();
            parameters.extended_key_usages = vec![
                ExtendedKeyUsagePurpose::ClientAuth,
                ExtendedKeyUsagePurpose::ServerAuth,
            ];
            let certificate = parameters.signed_by(&read_key(&path.join("private.key")), &issuer);
            fs::write(path.join("certificate.pem"), certificate.unwrap().pem()).unwrap();
            fs::remove_file(path.join("registry.json")).unwrap();
        }
        fs::remove_file(authority_path.join("registry.json")).unwrap();
    }
}

pub fn connect(access: &FarmAccess) -> Connection {
    Connection::new(
        &TlsContext::load(access).unwrap(),
        &access.store_addresses[0],
        Identity::Store(1),
    )
}

/// Sends a request on a new connection, and returns `"ok"` or the error's message.
pub async fn probe_access(access: &FarmAccess) -> String {
    match connect(access).send_request(&Request::GetNodeStatus).await {
        Ok(reply) => reply
            .result
            .map_or_else(|error| error.to_string(), |_| "ok".to_owned()),
        Err(error) => error.to_string(),
    }
}

/// Waits until the outcome has `expected`. A rejected connection may close before its reply is sent.
pub async fn wait_for_outcome(access: &FarmAccess, expected: &str) {
    let mut outcome = String::new();
    for _ in 0..3000 {
        outcome = probe_access(access).await;
        if outcome.contains(expected) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    panic!("{expected:?} is not in {outcome:?}");
}
