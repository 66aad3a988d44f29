//! What a team learns of the other teams.

use std::fs;

use syncsim_farm::authority::Authority;
use syncsim_farm::config::{ClientConfig, ConfigFile, FarmAccess};
use syncsim_farm::http::TlsContext;
use syncsim_farm::identity::Identity;
use syncsim_farm::registry::SignedRegistry;

use crate::farm::*;

fn add_team(farm: &TestFarm, name: &str) -> Identity {
    let team = name.parse().unwrap();
    farm.directory.add_team(&team).unwrap();
    Identity::Client { team }
}

/// Adds a team as release 0.2.0 did.
fn add_team_without_views(farm: &TestFarm, name: &str) -> Identity {
    let team = Identity::Client {
        team: name.parse().unwrap(),
    };
    let mut authority = Authority::open(&farm.directory).unwrap();
    authority.issue_key(&team, None).unwrap();
    authority.save().unwrap();
    team
}

/// Returns the registry that `client` has saved, and the one that the node sends to it.
async fn read_registries(client: &FarmAccess) -> [String; 2] {
    let connection = connect(client);
    let response = connection.post("/v1/registry", Default::default()).await;
    let saved = fs::read(client.certificate_file.with_file_name("registry.json"));
    [saved.unwrap(), response.unwrap().1.into()].map(|bytes| String::from_utf8(bytes).unwrap())
}

#[tokio::test]
async fn team_follows_every_change_without_the_names_of_other_teams() {
    let (farm, listener) = TestFarm::create().await;
    let other_team = add_team(&farm, "other-team");
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let client = farm.copy_role(&get_team());
    farm.run_command(|authority| authority.revoke(&other_team))
        .await;
    farm.run_command(Authority::rotate).await;
    let version = Authority::open(&farm.directory)
        .unwrap()
        .get_registry()
        .version;
    for client in [client, farm.copy_role(&get_team())] {
        for text in read_registries(&client).await {
            assert!(!text.contains("other-team"), "{text}");
            let view = SignedRegistry::parse(text).unwrap().content;
            assert_eq!(view.version, version);
            assert_eq!(view.view_settings, None);
            let holders = Vec::from_iter(view.holders.into_keys());
            assert_eq!(holders, [Identity::Store(1), Identity::Worker, get_team()]);
        }
    }
}

#[tokio::test]
async fn team_passes_the_revocation_of_another_team_to_a_node() {
    let (farm, listener) = TestFarm::create().await;
    let other_team = add_team(&farm, "other-team");
    let store = farm.copy_role(&Identity::Store(1));
    farm.start_server(&store, listener);
    let mut authority = Authority::open(&farm.directory).unwrap();
    authority.revoke(&other_team).unwrap();
    authority.rotate().unwrap();
    authority.save().unwrap();
    assert_eq!(probe_access(&farm.copy_role(&get_team())).await, "ok");
    assert!(TlsContext::load(&store).unwrap().has_revoked(&other_team));
}

#[tokio::test]
async fn teams_from_before_views_keep_only_the_names_that_they_had() {
    let (farm, listener) = TestFarm::create().await;
    farm.remove_registry();
    add_team_without_views(&farm, "early-team");
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let client = farm.copy_role(&get_team());
    farm.run_command(|_| Ok(())).await;
    let late_client = farm.copy_role(&add_team(&farm, "late-team"));
    // The node lists the team only after its first request.
    for _ in 0..2 {
        for text in read_registries(&late_client).await {
            assert!(!text.contains("early-team"), "{text}");
        }
    }
    for text in read_registries(&client).await {
        assert!(text.contains("early-team") && !text.contains("late-team"));
    }
}

#[tokio::test]
async fn view_in_a_restored_directory_revokes_no_key_of_another_team() {
    let (farm, listener) = TestFarm::create().await;
    farm.remove_registry();
    let other_team = add_team_without_views(&farm, "other-team");
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let restored = farm.copy_directory();
    farm.run_command(|authority| {
        authority.issue_key(&other_team, None)?;
        authority.revoke_old_keys(&other_team)
    })
    .await;
    // A client saves its view in the restored directory, which lacks the key to the whole.
    let path = restored
        .directory
        .get_client_config_path(&Default::default());
    assert_eq!(
        probe_access(&ClientConfig::load(&path).unwrap().farm).await,
        "ok"
    );
    restored.run_command(|_| Ok(())).await;
    assert_eq!(probe_access(&farm.copy_role(&other_team)).await, "ok");
}

#[tokio::test]
async fn only_a_team_takes_a_view_as_its_registry() {
    let (farm, _) = TestFarm::create().await;
    let view_path = (farm.directory.get_role_directory(&get_team())).join("registry.json");
    for identity in [Identity::Store(1), Identity::Worker] {
        let access = farm.copy_role(&identity);
        fs::copy(
            &view_path,
            access.certificate_file.with_file_name("registry.json"),
        )
        .unwrap();
        let error = TlsContext::load(&access).err().unwrap();
        assert!(error.to_string().contains("a team's view"), "{error}");
    }
    let authority_path = farm.directory.get_root().join("authority/registry.json");
    fs::copy(&view_path, authority_path).unwrap();
    let error = Authority::open(&farm.directory).err().unwrap();
    assert!(error.to_string().contains("a team's view"), "{error}");
}

#[tokio::test]
async fn directory_from_before_views_with_a_higher_version_keeps_them() {
    let (farm, listener) = TestFarm::create().await;
    farm.remove_registry();
    add_team_without_views(&farm, "early-team");
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let restored = farm.copy_directory();
    farm.run_command(|_| Ok(())).await;
    let late_client = farm.copy_role(&add_team(&farm, "late-team"));
    farm.run_command(|_| Ok(())).await;
    for _ in 0..5 {
        add_team_without_views(&restored, "early-team");
    }
    restored.run_command(|_| Ok(())).await;
    for text in read_registries(&late_client).await {
        assert!(!text.contains("early-team"), "{text}");
    }
}

#[tokio::test]
async fn node_that_has_missed_the_start_of_views_gives_a_new_team_nothing() {
    let (farm, listener) = TestFarm::create().await;
    farm.remove_registry();
    add_team_without_views(&farm, "early-team");
    farm.start_server(&farm.copy_role(&Identity::Store(1)), listener);
    let old_team = farm.copy_role(&get_team());
    let new_team = farm.copy_role(&add_team(&farm, "late-team"));
    let other_name = get_team().to_dns_name();
    for text in read_registries(&new_team).await {
        assert!(!text.contains(&other_name), "{text}");
    }
    assert!(read_registries(&old_team).await[1].contains(&other_name));
}
