//! `GET /metrics`, scraped over HTTP/1.1 with the settings of docs/farm/operations.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use syncsim_farm::config::FarmAccess;
use syncsim_farm::id::StoreId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::farm::{TestFarm, create_client, wait_until};

const MANUAL: &str = include_str!("../../../../docs/farm/operations.md");

/// Returns the value of `key` in the manual's Prometheus configuration.
fn get_scrape_setting(key: &str) -> &'static str {
    let mut settings = MANUAL.lines().filter_map(|line| line.split_once(": "));
    settings.find(|(name, _)| name.trim() == key).unwrap().1
}

fn list_documented_metrics() -> BTreeSet<&'static str> {
    let (_, table) = MANUAL.split_once("| `syncsim_store_...` |").unwrap();
    let rows = table.lines().skip(2).take_while(|row| row.starts_with('|'));
    let names = rows.flat_map(|row| row.split('|').nth(1).unwrap().split(','));
    names
        .map(|name| name.split(['`', '{']).nth(1).unwrap())
        .collect()
}

fn create_connector(reader: &FarmAccess) -> TlsConnector {
    let certificate_file = &reader.certificate_file;
    let get_path = |key| {
        let file_name = get_scrape_setting(key).strip_prefix("store-1/");
        certificate_file.with_file_name(file_name.unwrap())
    };
    let read_certificate = |key| CertificateDer::from_pem_file(get_path(key)).unwrap();
    let private_key = PrivateKeyDer::from_pem_file(get_path("key_file")).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(read_certificate("ca_file")).unwrap();
    #[allow(deprecated)]
    let provider = tokio_rustls::rustls::crypto::ring::default_provider();
    let config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![read_certificate("cert_file")], private_key);
    Arc::new(config.unwrap()).into()
}

/// Returns each sample by its name and labels, without the prefix `syncsim_store_`.
async fn scrape_metrics(farm: &TestFarm, id: StoreId) -> BTreeMap<String, f64> {
    scrape_metrics_as(farm, id, &farm.configs[0].farm).await
}

async fn scrape_metrics_as(
    farm: &TestFarm,
    id: StoreId,
    reader: &FarmAccess,
) -> BTreeMap<String, f64> {
    let server_name = get_scrape_setting("server_name").replace('1', &id.to_string());
    let address = &farm.configs[id as usize - 1].listen_address;
    let stream = TcpStream::connect(address).await.unwrap();
    let server_name = ServerName::try_from(server_name).unwrap();
    let handshake = create_connector(reader).connect(server_name, stream);
    let mut stream = handshake.await.unwrap();
    let request = b"GET /metrics HTTP/1.1\r\nHost: store\r\nConnection: close\r\n\r\n";
    stream.write_all(request).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    assert!(response.contains("content-type: application/openmetrics-text"));
    assert!(response.ends_with("# EOF\n"), "{response}");
    let samples = response
        .lines()
        .filter_map(|line| line.strip_prefix("syncsim_store_")?.rsplit_once(' '));
    samples
        .map(|(name, value)| (name.to_owned(), value.parse().unwrap()))
        .collect()
}

#[tokio::test]
async fn a_leader_serves_exactly_the_documented_metrics() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 10).await;
    farm.save_passes(campaign, 0..3).await;
    let samples = scrape_metrics(&farm, 1).await;
    for (name, expected) in [
        ("is_leader", 1.0),
        ("is_recovering", 0.0),
        ("leaderships_total", 1.0),
        ("results_total", 6.0),
        // The protocol version, the build, the campaign and the records.
        ("commit_seconds_count", 4.0),
        ("workers", 1.0),
        (r#"campaigns{team="first"}"#, 1.0),
        (r#"pending_seeds{team="first"}"#, 7.0),
    ] {
        assert_eq!(samples[name], expected, "{name}");
    }
    let names = samples.keys().map(|name| match name {
        name if name.starts_with("commit_seconds_") => "commit_seconds",
        name => name.split('{').next().unwrap(),
    });
    assert_eq!(BTreeSet::from_iter(names), list_documented_metrics());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recovering_nodes_and_followers_serve_their_own_metrics() {
    let mut farm = TestFarm::create(3);
    farm.start_node(1);
    let samples = scrape_metrics(&farm, 1).await;
    assert_eq!((samples["is_recovering"], samples["is_leader"]), (1.0, 0.0));

    (2..=3).for_each(|id| farm.start_node(id));
    let campaign = farm.submit_campaign("key", 0, 1).await;
    farm.save_passes(campaign, 0..1).await;
    let follower = farm.client.get_farm_status().await.unwrap().leader % 3 + 1;
    wait_until(async || scrape_metrics(&farm, follower).await["results_total"] == 2.0).await;
    let samples = scrape_metrics(&farm, follower).await;
    assert_eq!(samples["is_recovering"], 0.0);
    assert_eq!(samples.contains_key("workers"), samples["is_leader"] == 1.0);
}

#[tokio::test]
async fn only_a_store_node_and_the_team_itself_see_its_queue() {
    let farm = TestFarm::start(1);
    farm.submit_campaign("key", 0, 1).await;
    for (reader, expected_count) in [
        (farm.configs[0].farm.clone(), 3),
        (farm.get_team_access("first"), 3),
        (farm.get_team_access("second"), 0),
        (farm.get_worker_access(), 0),
    ] {
        let samples = scrape_metrics_as(&farm, 1, &reader).await;
        let names = samples.keys().filter(|name| name.contains("first"));
        assert_eq!(
            names.count(),
            expected_count,
            "{:?}",
            reader.certificate_file
        );
    }
    for (team, expected_count) in [("first", 1), ("second", 0)] {
        let client = create_client(&farm.get_team_access(team));
        assert_eq!(
            client.get_farm_status().await.unwrap().queues.len(),
            expected_count
        );
    }
}
