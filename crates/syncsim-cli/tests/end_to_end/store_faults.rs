//! The operator's commands beside store nodes that lag, stall or have lost their data.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use syncsim_farm::client::FarmClient;
use syncsim_farm::config::{ClientConfig, ConfigFile};

use crate::farm::FarmGuard;
use crate::workspace::{BackgroundCommand, Workspace, assert_contains, wait_until};

const SUBMIT: &str = "campaign submit --farm farm --scenario small.toml --retry-timeout 5m";
const WAIT: &str = "farm status farm --wait 5m";

fn load_client_config(workspace: &Workspace) -> ClientConfig {
    ClientConfig::load(&workspace.get_path("farm/clients/default/client.toml")).unwrap()
}

fn get_address(workspace: &Workspace, id: u64) -> String {
    load_client_config(workspace).farm.store_addresses[id as usize - 1].clone()
}

fn run_client<T>(workspace: &Workspace, call: impl AsyncFnOnce(FarmClient) -> T) -> T {
    let client = FarmClient::from_config(&load_client_config(workspace)).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    (runtime.unwrap()).block_on(call(client.with_retry_timeout(Duration::from_secs(300))))
}

/// Returns content that does not compress.
fn create_build_content(size_bytes: usize) -> Vec<u8> {
    let digests =
        (0_u32..).flat_map(|index| syncsim_farm::id::Digest::from_content(&index.to_be_bytes()).0);
    digests.take(size_bytes).collect()
}

fn copy_directory(workspace: &Workspace, source: &str, target: &str) {
    let mut copy = Command::new("cp");
    copy.arg("-a")
        .args([source, target].map(|path| workspace.get_path(path)));
    assert!(copy.status().unwrap().success());
}

/// Routes the connections from node `source` to node `target` through a proxy. It closes each one
/// that has carried more than `max_bytes` in one direction.
fn add_proxy(workspace: &Workspace, source: u64, target: u64, max_bytes: &Arc<AtomicU64>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = get_address(workspace, target);
    let path = format!("farm/store-{source}/store.toml");
    let proxy_address = format!("\"{}\"", listener.local_addr().unwrap());
    let config = (workspace.read_text(&path)).replace(&format!("\"{address}\""), &proxy_address);
    workspace.write_file(&path, config);
    let max_bytes = max_bytes.clone();
    let forward_bytes = move |mut input: TcpStream, mut output: TcpStream| {
        let mut buffer = [0; 16 << 10];
        let mut total_bytes = 0;
        while let Ok(count @ 1..) = input.read(&mut buffer) {
            total_bytes += count as u64;
            if total_bytes > max_bytes.load(Ordering::Relaxed)
                || output.write_all(&buffer[..count]).is_err()
            {
                break;
            }
        }
        _ = output.shutdown(Shutdown::Both);
    };
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&address) else {
                continue;
            };
            for (input, output) in [(&client, &server), (&server, &client)] {
                let [input, output] = [input, output].map(|stream| stream.try_clone().unwrap());
                _ = output.set_nodelay(true);
                let forward_bytes = forward_bytes.clone();
                std::thread::spawn(move || forward_bytes(input, output));
            }
        }
    });
}

/// Starts three nodes, of which node 3 follows. Returns the limit of the proxies around node 3.
fn start_farm_with_proxies(workspace: &Workspace) -> Arc<AtomicU64> {
    workspace.run_command("farm init farm", 0);
    let max_bytes = Arc::new(AtomicU64::new(u64::MAX));
    for peer in [1, 2] {
        add_proxy(workspace, 3, peer, &max_bytes);
        add_proxy(workspace, peer, 3, &max_bytes);
    }
    workspace.run_command("farm up farm --no-workers", 0);
    // The first release has no `--wait`.
    let current = workspace.with_program(env!("CARGO_BIN_EXE_syncsim").into());
    while current.run_json_command(WAIT, 0)["leader"] == 3 {
        workspace.run_command("farm down farm", 0);
        workspace.run_command("farm up farm --no-workers", 0);
    }
    max_bytes
}

#[test]
fn node_that_lacks_entries_has_not_caught_up() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    let max_bytes = start_farm_with_proxies(&workspace);
    workspace.run_command(SUBMIT, 0);
    workspace.run_command(WAIT, 0);
    max_bytes.store(0, Ordering::Relaxed);
    workspace.run_command(SUBMIT, 0);
    wait_until(|| {
        let output = workspace.run_command("farm status farm --wait 1s", 4);
        output
            .stdout
            .contains("copied all confirmed data to store node 3")
            .then_some(())
    });
    max_bytes.store(u64::MAX, Ordering::Relaxed);
    workspace.run_command(WAIT, 0);
}

#[test]
fn node_that_lacks_a_blob_has_not_caught_up_and_does_not_count_once_emptied() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    let max_bytes = start_farm_with_proxies(&workspace);
    // Log entries pass, but no chunk does.
    max_bytes.store(300 << 10, Ordering::Relaxed);
    let content = create_build_content(1 << 20);
    run_client(&workspace, async |client| {
        client.upload_build(&content).await.unwrap()
    });
    wait_until(|| {
        let status = workspace.run_json_command("farm status farm --wait 1s", 4);
        (status["stores"][2]["missing_blob_count"] == 1).then_some(())
    });

    workspace.run_command("farm down farm", 0);
    fs::remove_dir_all(workspace.get_path("farm/store-3/data")).unwrap();
    workspace.run_command("farm up farm --no-workers", 0);
    wait_until(|| {
        let node = &workspace.query_json("farm status farm")["stores"][2];
        (node["is_rebuilding"] == true).then_some(())
    });
    let replacement = format!(
        "farm replace-node farm --node 1 --address {}",
        get_address(&workspace, 1)
    );
    assert_contains(
        &workspace.run_command(&replacement, 2).stderr,
        "could lose confirmed data",
    );
    max_bytes.store(u64::MAX, Ordering::Relaxed);
    workspace.run_command(WAIT, 0);
    workspace.run_command(&replacement, 0);
}

#[test]
fn dead_node_is_replaced_beside_intact_disks_but_not_beside_an_emptied_one() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm", 0);
    copy_directory(&workspace, "farm/store-1/data", "initial-data");
    workspace.run_command("farm up farm --no-workers", 0);
    workspace.run_command(SUBMIT, 0);
    workspace.run_command(WAIT, 0);
    workspace.run_command("farm down farm", 0);
    let start_store =
        |id| workspace.start_command(&format!("store --config farm/store-{id}/store.toml"));
    let wait_for_answers = || {
        wait_until(|| {
            let stores = &workspace.query_json("farm status farm")["stores"];
            [0, 2]
                .iter()
                .all(|&index| stores[index]["role"] == "recovering")
                .then_some(())
        })
    };
    let replacement = format!(
        "farm replace-node farm --node 2 --address {}",
        get_address(&workspace, 2)
    );
    let data_directory = workspace.get_path("farm/store-1/data");
    fs::rename(&data_directory, workspace.get_path("data")).unwrap();
    assert_contains(&workspace.run_command(&replacement, 2).stderr, "node 1 was");
    // Neither a restart nor the files of `farm init` make the emptied node look intact.
    for has_initial_data in [false, false, true] {
        if has_initial_data {
            fs::remove_dir_all(&data_directory).unwrap();
            copy_directory(&workspace, "initial-data", "farm/store-1/data");
        }
        let _stores = [1, 3].map(start_store);
        wait_for_answers();
        assert_contains(&workspace.run_command(&replacement, 2).stderr, "node 1 was");
        let status = workspace.run_command("farm status farm", 4).stdout;
        assert_contains(&status, "A replacement can lose confirmed data");
    }

    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(workspace.get_path("data"), &data_directory).unwrap();
    let _stores = [1, 3].map(start_store);
    wait_for_answers();
    workspace.run_command(&replacement, 0);
    let _replacement = start_store(2);
    workspace.run_command(WAIT, 0);
    assert_eq!(
        workspace
            .run_json_command("campaign list --farm farm", 0)
            .as_array()
            .unwrap()
            .len(),
        1
    );
}

#[test]
fn stopped_node_counts_as_intact_only_by_its_files() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm", 0);
    copy_directory(&workspace, "farm", "operator");
    workspace.run_command("farm up farm --no-workers", 0);
    workspace.run_command(WAIT, 0);
    workspace.run_command("farm down farm", 0);
    let address = get_address(&workspace, 2);
    for (directory, expected_status) in [("operator", 2), ("farm", 0)] {
        let command = format!("farm replace-node {directory} --node 2 --address {address}");
        workspace.run_command(&command, expected_status);
    }
}

#[test]
fn only_node_stops_when_it_is_replaced_or_revoked() {
    for command in [
        "replace-node farm --node 1 --address",
        "revoke farm --node 1",
    ] {
        let workspace = Workspace::new();
        workspace.run_command("farm init farm --store-count 1", 0);
        copy_directory(&workspace, "farm/store-1", "machine");
        let unused_listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let command = match command.ends_with("--address") {
            true => format!("farm {command} {}", unused_listener.local_addr().unwrap()),
            false => format!("farm {command}"),
        };
        copy_directory(&workspace, "farm", "original");
        workspace.run_command(&command.replace(" farm", " original"), 4);

        let start = "store --config machine/store.toml";
        let mut store = workspace.start_command(start);
        workspace.run_command(WAIT, 0);
        assert_contains(&workspace.run_command(&command, 0).stdout, "has stopped");
        assert_contains(&store.wait_for_exit(Some(4)), "revoked or replaced");
        assert_contains(
            &workspace.run_command(start, 4).stderr,
            "revoked or replaced",
        );
    }
}

#[test]
fn corrupt_node_does_not_stop_the_start_of_the_others() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 1", 0);
    workspace.write_file("farm/store-1/data/log.redb", "");
    assert_contains(
        &workspace.run_command("farm up farm --jobs 1", 4).stderr,
        "corrupt",
    );
    wait_until(|| {
        workspace
            .run_command("farm down farm", 0)
            .stdout
            .contains("worker")
            .then_some(())
    });
}

#[test]
fn node_that_its_peers_call_outlasts_another_run_with_a_greater_boot_id() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm", 0);
    copy_directory(&workspace, "farm/store-3", "copy");
    fs::remove_dir_all(workspace.get_path("copy/data")).unwrap();
    let setting = format!("listen_address = \"{}\"", get_address(&workspace, 3));
    let config = workspace.read_text("copy/store.toml");
    assert_contains(&config, &setting);
    workspace.write_file(
        "copy/store.toml",
        config.replace(&setting, "listen_address = \"127.0.0.1:0\""),
    );
    workspace.run_command("farm up farm --no-workers", 0);
    workspace.run_command(WAIT, 0);

    let other_run = workspace.start_command("store --config copy/store.toml");
    wait_until(|| {
        workspace
            .read_text("farm/store-3.log")
            .contains("recovering again")
            .then_some(())
    });
    drop(other_run);
    workspace.run_command(SUBMIT, 0);
    workspace.run_command(WAIT, 0);
}

#[test]
fn node_of_a_service_manager_is_not_reported_as_stopped_and_confirms_nothing_in_deleted_files() {
    let workspace = Workspace::new();
    workspace.run_command("farm init farm --store-count 1", 0);
    let mut store = workspace.start_command("store --config farm/store-1/store.toml");
    workspace.run_command(SUBMIT, 0);
    for command in ["farm down farm", "farm up farm --no-workers"] {
        assert_contains(&workspace.run_command(command, 4).stderr, "service manager");
    }
    fs::remove_file(workspace.get_path("farm/store-1/data/log.redb")).unwrap();
    workspace.run_command(&SUBMIT.replace("5m", "1s"), 4);
    // On a loaded machine, that command may have ended before its request arrived.
    let _submission = workspace.start_command(SUBMIT);
    assert_contains(&store.wait_for_exit(Some(4)), "deleted or replaced");
}

#[test]
fn two_workers_start_with_a_fixed_port() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    let port = TcpListener::bind("127.0.0.1:0")
        .unwrap()
        .local_addr()
        .unwrap()
        .port();
    workspace.run_command(
        &format!("farm init farm --store-count 1 --worker-port {port}"),
        0,
    );
    workspace.run_command("farm up farm --jobs 2", 0);
    let count_workers =
        || workspace.query_json("farm status farm")["fleet"]["worker_count"].as_u64();
    wait_until(|| count_workers().filter(|&count| count == 2));
}

#[test]
fn idle_connections_leave_descriptors_for_files() {
    const DESCRIPTOR_COUNT: u64 = 100;
    let workspace = Workspace::new();
    workspace.run_command("farm init farm --store-count 1", 0);
    let shell = workspace.with_program("sh".into());
    let program = env!("CARGO_BIN_EXE_syncsim");
    let _store = shell.start_command(&format!(
        "-c 'ulimit -n {DESCRIPTOR_COUNT} && exec \"$0\" store --config farm/store-1/store.toml' '{program}'"
    ));
    run_client(&workspace, async |client| {
        client.upload_build(b"first").await.unwrap();
        let address = get_address(&workspace, 1);
        let _connections = Vec::from_iter(
            (0..2 * DESCRIPTOR_COUNT).map(|_| TcpStream::connect(&address).unwrap()),
        );
        for index in 0..20 {
            let build = client.upload_build(&[index]).await.unwrap();
            assert_eq!(client.download_build(build).await.unwrap(), [index]);
        }
    });
}

/// Starts three nodes with the library `stall_fsync.c`.
fn start_farm_with_faulty_disks(workspace: &Workspace) -> [Option<BackgroundCommand>; 3] {
    workspace.write_file("stall_fsync.c", include_str!("stall_fsync.c"));
    let compiler = workspace.with_program("cc".into());
    compiler.run_command("-shared -fPIC -o stall_fsync.so stall_fsync.c", 0);
    workspace.run_command("farm init farm", 0);
    start_nodes_with_faulty_disks(workspace)
}

fn start_nodes_with_faulty_disks(workspace: &Workspace) -> [Option<BackgroundCommand>; 3] {
    let program = env!("CARGO_BIN_EXE_syncsim");
    [1, 2, 3].map(|id| {
        Some(workspace.with_program("env".into()).start_command(&format!(
            "LD_PRELOAD=./stall_fsync.so STALL_FLAG=stall-{id} CREATION_FLAG=stall-{id}-creation '{program}' store --config farm/store-{id}/store.toml"
        )))
    })
}

#[test]
fn nodes_with_slow_disks_elect_a_leader() {
    let workspace = Workspace::new();
    let mut stores = start_farm_with_faulty_disks(&workspace);
    let leader = workspace.run_json_command(WAIT, 0)["leader"].as_u64();
    workspace.write_file("slow-disks", "");
    stores[leader.unwrap() as usize - 1] = None;
    wait_until(|| workspace.query_json("farm status farm")["leader"].as_u64());
}

#[test]
fn leader_with_a_stalled_disk_is_succeeded() {
    let workspace = Workspace::new();
    let _stores = start_farm_with_faulty_disks(&workspace);
    let leader = workspace.run_json_command(WAIT, 0)["leader"].clone();
    workspace.write_file(&format!("stall-{leader}"), "");
    workspace.run_command(SUBMIT, 0);
    workspace.run_command("farm status farm --wait 1s", 4);
    fs::remove_file(workspace.get_path(&format!("stall-{leader}"))).unwrap();
    workspace.run_command(WAIT, 0);
}

#[test]
fn idle_leader_that_cannot_create_a_file_is_succeeded() {
    let workspace = Workspace::new();
    let _stores = start_farm_with_faulty_disks(&workspace);
    let leader = workspace.run_json_command(WAIT, 0)["leader"].clone();
    workspace.write_file(&format!("stall-{leader}-creation"), "");
    run_client(&workspace, async |client| {
        client.upload_build(b"build").await.unwrap()
    });
}

#[test]
fn node_syncs_the_files_that_it_finds_at_its_start() {
    let workspace = Workspace::new();
    let stores = start_farm_with_faulty_disks(&workspace);
    let build = run_client(&workspace, async |client| {
        client.upload_build(b"build").await.unwrap()
    });
    workspace.run_command(WAIT, 0);
    drop(stores);
    workspace.write_file("synced-files", "");
    let _stores = start_nodes_with_faulty_disks(&workspace);
    workspace.run_command(WAIT, 0);
    for name in ["store.json".to_owned(), format!("build-{build}")] {
        assert_contains(
            &workspace.read_text("synced-files"),
            &format!("store-1/data/{name}\n"),
        );
    }
}
