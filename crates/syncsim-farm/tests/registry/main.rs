//! Renewal, revocation, replacement and rotation on running servers, over real sockets on loopback.

mod farm;
mod merges;
mod views;

use std::fs;
use std::time::{Duration, SystemTime};

use syncsim_farm::authority::{Authority, Delivery};
use syncsim_farm::config::*;
use syncsim_farm::http::*;
use syncsim_farm::identity::{Identity, TeamName};
use syncsim_farm::message::*;

use self::farm::*;

#[tokio::test]
async fn revocation_ends_an_open_request_and_survives_a_restart() {
    let (farm, listener) = TestFarm::create().await;
    let store = farm.copy_role(&Identity::Store(1));
    let client = farm.copy_role(&get_team());
    let server = farm.start_server(&store, listener);
    let connection = connect(&client);
    let revoke = async {
        farm.request_held.notified().await;
        farm.publish_change(|authority| authority.revoke(&get_team()))
            .await
    };
    let (reply, deliveries) =
        tokio::join!(connection.send_request(&Request::GetFarmStatus), revoke);
    assert!(reply.is_err());
    assert!(
        matches!(deliveries[..], [(1, Delivery::Confirmed)]),
        "{deliveries:?}"
    );

    server.abort();
    let (listener, address) = bind_loopback().await;
    farm.start_server(&store, listener);
    let client = FarmAccess {
        store_addresses: vec![address],
        ..client
    };
    wait_for_outcome(
        &client,
        "permission denied: the certificate of a client of team default has been revoked",
    )
    .await;
}

#[tokio::test]
async fn server_that_missed_a_revocation_learns_it_from_a_peer() {
    let (farm, listener) = TestFarm::create().await;
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let client = farm.copy_role(&get_team());
    let mut authority = Authority::open(&farm.directory).unwrap();
    authority.revoke(&get_team()).unwrap();
    authority.save().unwrap();
    assert_eq!(probe_access(&client).await, "ok");
    assert_eq!(probe_access(&farm.copy_role(&Identity::Worker)).await, "ok");
    assert_ne!(probe_access(&client).await, "ok");
}

#[tokio::test]
async fn expiry_ends_an_open_request_and_renewal_needs_no_new_files() {
    let (farm, listener) = TestFarm::create().await;
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let connection = connect(&farm.copy_role(&get_team()));
    let shorten = async {
        farm.request_held.notified().await;
        farm.publish_change(|authority| authority.renew(&get_team(), Some(Duration::from_secs(2))))
            .await
    };
    let (reply, _) = tokio::join!(connection.send_request(&Request::GetFarmStatus), shorten);
    assert!(reply.is_err());
    let expired_client = farm.copy_role(&get_team());
    wait_for_outcome(
        &expired_client,
        "unavailable: the certificate of a client of team default expired",
    )
    .await;

    farm.publish_change(|authority| authority.renew(&get_team(), None))
        .await;
    assert_eq!(probe_access(&expired_client).await, "ok");
    assert!(
        !TlsContext::load(&expired_client)
            .unwrap()
            .get_own_expiry()
            .is_near()
    );
}

#[tokio::test]
async fn certificates_without_a_registry_work_until_they_are_revoked() {
    let (farm, listener) = TestFarm::create().await;
    farm.remove_registry();
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let client = farm.copy_role(&get_team());
    let worker = farm.copy_role(&Identity::Worker);
    assert_eq!(probe_access(&client).await, "ok");
    // The authority has no record of this team's key.
    fs::remove_dir_all(farm.directory.get_role_directory(&get_team())).unwrap();
    farm.directory.add_team(&TeamName::default()).unwrap();
    farm.publish_change(|_| Ok(())).await;
    assert_eq!(probe_access(&client).await, "ok");

    farm.publish_change(|authority| authority.revoke_old_keys(&get_team()))
        .await;
    wait_for_outcome(&client, "revoked").await;
    assert_eq!(probe_access(&farm.copy_role(&get_team())).await, "ok");
    farm.publish_change(Authority::rotate).await;
    assert_eq!(probe_access(&worker).await, "ok");
}

#[tokio::test]
async fn rotation_keeps_the_listed_keys_and_voids_the_old_authority() {
    let (farm, listener) = TestFarm::create().await;
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let first_client = farm.copy_role(&get_team());
    let old_farm = farm.copy_directory();
    for _ in 0..3 {
        let deliveries = farm.publish_change(Authority::rotate).await;
        assert!(
            matches!(deliveries[..], [(1, Delivery::Confirmed)]),
            "{deliveries:?}"
        );
    }
    assert_eq!(probe_access(&first_client).await, "ok");
    assert_eq!(probe_access(&farm.copy_role(&get_team())).await, "ok");

    old_farm.directory.add_team(&TeamName::default()).unwrap();
    assert_ne!(probe_access(&old_farm.copy_role(&get_team())).await, "ok");
    let deliveries = old_farm
        .publish_change(|authority| authority.revoke(&get_team()))
        .await;
    assert!(!matches!(deliveries[..], [(1, Delivery::Confirmed)]));
    assert_eq!(probe_access(&first_client).await, "ok");
}

#[tokio::test]
async fn revocation_covers_the_keys_of_every_copy_of_the_directory() {
    let (farm, listener) = TestFarm::create().await;
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let copies = [farm.copy_directory(), farm.copy_directory()];
    farm.run_command(|authority| authority.revoke(&get_team()))
        .await;
    // No store node hears of these keys.
    let clients = [(&copies[0], 1), (&copies[1], 3)].map(|(copy, key_count)| {
        for _ in 0..key_count {
            copy.directory.add_team(&TeamName::default()).unwrap();
        }
        copy.copy_role(&get_team())
    });
    copies[0]
        .run_command(|authority| authority.revoke(&get_team()))
        .await;
    for client in &clients {
        wait_for_outcome(client, "has been revoked").await;
    }
    copies[1]
        .run_command(|authority| authority.issue_key(&get_team(), None))
        .await;
    assert_eq!(probe_access(&copies[1].copy_role(&get_team())).await, "ok");
    wait_for_outcome(&clients[1], "has been revoked").await;
}

#[tokio::test]
async fn rotation_from_a_restored_directory_undoes_no_revocation() {
    let (farm, listener) = TestFarm::create().await;
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let client = farm.copy_role(&get_team());
    let restored = farm.copy_directory();
    farm.run_command(|authority| authority.revoke(&get_team()))
        .await;
    let mut authority = Authority::open(&restored.directory).unwrap();
    authority.rotate().unwrap();
    authority.save().unwrap();
    drop(authority);
    // The worker offers the rotated registry to the node.
    let worker = restored.copy_role(&Identity::Worker);
    assert_eq!(probe_access(&worker).await, "ok");
    wait_for_outcome(&client, "has been revoked").await;

    // A key from the old authority neither blocks the rotation nor outlasts it.
    farm.run_command(|authority| authority.issue_key(&get_team(), None))
        .await;
    restored.run_command(|_| Ok(())).await;
    wait_for_outcome(&client, "has been revoked").await;
    assert_ne!(probe_access(&farm.copy_role(&get_team())).await, "ok");
    assert_eq!(probe_access(&worker).await, "ok");
}

#[tokio::test]
async fn client_refuses_a_replaced_node_and_finds_its_replacement() {
    let (farm, listener) = TestFarm::create().await;
    let old_server = farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let client = farm.copy_role(&get_team());
    let (listener, address) = bind_loopback().await;
    let mut authority = Authority::open(&farm.directory).unwrap();
    authority.replace_store(1, &address).unwrap();
    authority
        .replace_store(1, &client.store_addresses[0])
        .unwrap();
    authority.save().unwrap();
    assert!(
        probe_access(&farm.copy_role(&get_team()))
            .await
            .contains("store node 1 has been revoked")
    );

    authority.replace_store(1, &address).unwrap();
    authority.save().unwrap();
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let connection = connect(&client);
    old_server.abort();
    old_server.await.unwrap_err();
    let registry_path = client.certificate_file.with_file_name("registry.json");
    fs::copy(
        farm.directory.get_root().join("authority/registry.json"),
        registry_path,
    )
    .unwrap();
    assert!(
        connection
            .send_request(&Request::GetNodeStatus)
            .await
            .is_err()
    );
    assert!(
        connection
            .send_request(&Request::GetNodeStatus)
            .await
            .is_ok()
    );
}

#[tokio::test]
async fn damaged_registry_is_never_taken_for_one_without_revocations() {
    let (farm, _) = TestFarm::create().await;
    let store = farm.copy_role(&Identity::Store(1));
    fs::write(store.certificate_file.with_file_name("registry.json"), "").unwrap();
    let error = TlsContext::load(&store).err().unwrap();
    assert!(error.to_string().contains("intact copy"), "{error}");
    let tls = TlsContext::load_with_state(&store, &farm.directory.get_root().join("authority"));
    assert_eq!(tls.unwrap().get_registry_version(), 1);
}

#[tokio::test]
async fn revocation_covers_an_unreported_key_from_a_clock_that_was_ahead() {
    for keeps_newest_key in [false, true] {
        let (farm, listener) = TestFarm::create().await;
        farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
        let copy = farm.copy_directory();
        let mut authority = Authority::open(&copy.directory).unwrap();
        authority.wall_clock = || SystemTime::now() + Duration::from_secs(365 * 86_400);
        authority.add_team(&TeamName::default()).unwrap();
        farm.run_command(|authority| authority.issue_key(&get_team(), None))
            .await;
        let newest_client = farm.copy_role(&get_team());
        farm.run_command(|authority| match keeps_newest_key {
            true => authority.revoke_old_keys(&get_team()),
            false => authority.revoke(&get_team()),
        })
        .await;
        assert_ne!(probe_access(&copy.copy_role(&get_team())).await, "ok");
        assert_eq!(probe_access(&newest_client).await == "ok", keeps_newest_key);
    }
}

#[tokio::test]
async fn node_keeps_a_revocation_without_its_data_and_with_an_earlier_registry_file() {
    let (farm, listener) = TestFarm::create().await;
    let store = farm.copy_role(&Identity::Store(1));
    let registry_path = store.certificate_file.with_file_name("registry.json");
    let earlier_registry = fs::read(&registry_path).unwrap();
    farm.start_server(&store, listener);
    farm.run_command(|authority| authority.revoke(&get_team()))
        .await;
    let data_directory = registry_path.with_file_name("data");
    fs::remove_dir_all(&data_directory).unwrap();
    fs::write(&registry_path, earlier_registry).unwrap();
    let tls = TlsContext::load_with_state(&store, &data_directory).unwrap();
    assert!(tls.has_revoked(&get_team()));
}

#[tokio::test]
async fn publication_stops_a_replaced_node_at_any_earlier_address() {
    let (farm, _) = TestFarm::create().await;
    let (listener, address) = bind_loopback().await;
    let mut authority = Authority::open(&farm.directory).unwrap();
    authority.replace_store(1, &address).unwrap();
    authority.save().unwrap();
    let store = farm.copy_role(&Identity::Store(1));
    (authority.replace_store(1, &bind_loopback().await.1)).unwrap();
    authority.rotate().unwrap();
    authority.save().unwrap();
    drop(authority);

    farm.start_server(&store, listener);
    let mut authority = Authority::open(&farm.directory).unwrap();
    assert_eq!(authority.notify_revoked_stores().await.unwrap(), [1].into());
    assert!(TlsContext::load(&store).unwrap().is_revoked());
}

#[tokio::test]
async fn replacement_stops_the_old_machine_without_a_command() {
    let (farm, listener) = TestFarm::create().await;
    let old_tls = TlsContext::load(&farm.copy_role(&Identity::Store(1))).unwrap();
    tokio::spawn(serve_router(listener, old_tls.clone(), axum::Router::new()));
    let (_listener, address) = bind_loopback().await;
    let mut authority = Authority::open(&farm.directory).unwrap();
    authority.replace_store(1, &address).unwrap();
    authority.save().unwrap();
    let tls = TlsContext::load(&farm.copy_role(&Identity::Store(1))).unwrap();
    tokio::spawn(notify_replaced_machines(tls));
    let revocation = tokio::time::timeout(Duration::from_secs(120), old_tls.wait_until_revoked());
    revocation.await.unwrap();
}

#[tokio::test]
async fn files_with_a_byte_order_mark_are_read() {
    let (farm, _) = TestFarm::create().await;
    let client = farm.copy_role(&get_team());
    for name in ["ca.pem", "certificate.pem", "private.key", "registry.json"] {
        let path = client.certificate_file.with_file_name(name);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("\u{feff}{text}")).unwrap();
    }
    assert_eq!(TlsContext::load(&client).unwrap().get_registry_version(), 1);
}
