//! Results of different campaigns are never mixed, and never deleted without a request.

use crate::workspace::{FAILING_RUN, RUN, Workspace, assert_contains};

#[test]
fn another_campaign_is_refused_unless_it_overwrites() {
    let workspace = Workspace::new();
    workspace.write_file("out/notes.txt", "mine");
    workspace.run_command(FAILING_RUN, 1);
    let summary = workspace.read_text("out/summary.json");
    for (command, difference) in [
        (FAILING_RUN.replace("6", "7"), "seed count is 6, not 7"),
        (
            FAILING_RUN.replace("duplicate_applied", "ack_before_sync"),
            "its build is",
        ),
        (
            FAILING_RUN.replace("small.toml", "quick"),
            "its scenario digest is",
        ),
        (
            format!("{FAILING_RUN} --execution-count 1"),
            "execution count is 2, not 1",
        ),
        (
            format!("{FAILING_RUN} --handler-timeout 5m"),
            "ms, not 300000ms",
        ),
    ] {
        assert_contains(&workspace.run_command(&command, 2).stderr, difference);
    }
    assert_eq!(workspace.read_text("out/summary.json"), summary);

    workspace.run_command(
        &format!("{RUN} --seed-count 5 --output-directory out --overwrite"),
        0,
    );
    assert!(workspace.list_directory("out/failures").is_empty());
    assert_eq!(workspace.list_directory("out/builds").len(), 1);
    assert_eq!(workspace.read_text("out/notes.txt"), "mine");
}

#[test]
fn repeated_command_reports_the_saved_results_and_restores_deleted_ones() {
    let workspace = Workspace::new();
    let failure_file = workspace.create_failure_file();
    let summary = workspace.read_json("out/summary.json");
    let verdicts = workspace.read_verdicts("out");
    let windows_text = workspace
        .read_text("small.toml")
        .replace('\n', "\r\n")
        .replace("\"2h\"", "\"2 hours\"")
        .replace("0.0,", "0,");
    workspace.write_file("windows.toml", format!("\u{feff}{windows_text}"));
    assert_eq!(
        workspace.run_json_command(&FAILING_RUN.replace("small.toml", "windows.toml"), 1),
        summary
    );

    std::fs::remove_file(workspace.get_path(&failure_file)).unwrap();
    workspace.run_command(FAILING_RUN, 1);
    assert!(workspace.get_path(&failure_file).exists());
    assert_eq!(workspace.read_verdicts("out"), verdicts);
}

#[test]
fn files_of_another_program_are_left_alone() {
    for name in [
        "summary.json",
        "builds/release.tar",
        "farm/cows.txt",
        "campaign.json",
    ] {
        let workspace = Workspace::new();
        workspace.write_file(&format!("out/{name}"), "mine");
        workspace.run_command(
            &format!("{RUN} --seed-count 5 --output-directory out --overwrite"),
            2,
        );
        assert_eq!(workspace.read_text(&format!("out/{name}")), "mine");
        assert_eq!(workspace.list_directory("out").len(), 1);
    }
}

#[test]
fn concurrent_command_is_refused() {
    let workspace = Workspace::new();
    let command = format!("{RUN} --seed-count 1000000 --output-directory out");
    let _run = workspace.start_command(&command);
    workspace.wait_for_verdicts("out/farm");
    assert_contains(
        &workspace
            .run_command(&format!("{command} --overwrite"), 2)
            .stderr,
        "is in use",
    );
    workspace.run_command("farm status out", 0);
}

#[test]
fn each_campaign_gets_its_own_default_directory() {
    let workspace = Workspace::new();
    for seed_count in [3, 4, 3] {
        workspace.run_command(&format!("{RUN} --seed-count {seed_count}"), 0);
        assert_eq!(
            workspace.read_json("syncsim-output/latest/summary.json")["seed_count"],
            seed_count
        );
    }
    assert_eq!(workspace.list_directory("syncsim-output").len(), 3);
    workspace.run_command(&format!("{RUN} --seed-count 3 --handler-timeout 5m"), 0);
    assert_eq!(workspace.list_directory("syncsim-output").len(), 4);
}

#[test]
fn repeated_command_never_judges_a_campaign_by_its_own_results() {
    let workspace = Workspace::new();
    let passing_run = format!("{RUN} --seed-count 6");
    let failing_run = format!("{passing_run} --engine-option bug=duplicate_applied");
    let assert_refused = |options: &str, expected: &str| {
        let output = workspace.run_command(&format!("{failing_run} {options}"), 2);
        assert_contains(&output.stderr, expected);
    };
    workspace.write_file("known/.keep", "");
    workspace.run_command(&passing_run, 0);
    assert_refused(
        "--known-failures known --baseline ./syncsim-output/latest/",
        "points that link",
    );
    let options = "--known-failures syncsim-output/latest/failures";
    workspace.run_command(&format!("{failing_run} {options}"), 1);
    assert_refused(options, "points that link");

    workspace.run_command(&format!("{passing_run} --output-directory out"), 0);
    let summary = workspace.read_text("out/summary.json");
    let build_name = workspace.list_directory("out/builds").remove(0);
    let build_input = format!("known --baseline out/builds/{build_name}");
    for inputs in ["known --baseline out", &build_input, "out", "out/failures"] {
        let options = format!("--output-directory out --overwrite --known-failures {inputs}");
        assert_refused(&options, "--overwrite replaces it");
    }
    for option in ["--engine", "--engine reference --previous-engine"] {
        let options =
            format!("--output-directory out --overwrite {option} out/builds/{build_name}");
        assert_refused(&options, "--overwrite replaces it");
    }
    assert_eq!(workspace.read_text("out/summary.json"), summary);
}

#[test]
fn edited_or_truncated_results_are_never_reported() {
    let workspace = Workspace::new();
    let failure_file = workspace.create_failure_file();
    let verdicts = workspace.read_text("out/verdicts.jsonl");
    let claim_pass = |text: &str| {
        let mut summary: serde_json::Value = serde_json::from_str(text).unwrap();
        summary["fail_count"] = 0.into();
        summary["pass_count"] = summary["seed_count"].clone();
        summary["failure_groups"] = serde_json::json!([]);
        summary.to_string()
    };
    let drop_second_half = |text: &str| text.chars().take(text.len() / 2).collect();
    let drop_last_line = |text: &str| text.trim_end().rsplit_once('\n').unwrap().0.to_owned();
    let rename_outcome = |text: &str| text.replace("FAIL", "PASS");
    type Edit<'a> = &'a dyn Fn(&str) -> String;
    let edits: [(&str, Edit<'_>); 6] = [
        ("out/summary.json", &claim_pass),
        ("out/verdicts.jsonl", &drop_last_line),
        ("out/junit.xml", &drop_second_half),
        ("out/scenario.toml", &drop_second_half),
        ("out/report.html", &rename_outcome),
        (&failure_file, &drop_second_half),
    ];
    for (path, edit) in edits {
        let edited_text = edit(&workspace.read_text(path));
        workspace.write_file(path, &edited_text);
        if path.contains("summary") || path.contains("verdicts") {
            workspace.run_command("replay out --ignore-saved-options", 3);
        }
        let output = workspace.run_command(FAILING_RUN, 1);
        assert_contains(&output.stderr, &format!("{path} was edited or truncated"));
        assert_ne!(workspace.read_text(path), edited_text);
        assert_eq!(workspace.read_text("out/verdicts.jsonl"), verdicts);
    }

    // The counts are checked also where the record has no digests.
    let mut record = workspace.read_json("out/campaign.json");
    record.as_object_mut().unwrap().remove("file_digests");
    workspace.write_file("out/campaign.json", record.to_string());
    assert_contains(
        &workspace.run_command(FAILING_RUN, 1).stderr,
        "already holds",
    );
    workspace.write_file(
        "out/summary.json",
        claim_pass(&workspace.read_text("out/summary.json")),
    );
    assert_contains(
        &workspace.run_command(FAILING_RUN, 1).stderr,
        "`pass` verdicts",
    );
}

#[test]
fn overwriting_deletes_only_the_results() {
    let workspace = Workspace::new();
    workspace.run_command(FAILING_RUN, 1);
    let paths = [
        "out/failures/notes.txt",
        "out/failures/100.json",
        "out/failures/triaged/1.json",
        "out/builds/release.tar",
        "out/farm/store-notes.txt",
    ];
    paths
        .iter()
        .for_each(|path| workspace.write_file(path, "mine"));
    let overwrite = format!("{RUN} --output-directory out --overwrite --seed-count");
    let output = workspace.run_command(&format!("{overwrite} 101"), 2);
    assert_contains(&output.stderr, "100.json is no result");
    assert_eq!(workspace.read_json("out/summary.json")["seed_count"], 6);

    workspace.run_command(&format!("{overwrite} 5"), 0);
    for path in paths {
        assert_eq!(workspace.read_text(path), "mine");
    }
    assert_eq!(workspace.list_directory("out/failures").len(), 3);
    assert_eq!(workspace.list_directory("out/builds").len(), 2);
    assert_eq!(workspace.list_directory("out/farm").len(), 1);
}

#[test]
fn campaign_starts_anew_if_the_local_farm_has_lost_its_data() {
    let workspace = Workspace::new();
    let command = format!("{RUN} --seed-count 1000000 --output-directory out --timeout 1s");
    workspace.run_command(&command, 4);
    std::fs::remove_dir_all(workspace.get_path("out/farm/store-1/data")).unwrap();
    std::fs::remove_file(workspace.get_path("out/summary.json")).unwrap();
    assert_contains(&workspace.run_command(&command, 4).stderr, "starts anew");
    assert_eq!(
        workspace.read_json("out/summary.json")["seed_count"],
        1_000_000
    );
}

#[test]
fn output_directories_share_a_read_only_build_and_replay_when_moved() {
    use std::os::unix::fs::MetadataExt;
    let workspace = Workspace::new();
    let read_metadata = |directory: &str| {
        let name = workspace
            .list_directory(&format!("{directory}/builds"))
            .remove(0);
        workspace
            .get_path(&format!("{directory}/builds/{name}"))
            .metadata()
            .unwrap()
    };
    for directory in ["nights/first", "nights/second", "elsewhere/third"] {
        let mut command = workspace.create_command(&format!(
            "run --scenario small.toml --engine-option bug=utf16_index --seed-count 8 \
             --max-shrink-count 1 --output-directory {directory}"
        ));
        let output = command
            .env("XDG_CACHE_HOME", workspace.get_path("cache"))
            .output();
        assert_eq!(output.unwrap().status.code(), Some(1));
        let metadata = read_metadata(directory);
        assert!(metadata.permissions().readonly());
        assert_eq!(metadata.ino(), read_metadata("nights/first").ino());
        if directory == "nights/first" {
            // The second one finds its neighbor without the record of locations.
            std::fs::remove_dir_all(workspace.get_path("cache")).unwrap();
        }
    }
    std::fs::remove_dir_all(workspace.get_path("nights")).unwrap();
    std::fs::rename(
        workspace.get_path("elsewhere/third"),
        workspace.get_path("moved"),
    )
    .unwrap();
    workspace.run_command("replay moved", 1);
}

#[test]
fn large_build_gives_equal_verdicts_with_a_damaged_or_unusable_local_cache() {
    use std::os::unix::fs::MetadataExt;
    let workspace = Workspace::new();
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/conformance");
    workspace.write_file(
        "project/engine.py",
        std::fs::read(format!("{example}/python/engine.py")).unwrap(),
    );
    workspace.write_file(
        "project/syncsim.toml",
        "version = 1\ncommand = ['python3', 'engine.py']\nfiles = ['.']",
    );
    let library = std::fs::File::create(workspace.get_path("project/library")).unwrap();
    library.set_len(257 << 20).unwrap();
    let replay_seed = |cache: &str| {
        let arguments =
            format!("replay --engine project --scenario '{example}/scenario.toml' --seed 1 --json");
        let mut command = workspace.create_command(&arguments);
        let output = command
            .env("XDG_CACHE_HOME", workspace.get_path(cache))
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        [result["trace_hash"].clone(), result["build"].clone()]
    };
    let expected = replay_seed("cache");
    let directory = "cache/syncsim/builds/blobs";
    let paths = workspace
        .list_directory(directory)
        .into_iter()
        .map(|name| workspace.get_path(&format!("{directory}/{name}")));
    let blob = paths
        .max_by_key(|path| path.metadata().unwrap().len())
        .unwrap();
    let metadata = blob.metadata().unwrap();
    assert_eq!(replay_seed("cache"), expected);
    assert_eq!(blob.metadata().unwrap().mtime_nsec(), metadata.mtime_nsec());

    std::fs::remove_file(&blob).unwrap();
    std::fs::write(&blob, "damage").unwrap();
    std::fs::File::options()
        .write(true)
        .open(&blob)
        .unwrap()
        .set_len(metadata.len())
        .unwrap();
    std::fs::set_permissions(&blob, metadata.permissions()).unwrap();
    assert_eq!(replay_seed("cache"), expected);
    assert_eq!(replay_seed("small.toml"), expected);
}

#[test]
fn overwrite_accepts_a_saved_build_that_it_saves_again() {
    let workspace = Workspace::new();
    let run = format!("{RUN} --seed-count 1 --output-directory out --overwrite");
    workspace.run_command(&run, 0);
    let names = workspace.list_directory("out/builds");
    workspace.run_command(&format!("{run} --engine out/builds/{}", names[0]), 0);
    assert_eq!(workspace.list_directory("out/builds"), names);
}

#[test]
fn gate_never_deletes_the_masked_failures_that_it_reads() {
    let workspace = Workspace::new();
    let failure = workspace.read_text(&workspace.create_failure_file());
    workspace.write_file("out/masked_failures/1-1.json", &failure);
    for directory in ["out", "out/masked_failures"] {
        let output =
            workspace.run_command(&format!("{FAILING_RUN} --known-failures {directory}"), 2);
        assert_contains(&output.stderr, "replaces its masked failures");
    }
    assert_eq!(workspace.read_text("out/masked_failures/1-1.json"), failure);
}

#[test]
fn printed_command_works_for_a_name_with_a_leading_hyphen_and_a_backslash() {
    let workspace = Workspace::new();
    let run = FAILING_RUN.replace("--output-directory out", r"'--output-directory=-x\y'");
    let summary = workspace.run_json_command(&run, 1);
    let command = summary["problems"][0]["replay_command"].as_str().unwrap();
    workspace.run_command(command.strip_prefix("syncsim ").unwrap(), 1);
}

#[test]
fn saved_scenario_replays_although_its_defaults_exceed_the_size_limit() {
    let workspace = Workspace::new();
    let name = "a".repeat((1 << 20) - 100);
    workspace.write_file("small.toml", format!("[[client_classes]]\nname = '{name}'"));
    workspace.run_command(&format!("{RUN} --seed-count 1 --output-directory out"), 0);
    workspace.run_command("replay --seed 0 --scenario out/scenario.toml", 0);
    workspace.write_file("copy.toml", workspace.read_text("out/scenario.toml"));
    let output = workspace.run_command("replay --seed 0 --scenario copy.toml", 2);
    assert_contains(&output.stderr, "1048576");
}
