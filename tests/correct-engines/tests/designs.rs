//! Every design passes on each of its models. `CORRECT_SEED_COUNT` sets the number of `quick` seeds.

use syncsim::model::Model;
use syncsim::model::notebook::NotebookModel;
use syncsim::model::rows::RowModel;
use syncsim::testing::TestRunner;
use syncsim_correct_engines::DESIGNS;

const NOTEBOOK_RUNNER_PATH: &str = env!("CARGO_BIN_EXE_correct-notebook-engine");
const ROW_RUNNER_PATH: &str = env!("CARGO_BIN_EXE_correct-row-engine");
const DEFAULT_SEED_COUNT: u64 = 200;
/// An execution of a design that polls fast has many more events.
const FAST_POLLING_SEED_COUNT: u64 = 5;

fn assert_design_passes(name: &str) {
    let default_count = match name {
        "adaptive_polling" | "item_polling" => FAST_POLLING_SEED_COUNT,
        _ => DEFAULT_SEED_COUNT,
    };
    let seed_count = std::env::var("CORRECT_SEED_COUNT").map_or(default_count, |text| {
        text.parse().expect("CORRECT_SEED_COUNT is an integer")
    });
    let entry = DESIGNS.iter().find(|entry| entry.name == name).unwrap();
    for &model in entry.models {
        let runner_path = match model {
            NotebookModel::NAME => NOTEBOOK_RUNNER_PATH,
            RowModel::NAME => ROW_RUNNER_PATH,
            _ => panic!("no runner has the model {model}"),
        };
        TestRunner::start(runner_path, &[("design", name)])
            .assert_seeds_pass("quick", 0..seed_count);
    }
}

/// The kinds differ in their faults, their acknowledgements and what they store.
#[test]
fn designs_with_one_backend_pass_as_kinds_of_client() {
    let log_designs = "rebase+memory_only+pessimistic+debounced+live_query+long_backoff";
    let record_designs = "last_writer_wins_columns+waiting_edits+slow_start";
    for (runner_path, designs) in [
        (NOTEBOOK_RUNNER_PATH, log_designs),
        (ROW_RUNNER_PATH, record_designs),
    ] {
        TestRunner::start(runner_path, &[("design", designs)])
            .assert_seeds_pass("quick", 0..DEFAULT_SEED_COUNT);
    }
}

/// Runs `seed_count` seeds of every design with the engine option `key` set to `true`.
fn assert_designs_pass_with_option(key: &str, seed_count: u64) {
    // The designs that poll fast would take most of the time.
    for entry in DESIGNS
        .iter()
        .filter(|entry| !entry.name.ends_with("_polling"))
    {
        let runner_path = if entry.models.contains(&NotebookModel::NAME) {
            NOTEBOOK_RUNNER_PATH
        } else {
            ROW_RUNNER_PATH
        };
        TestRunner::start(runner_path, &[("design", entry.name), (key, "true")])
            .assert_seeds_pass("quick", 0..seed_count);
    }
}

/// A correct engine stays correct if each read is filtered by its client's query.
#[test]
fn designs_pass_with_a_filter_on_their_reads() {
    assert_designs_pass_with_option("filters_reads", 60);
}

/// No design stores an identity of its device, so a clone is to it what a restored backup is.
#[test]
fn designs_pass_with_cloned_devices() {
    assert_designs_pass_with_option("clones", 40);
}

/// These have at most one request outstanding for each notebook, and no timeout of their own.
#[test]
fn designs_pass_with_bandwidth_limits() {
    for (runner_path, design) in [
        (NOTEBOOK_RUNNER_PATH, "rebase"),
        (NOTEBOOK_RUNNER_PATH, "long_backoff"),
        (ROW_RUNNER_PATH, "last_writer_wins_columns"),
    ] {
        TestRunner::start(runner_path, &[("design", design), ("bandwidth", "true")])
            .assert_seeds_pass("quick", 0..DEFAULT_SEED_COUNT);
    }
}

/// A response takes longer than the interval at which these designs poll.
#[test]
fn polling_designs_with_deltas_pass_on_slow_links() {
    for design in ["client_reset", "state_reupload"] {
        TestRunner::start(
            NOTEBOOK_RUNNER_PATH,
            &[("design", design), ("bandwidth", "true")],
        )
        .assert_seeds_pass("tests/slow_links.toml", 0..20);
    }
}

#[test]
fn subscribers_pass_beside_a_kind_that_replicates_everything() {
    let designs = "partial_replication+shape_refetch+whole_records";
    TestRunner::start(ROW_RUNNER_PATH, &[("design", designs)])
        .assert_seeds_pass("quick", 0..DEFAULT_SEED_COUNT);
}

/// Each file records its design. These plans are too rare for `DEFAULT_SEED_COUNT` seeds.
#[test]
fn plans_of_former_false_alarms_pass() {
    TestRunner::start(NOTEBOOK_RUNNER_PATH, &[]).assert_saved_failures_pass("regressions");
    TestRunner::start(ROW_RUNNER_PATH, &[]).assert_saved_failures_pass("row_regressions");
}

#[test]
fn schema_engine_with_delayed_reads_passes() {
    TestRunner::start(env!("CARGO_BIN_EXE_correct-schema-engine"), &[])
        .assert_seeds_pass("quick", 1_000..1_020);
}

#[test]
fn pessimistic_engine_may_lose_every_unacknowledged_edit() {
    TestRunner::start(NOTEBOOK_RUNNER_PATH, &[("design", "pessimistic")])
        .assert_seeds_pass("tests/unreachable_backend.toml", 0..20);
}

#[test]
fn engine_with_delayed_reads_may_lose_every_edit_before_it_is_due() {
    TestRunner::start(NOTEBOOK_RUNNER_PATH, &[("design", "live_query")])
        .assert_seeds_pass("tests/wiped_burst.toml", 0..200);
}

#[test]
fn designs_pass_with_several_processes_on_a_failing_disk() {
    for design in ["rebase", "server_wins", "validating", "live_query"] {
        TestRunner::start(NOTEBOOK_RUNNER_PATH, &[("design", design)])
            .assert_seeds_pass("tests/shared_device.toml", 0..100);
    }
}

#[test]
fn each_item_may_have_its_own_polling_timer() {
    TestRunner::start(NOTEBOOK_RUNNER_PATH, &[("design", "item_polling")])
        .assert_seeds_pass("tests/many_items.toml", 0..2);
}

macro_rules! test_designs {
    ($($name:ident,)*) => {
        mod quick_seeds_pass {
            $(
                #[test]
                fn $name() {
                    super::assert_design_passes(stringify!($name));
                }
            )*
        }

        #[test]
        fn every_design_has_a_test() {
            let names: Vec<_> = DESIGNS.iter().map(|entry| entry.name).collect();
            assert_eq!(names, [$(stringify!($name)),*]);
        }
    };
}

test_designs! {
    adaptive_polling,
    client_reset,
    coalescing,
    compaction,
    connection_pool,
    debounced,
    gossip,
    hybrid_clock,
    item_polling,
    last_writer_wins_columns,
    last_writer_wins_rows,
    lazy_loading,
    live_query,
    live_query_server_wins,
    long_backoff,
    memory_only,
    partial_replication,
    peer_to_peer,
    pessimistic,
    polling,
    rebase,
    server_wins,
    shape_refetch,
    silent_server_wins,
    slow_start,
    state_reupload,
    truncation,
    update_wins,
    validating,
    waiting_edits,
    whole_records,
}
