//! The authority's files. tests/registry/ has the effects on connections.

use std::fs;
use std::path::Path;

use tempfile::TempDir;

use super::*;
use crate::config::file::read_certificate;
use crate::config::{ConfigFile, FarmOptions, StoreConfig, WorkerConfig};
use crate::http::{Connection, ExchangeError, TlsContext, bind_listener, serve_router};
use crate::registry::RegistryError;

fn create_farm() -> (TempDir, FarmDirectory) {
    let root = tempfile::tempdir().unwrap();
    let directory = FarmDirectory::new(root.path());
    let options = FarmOptions {
        store_addresses: ["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"]
            .map(String::from)
            .into(),
        teams: vec!["notes".parse().unwrap()],
        worker_port: 0,
    };
    directory.generate(&options).unwrap();
    (root, directory)
}

fn change_farm(
    directory: &FarmDirectory,
    change: impl FnOnce(&mut Authority) -> Result<(), ConfigError>,
) -> SignedRegistry {
    let mut authority = Authority::open(directory).unwrap();
    change(&mut authority).unwrap();
    authority.save().unwrap();
    authority.saved_registry.unwrap()
}

fn copy_files(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

#[test]
fn registry_of_an_earlier_authority_replaces_nothing() {
    let (_root, directory) = create_farm();
    let first = change_farm(&directory, |_| Ok(()));
    let old_key = fs::read_to_string(directory.get_root().join("authority/ca.key")).unwrap();
    let rotated = change_farm(&directory, Authority::rotate);
    let content = Registry {
        version: 1000,
        ..first.content.clone()
    };
    let late = SignedRegistry::sign(content, &KeyPair::from_pem(&old_key).unwrap()).unwrap();
    assert!(late.replaces(&first) && !late.replaces(&rotated));
    assert!(rotated.replaces(&first) && rotated.replaces(&late));
}

#[test]
fn only_the_authority_can_sign_a_registry() {
    let (root, directory) = create_farm();
    let registry = change_farm(&directory, |_| Ok(()));
    let worker_key = fs::read_to_string(root.path().join("worker/private.key")).unwrap();
    let worker_key = KeyPair::from_pem(&worker_key).unwrap();
    let worker_certificate = read_certificate(&root.path().join("worker/certificate.pem")).unwrap();
    let mut with_successor = registry.content.clone();
    with_successor.authorities.push(worker_certificate);
    let texts = [registry.content.clone(), with_successor].map(|content| {
        SignedRegistry::sign(content, &worker_key)
            .unwrap()
            .as_str()
            .to_owned()
    });
    let edited_text = registry.as_str().replace("notes.client", "other.client");
    for text in texts.into_iter().chain([edited_text]) {
        assert!(matches!(
            SignedRegistry::parse(text),
            Err(RegistryError::Signature)
        ));
    }
    assert!(SignedRegistry::parse(registry.as_str().to_owned()).is_ok());
}

#[test]
fn restored_authority_directory_undoes_no_revocation_and_no_rotation() {
    let (root, directory) = create_farm();
    let authority_path = root.path().join("authority");
    let backup_path = root.path().join("backup");
    copy_files(&authority_path, &backup_path);
    let revoked = change_farm(&directory, |authority| authority.revoke(&Identity::Worker));
    copy_files(&backup_path, &authority_path);
    let renewed = change_farm(&directory, |authority| {
        authority.renew(&Identity::Store(1), None)
    });
    assert!(renewed.replaces(&revoked));
    assert!(
        renewed
            .content
            .is_revoked(&Identity::Worker, FIRST_GENERATION)
    );

    change_farm(&directory, Authority::rotate);
    copy_files(&backup_path, &authority_path);
    let result = Authority::open(&directory);
    assert!(matches!(
        result,
        Err(ConfigError::Authority(AuthorityError::Superseded))
    ));
}

#[test]
fn rotation_that_stopped_after_the_registry_is_completed() {
    let (root, directory) = create_farm();
    let get_path = |name: &str| root.path().join("authority").join(name);
    let old_files =
        ["ca.key", "ca.pem"].map(|name| (get_path(name), fs::read(get_path(name)).unwrap()));
    let rotated = change_farm(&directory, Authority::rotate);
    let new_key = fs::read(get_path("ca.key")).unwrap();
    fs::rename(get_path("ca.key"), get_path("ca.key.next")).unwrap();
    for (path, content) in old_files {
        fs::write(path, content).unwrap();
    }
    let renewed = change_farm(&directory, |authority| {
        authority.renew(&Identity::Worker, None)
    });
    assert!(renewed.replaces(&rotated));
    assert_eq!(fs::read(get_path("ca.key")).unwrap(), new_key);
    assert!(
        read_certificate(&get_path("ca.pem"))
            .unwrap()
            .has_same_key(rotated.get_authority())
    );
}

#[test]
fn replacement_needs_a_known_node_and_a_free_address() {
    let (_root, directory) = create_farm();
    for (id, address, expected) in [
        (4, "127.0.0.1:4", "no store node 4"),
        (1, "127.0.0.1:2", "listed twice"),
        (1, "host", "host:port"),
    ] {
        let error = Authority::open(&directory)
            .unwrap()
            .replace_store(id, address)
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn new_key_of_an_interrupted_command_is_either_installed_or_not_listed() {
    let (root, directory) = create_farm();
    // A directory in place of the key makes the command fail after it has saved the registry.
    let key_path = root.path().join("worker/private.key");
    fs::remove_file(&key_path).unwrap();
    fs::create_dir(&key_path).unwrap();
    let mut authority = Authority::open(&directory).unwrap();
    authority.issue_key(&Identity::Worker, None).unwrap();
    authority.save().unwrap_err();
    drop(authority);
    fs::remove_dir(&key_path).unwrap();

    change_farm(&directory, |authority| {
        authority.revoke_old_keys(&Identity::Worker)
    });
    let config = WorkerConfig::load(&directory.get_worker_config_path()).unwrap();
    assert!(!TlsContext::load(&config.farm).unwrap().is_revoked());
}

#[test]
fn restored_directory_without_a_node_neither_revives_nor_misses_a_key() {
    for keeps_newest_key in [true, false] {
        let (root, directory) = create_farm();
        let issue_key = |authority: &mut Authority| authority.issue_key(&Identity::Worker, None);
        change_farm(&directory, issue_key);
        let restored = tempfile::tempdir().unwrap();
        for name in ["authority", "worker"] {
            copy_files(&root.path().join(name), &restored.path().join(name));
        }
        for _ in 0..3 {
            change_farm(&directory, |authority| authority.revoke(&Identity::Worker));
        }
        let current = match keeps_newest_key {
            true => change_farm(&directory, |_| Ok(())),
            false => change_farm(&directory, issue_key),
        };
        let mut merged = change_farm(&FarmDirectory::new(restored.path()), |authority| {
            authority.wall_clock = || SystemTime::now() + Duration::from_secs(1);
            match keeps_newest_key {
                true => authority.revoke_old_keys(&Identity::Worker),
                false => authority.revoke(&Identity::Worker),
            }
        });
        merged.content.merge(&current.content);
        assert_eq!(merged.content.holders[&Identity::Worker].certificates, []);
    }
}

#[tokio::test]
async fn revoked_machine_cannot_report_the_revocation_of_a_current_node() {
    let (root, directory) = create_farm();
    let copy = tempfile::tempdir().unwrap();
    for name in ["authority", "worker", "store-2"] {
        copy_files(&root.path().join(name), &copy.path().join(name));
    }
    let old_directory = FarmDirectory::new(copy.path());
    for (directory, id) in [(&directory, 2), (&old_directory, 1)] {
        change_farm(directory, |authority| {
            authority.revoke(&Identity::Store(id))
        });
    }
    let [tls, old_tls] = [(&directory, 1), (&old_directory, 2)].map(|(directory, id)| {
        let config = StoreConfig::load(&directory.get_store_config_path(id)).unwrap();
        TlsContext::load(&config.farm).unwrap()
    });
    let listener = bind_listener("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(serve_router(listener, old_tls, axum::Router::new()));
    let connection = Connection::to_revoked_store(&tls, &address, 2);
    // A rejected connection may close before its reply is sent.
    let mut result = connection.exchange_registry().await;
    for _ in 0..20 {
        if matches!(result, Err(ExchangeError::Transport(_))) {
            result = connection.exchange_registry().await;
        }
    }
    assert!(
        matches!(result, Err(ExchangeError::Failed { .. })),
        "{result:?}"
    );
    assert!(!tls.is_revoked());
}
