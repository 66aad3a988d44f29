//! Revocations that another copy of the operator's directory lacks, with wrong clocks.

use std::fs;
use std::time::{Duration, SystemTime};

use syncsim_farm::authority::{Authority, Delivery};
use syncsim_farm::config::*;
use syncsim_farm::http::*;
use syncsim_farm::identity::{Identity, TeamName};
use tokio::net::{TcpListener, TcpSocket};

use crate::farm::*;

const YEAR: Duration = Duration::from_secs(365 * 86_400);
const WRONG_CLOCKS: [fn() -> SystemTime; 2] =
    [|| SystemTime::now() + YEAR, || SystemTime::now() - YEAR];

/// Returns a socket whose port refuses connections.
fn bind_closed_socket() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

/// Three nodes, of which a command reaches only some.
struct Cluster {
    farm: TestFarm,
    addresses: Vec<String>,
    stores: Vec<FarmAccess>,
    closed_sockets: [TcpSocket; 3],
}

impl Cluster {
    /// Starts nodes 2 and 3, and returns the listener of node 1.
    async fn start() -> (Self, TcpListener) {
        let mut listeners = Vec::new();
        for _ in 0..3 {
            listeners.push(bind_loopback().await);
        }
        let addresses = Vec::from_iter(listeners.iter().map(|(_, address)| address.clone()));
        let farm = TestFarm::with_addresses(addresses.clone());
        let stores = Vec::from_iter((1..=3).map(|id| farm.copy_role(&Identity::Store(id))));
        for (store, (listener, _)) in stores[1..].iter().zip(listeners.drain(1..)) {
            farm.start_server(store, listener);
        }
        let closed_sockets = [(); 3].map(|()| bind_closed_socket());
        let cluster = Self {
            farm,
            addresses,
            stores,
            closed_sockets,
        };
        (cluster, listeners.remove(0).0)
    }

    /// The authority reaches only the nodes `ids`. It takes their addresses from `worker.toml`.
    async fn open_authority(&self, farm: &TestFarm, ids: &[usize]) -> Authority {
        let path = farm.directory.get_worker_config_path();
        let mut config: WorkerConfig = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
        for (id, address) in (1..).zip(&mut config.farm.store_addresses) {
            *address = match ids.contains(&id) {
                true => self.addresses[id - 1].clone(),
                false => (self.closed_sockets[id - 1].local_addr().unwrap()).to_string(),
            };
        }
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();
        let mut authority = Authority::open(&farm.directory).unwrap();
        authority.query_stores().await.unwrap();
        authority
    }

    async fn publish_to_all_nodes(&self) {
        let mut authority = self.open_authority(&self.farm, &[1, 2, 3]).await;
        for (_, delivery) in authority.publish().await.unwrap() {
            assert!(matches!(delivery, Delivery::Confirmed), "{delivery:?}");
        }
    }
}

#[tokio::test]
async fn node_that_missed_rotations_keeps_its_revocations_but_not_the_old_authority() {
    for wall_clock in WRONG_CLOCKS {
        let (cluster, listener) = Cluster::start().await;
        let farm = &cluster.farm;
        farm.start_server(&cluster.stores[0], listener);
        let client = farm.copy_role(&get_team());
        let old_copy = farm.copy_directory();
        let old_team: TeamName = "unlisted".parse().unwrap();
        let stray_copy = farm.copy_directory();
        stray_copy.directory.add_team(&old_team).unwrap();
        let mut authority = cluster.open_authority(&old_copy, &[1]).await;
        authority.revoke(&get_team()).unwrap();
        authority.publish().await.unwrap();
        for _ in 0..2 {
            let mut authority = cluster.open_authority(farm, &[2, 3]).await;
            authority.wall_clock = wall_clock;
            authority.rotate().unwrap();
            authority.publish().await.unwrap();
        }

        // The worker offers the rotated registry to node 1.
        let mut worker = farm.copy_role(&Identity::Worker);
        worker.store_addresses.clone_from(&cluster.addresses);
        assert_eq!(probe_access(&worker).await, "ok");
        wait_for_outcome(&client, "has been revoked").await;
        let old_client = stray_copy.copy_role(&Identity::Client { team: old_team });
        assert_ne!(probe_access(&old_client).await, "ok");

        // A restart without the data directory.
        let store = &cluster.stores[0];
        fs::remove_dir_all(store.certificate_file.with_file_name("data")).unwrap();
        let (listener, address) = bind_loopback().await;
        farm.start_server(store, listener);
        let connect_to = |address: &String| FarmAccess {
            store_addresses: vec![address.clone()],
            ..client.clone()
        };
        wait_for_outcome(&connect_to(&address), "has been revoked").await;

        cluster.publish_to_all_nodes().await;
        for store in &cluster.stores {
            assert!(TlsContext::load(store).unwrap().has_revoked(&get_team()));
        }
    }
}

#[tokio::test]
async fn old_authority_revokes_nothing_on_a_node_that_starts_after_the_rotation() {
    let (cluster, listener) = Cluster::start().await;
    let farm = &cluster.farm;
    let client = farm.copy_role(&get_team());
    let old_copy = farm.copy_directory();
    let mut authority = cluster.open_authority(farm, &[2, 3]).await;
    authority.rotate().unwrap();
    authority.publish().await.unwrap();
    drop(authority);

    let mut old_authority = cluster.open_authority(&old_copy, &[]).await;
    old_authority.revoke(&get_team()).unwrap();
    old_authority.save().unwrap();
    let mut old_worker = old_copy.copy_role(&Identity::Worker);
    old_worker.store_addresses.clone_from(&cluster.addresses);
    let tls = TlsContext::load(&cluster.stores[0]).unwrap();
    let peer_query = fetch_peer_registries(&cluster.stores[0], &tls, Default::default());
    tokio::spawn(serve_router(listener, tls.clone(), axum::Router::new()));
    // The worker offers the old authority's registry before the node has heard from a peer.
    let old_connection = connect(&old_worker);
    let offer = old_connection.post("/", Default::default());
    tokio::pin!(offer);
    let early_result = tokio::time::timeout(Duration::from_millis(200), &mut offer).await;
    peer_query.await;
    if early_result.is_err() {
        _ = offer.await;
    }
    cluster.publish_to_all_nodes().await;
    assert!(!tls.has_revoked(&get_team()));
    assert!(connect(&client).post("/", Default::default()).await.is_ok());
}

#[tokio::test]
async fn revocation_covers_a_key_that_another_copy_issued_after_its_own_revocation() {
    for (wall_clock, keeps_newest_key) in WRONG_CLOCKS
        .into_iter()
        .flat_map(|clock| [(clock, false), (clock, true)])
    {
        let (farm, listener) = TestFarm::create().await;
        let store = farm.copy_role(&Identity::Store(1));
        farm.start_server(&store, listener);
        let copy = farm.copy_directory();
        let mut authority = Authority::open(&copy.directory).unwrap();
        authority.wall_clock = wall_clock;
        for _ in 0..3 {
            authority.revoke(&get_team()).unwrap();
        }
        authority.add_team(&TeamName::default()).unwrap();
        drop(authority);
        let client = copy.copy_role(&get_team());
        farm.run_command(|authority| match keeps_newest_key {
            true => authority.revoke_old_keys(&get_team()),
            false => authority.revoke(&get_team()),
        })
        .await;
        // The worker offers the copy's registry, which has the greater version.
        for _ in 0..3 {
            Authority::open(&copy.directory)
                .and_then(|mut authority| {
                    authority.renew(&Identity::Worker, None)?;
                    authority.save()
                })
                .unwrap();
        }
        assert_eq!(probe_access(&copy.copy_role(&Identity::Worker)).await, "ok");
        wait_for_outcome(&client, "has been revoked").await;

        copy.run_command(|_| Ok(())).await;
        wait_for_outcome(&client, "has been revoked").await;
        farm.run_command(|authority| authority.issue_key(&get_team(), None))
            .await;
        assert_eq!(probe_access(&farm.copy_role(&get_team())).await, "ok");
    }
}

#[tokio::test]
async fn revocation_of_old_keys_covers_an_unreported_key_while_a_node_is_silent() {
    for wall_clock in WRONG_CLOCKS {
        let (cluster, listener) = Cluster::start().await;
        let farm = &cluster.farm;
        farm.start_server(&cluster.stores[0], listener);
        let copy = farm.copy_directory();
        let stale_copy = farm.copy_directory();
        let mut authority = Authority::open(&copy.directory).unwrap();
        authority.wall_clock = wall_clock;
        authority.add_team(&TeamName::default()).unwrap();
        drop(authority);
        let mut authority = cluster.open_authority(farm, &[1, 2]).await;
        authority.issue_key(&get_team(), None).unwrap();
        authority.revoke_old_keys(&get_team()).unwrap();
        authority.publish().await.unwrap();
        drop(authority);
        let newest_client = farm.copy_role(&get_team());
        for other in [&stale_copy, &copy] {
            wait_for_outcome(&copy.copy_role(&get_team()), "has been revoked").await;
            let mut authority = cluster.open_authority(other, &[1, 2, 3]).await;
            authority.publish().await.unwrap();
            assert_eq!(probe_access(&newest_client).await, "ok");
        }
        wait_for_outcome(&copy.copy_role(&get_team()), "has been revoked").await;
    }
}

#[tokio::test]
async fn rotation_from_a_restored_directory_keeps_the_key_that_has_outlasted_the_old_ones() {
    let (farm, listener) = TestFarm::create().await;
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let old_client = farm.copy_role(&get_team());
    farm.run_command(|authority| authority.issue_key(&get_team(), None))
        .await;
    let client = farm.copy_role(&get_team());
    let restored = farm.copy_directory();
    farm.run_command(|authority| authority.revoke_old_keys(&get_team()))
        .await;
    restored.publish_change(Authority::rotate).await;
    restored.run_command(|_| Ok(())).await;
    assert_eq!(probe_access(&client).await, "ok");
    wait_for_outcome(&old_client, "has been revoked").await;
}

#[tokio::test]
async fn restored_directory_revokes_the_replacement_that_it_lacked() {
    for is_replaced in [true, false] {
        let (cluster, _) = Cluster::start().await;
        let (farm, node) = (&cluster.farm, Identity::Store(1));
        let lost_copy = farm.copy_directory();
        let sockets = [(); 2].map(|()| bind_closed_socket());
        let [lost_address, address] =
            (sockets.each_ref()).map(|socket| socket.local_addr().unwrap().to_string());
        let mut authority = cluster.open_authority(&lost_copy, &[2, 3]).await;
        authority.renew(&node, None).unwrap();
        authority.save().unwrap();
        authority.replace_store(1, &lost_address).unwrap();
        authority.publish().await.unwrap();
        let lost_generation = authority.get_registry().holders[&node].generation;

        let mut authority = cluster.open_authority(farm, &[]).await;
        match is_replaced {
            true => authority.replace_store(1, &address).unwrap(),
            false => authority.revoke(&node).unwrap(),
        }
        authority.save().unwrap();
        drop(authority);
        let mut authority = cluster.open_authority(farm, &[2, 3]).await;
        let deliveries = authority.publish().await.unwrap();
        assert!(matches!(deliveries[1], (2, Delivery::Confirmed)));
        let registry = authority.get_registry();
        assert!(registry.is_revoked(&node, lost_generation));
        assert_eq!(registry.get_store_address(1) == Some(&address), is_replaced);
        let tls = TlsContext::load(&farm.copy_role(&node)).unwrap();
        assert_eq!(tls.is_revoked(), !is_replaced);
    }
}

#[tokio::test]
async fn worker_finds_a_replacement_from_a_directory_that_lacks_its_renewal() {
    let (farm, _) = TestFarm::create().await;
    let restored = farm.copy_directory();
    let mut authority = Authority::open(&farm.directory).unwrap();
    authority.renew(&Identity::Worker, None).unwrap();
    authority.save().unwrap();
    let mut authority = Authority::open(&restored.directory).unwrap();
    let (_listener, address) = bind_loopback().await;
    authority.replace_store(1, &address).unwrap();
    authority.save().unwrap();
    let cache_directory = farm.directory.get_role_directory(&Identity::Worker);
    let tls = TlsContext::load_with_state(&restored.copy_role(&Identity::Worker), &cache_directory);
    assert_eq!(
        tls.unwrap().find_address(&Identity::Store(1)),
        Some(address)
    );
}

#[tokio::test]
async fn revocation_of_old_keys_refuses_to_keep_two_keys_of_one_generation() {
    let (farm, listener) = TestFarm::create().await;
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let copy = farm.copy_directory();
    for farm in [&farm, &copy] {
        let mut authority = Authority::open(&farm.directory).unwrap();
        authority.wall_clock = || SystemTime::UNIX_EPOCH + YEAR;
        authority.add_team(&TeamName::default()).unwrap();
    }
    let clients = [&farm, &copy].map(|farm| farm.copy_role(&get_team()));
    copy.run_command(|_| Ok(())).await;
    farm.run_command(|authority| {
        let error = authority.revoke_old_keys(&get_team()).unwrap_err();
        assert!(error.to_string().contains("none is the newest"), "{error}");
        Ok(())
    })
    .await;
    for client in &clients {
        assert_eq!(probe_access(client).await, "ok");
    }
    farm.run_command(|authority| authority.issue_key(&get_team(), None))
        .await;
    copy.run_command(|authority| authority.revoke_old_keys(&get_team()))
        .await;
    assert_eq!(probe_access(&farm.copy_role(&get_team())).await, "ok");
    for client in &clients {
        wait_for_outcome(client, "has been revoked").await;
    }
}

#[tokio::test]
async fn restored_directory_renews_a_node_that_has_expired() {
    let (farm, listener) = TestFarm::create().await;
    let restored = farm.copy_directory();
    let mut authority = Authority::open(&farm.directory).unwrap();
    for _ in 0..5 {
        (authority.renew(&Identity::Store(1), Some(Duration::ZERO))).unwrap();
        authority.save().unwrap();
    }
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let client = farm.copy_role(&get_team());
    wait_for_outcome(&client, "expired").await;
    restored
        .run_command(|authority| authority.renew(&Identity::Store(1), None))
        .await;
    assert_eq!(probe_access(&restored.copy_role(&get_team())).await, "ok");
}

#[tokio::test]
async fn restored_directory_writes_all_files_with_the_new_key_of_a_later_team() {
    let (farm, listener) = TestFarm::create().await;
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let restored = farm.copy_directory();
    let team = Identity::Client {
        team: "later".parse().unwrap(),
    };
    for farm in [&farm, &restored] {
        farm.run_command(|authority| authority.issue_key(&team, None))
            .await;
    }
    assert_eq!(probe_access(&restored.copy_role(&team)).await, "ok");
}
