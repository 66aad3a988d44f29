//! Opens each page, with hostile engine text, in headless Chromium and Firefox.

mod fixture;
#[path = "fixture/history.rs"]
mod history_fixture;

use std::ffi::OsString;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};

use crate::fixture::*;

const PROBE_SCRIPT: &str = include_str!("probe.js");
/// The color scheme and the width of a desktop and of a phone.
const SCREENS: [Screen; 2] = [
    Screen {
        is_dark: false,
        width: 1_280,
    },
    Screen {
        is_dark: true,
        width: 390,
    },
];

#[derive(Clone, Copy)]
struct Screen {
    is_dark: bool,
    width: u32,
}

/// Returns a command that opens the page in its next argument, logs its console and exits.
type BrowserLauncher = fn(&Path, Screen) -> Command;

fn create_chromium_command(profile: &Path, screen: Screen) -> Command {
    let mut command = Command::new(std::env::var_os("CHROMIUM").unwrap_or("chromium".into()));
    command.args([
        "--headless",
        "--disable-gpu",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--enable-logging=stderr",
        "--window-size=1400,1000",
        "--dump-dom",
    ]);
    // Chromium refuses to start its sandbox as root.
    if profile.metadata().unwrap().uid() == 0 {
        command.arg("--no-sandbox");
    }
    command.arg(format!("--user-data-dir={}", profile.display()));
    command.arg(format!(
        "--blink-settings=preferredColorScheme={}",
        u8::from(!screen.is_dark)
    ));
    command
}

fn create_firefox_command(profile: &Path, screen: Screen) -> Command {
    let preferences = [
        ("devtools.console.stdout.content", json!(true)),
        (
            "layout.css.prefers-color-scheme.content-override",
            json!(u8::from(!screen.is_dark)),
        ),
        ("ui.systemUsesDarkTheme", json!(u8::from(screen.is_dark))),
        ("network.dns.disabled", json!(true)),
        ("network.captive-portal-service.enabled", json!(false)),
        ("network.connectivity-service.enabled", json!(false)),
    ];
    let lines = preferences.map(|(name, value)| format!("user_pref(\"{name}\", {value});\n"));
    std::fs::write(profile.join("user.js"), lines.concat()).unwrap();
    let mut command = Command::new(std::env::var_os("FIREFOX").unwrap_or("firefox-esr".into()));
    command
        .env("HOME", profile)
        .args(["--headless", "--no-remote", "--window-size=1400,1000"]);
    command.arg("--profile").arg(profile);
    command
        .arg("--screenshot")
        .arg(profile.join("screenshot.png"));
    command
}

/// Opens `page` at `fragment`. It is in a frame, because no browser's window is as narrow as a phone.
fn observe_page(
    launch: BrowserLauncher,
    directory: &Path,
    page: &str,
    probe_script: &str,
    fragment: &str,
    screen: Screen,
) -> Value {
    let profile = tempfile::tempdir().unwrap();
    std::fs::write(
        directory.join("page.html"),
        format!("{page}<script>{probe_script}</script>"),
    )
    .unwrap();
    let frame = format!(
        "<!doctype html><meta name=color-scheme content='light dark'>\
         <iframe src='page.html#{fragment}' width={} height=800></iframe>",
        screen.width
    );
    std::fs::write(directory.join("frame.html"), frame).unwrap();
    let output = launch(profile.path(), screen)
        .arg(format!("file://{}/frame.html", directory.display()))
        .output()
        .expect("chromium and firefox-esr are on PATH, or CHROMIUM and FIREFOX name them");
    let log = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    let (_, rest) = log
        .split_once("observations:")
        .unwrap_or_else(|| panic!("{log}"));
    let (observations, load_milliseconds): (Value, f64) =
        serde_json::from_str(&decode_percent_escapes(rest.split(';').next().unwrap())).unwrap();
    println!("{} bytes loaded in {load_milliseconds:.0} ms", page.len());
    observations
}

fn decode_percent_escapes(text: &str) -> String {
    let mut parts = text.split('%');
    let mut bytes = parts.next().unwrap().as_bytes().to_vec();
    for part in parts {
        bytes.extend(hex::decode(&part[..2]).unwrap());
        bytes.extend(part[2..].bytes());
    }
    String::from_utf8(bytes).unwrap()
}

fn create_expected_observations(screen: Screen, command: &str) -> Value {
    json!({
        "width": screen.width,
        "is_dark": screen.is_dark,
        "is_link_target_open": true,
        "open_card_count": 1,
        "command": command,
        "shows_markup_as_text": true,
        "shows_one_whole_diagram": true,
        "keeps_lane_names": true,
        "scrolls_sideways": false,
        "is_operable_by_keyboard": true,
        "filtered_problem_count": 0,
        "is_injected": false,
        "resource_count": 0,
    })
}

/// The campaign has 50,000 seeds, 500 groups and 50 problems.
fn check_report(launch: BrowserLauncher) {
    let mut summary = create_summary(HOSTILE_TEXT, 500);
    summary.seed_count = 50_000;
    summary.problems.truncate(50);
    add_known_failures(&mut summary, HOSTILE_TEXT);
    let page = render_html(&summary, &create_details(&summary, HOSTILE_TEXT));
    let directory = tempfile::Builder::new().prefix("it's ").tempdir().unwrap();
    let quoted_directory = directory.path().to_str().unwrap().replace('\'', r"'\''");
    let command = format!("syncsim replay '{quoted_directory}/'failures/0.json");
    for screen in SCREENS {
        let mut expected = create_expected_observations(screen, &command);
        expected["seed_lookup"] = json!(["49999", "#problem-00000031"]);
        expected["problems_of_seed"] = json!(["problem-00000031"]);
        expected["seed_outside_range"] =
            json!("Seed 50000 is outside the campaign's range, 0 to 49999.");
        expected["passing_seeds"] = json!(["1"]);
        assert_eq!(
            observe_page(
                launch,
                directory.path(),
                &page,
                PROBE_SCRIPT,
                "group-405",
                screen
            ),
            expected
        );
    }
}

fn check_comparison(launch: BrowserLauncher) {
    let page = render_comparison(HOSTILE_TEXT);
    let directory = tempfile::tempdir().unwrap();
    for screen in SCREENS {
        let mut expected =
            create_expected_observations(screen, "syncsim replay out/failures/0.json");
        expected["persisting_links"] = json!([
            "report.html#problem-00000000",
            "../old/report.html#problem-0ld",
            "#problem-2"
        ]);
        expected["shows_old_count"] = json!(true);
        assert_eq!(
            observe_page(
                launch,
                directory.path(),
                &page,
                PROBE_SCRIPT,
                "problem-5",
                screen
            ),
            expected
        );
    }
}

fn check_history(launch: BrowserLauncher) {
    let page = history_fixture::render_history(&HOSTILE_TEXT.replace('\0', ""));
    let directory = tempfile::tempdir().unwrap();
    let probe_script = include_str!("history_probe.js");
    let expected = json!({
        "open_ids": ["problem-00000020"],
        "state": "fixed",
        "bar_percentages": [20, 70],
        "command": "syncsim history --problem 00000020 --save-example 00000020.json",
        "shows_markup_as_text": true,
        "has_broken_link": false,
        "accepted_ids": ["campaign-998"],
        "scrolls_sideways": false,
        "filtered_ids": ["problem-00000011"],
        "is_injected": false,
        "resource_count": 0,
    });
    for screen in SCREENS {
        let observations = observe_page(
            launch,
            directory.path(),
            &page,
            probe_script,
            "problem-00000020",
            screen,
        );
        assert_eq!(observations, expected);
    }
}

#[test]
fn history_works_in_chromium() {
    check_history(create_chromium_command);
}

#[test]
fn history_works_in_firefox() {
    check_history(create_firefox_command);
}

#[test]
fn large_report_works_in_chromium() {
    check_report(create_chromium_command);
}

#[test]
fn large_report_works_in_firefox() {
    check_report(create_firefox_command);
}

#[test]
fn comparison_works_in_chromium() {
    check_comparison(create_chromium_command);
}

#[test]
fn comparison_works_in_firefox() {
    check_comparison(create_firefox_command);
}

/// Returns a report with `problem_count` problems, which is that of a running campaign unless it
/// has `former_ids`.
fn render_version(problem_count: u64, former_ids: &[(&str, &str)]) -> String {
    let mut summary = create_summary("engine", problem_count);
    summary.problems.reverse();
    summary
        .problems
        .retain(|problem| former_ids.iter().all(|(id, _)| *id != problem.id));
    let mut details = create_details(&summary, "engine");
    details.update_time = summary
        .submitted_at
        .clone()
        .filter(|_| former_ids.is_empty());
    details.former_ids = former_ids
        .iter()
        .map(|&(old, new)| (old.into(), new.into()))
        .collect();
    render_html(&summary, &details)
}

#[test]
fn running_report_updates_in_place_while_the_reader_filters_and_selects() {
    let mut page = LivePage::open(&render_version(3, &[]), include_str!("live_probe.js"));
    let mut expected = json!({
        "is_running": true,
        "problem_count": 3,
        "open_ids": ["problem-00000001"],
        "shown_ids": ["problem-00000001"],
        "has_selection": true,
        "has_focus": true,
        "is_reloaded": false,
    });
    assert_eq!(page.observations.next().as_ref(), Some(&expected));

    page.replace_page(render_version(5, &[]));
    expected["problem_count"] = json!(5);
    assert_eq!(page.observations.next().as_ref(), Some(&expected));

    page.replace_page(render_version(5, &[("00000001", "00000004")]));
    let observed = page.observations.next().unwrap();
    assert_eq!(observed["is_running"], false);
    assert_eq!(observed["open_ids"], json!(["problem-00000004"]));
    assert_eq!(observed["is_reloaded"], false);
}

#[test]
fn last_update_keeps_the_open_problem_where_the_reader_has_it() {
    let mut page = LivePage::open(&render_version(60, &[]), include_str!("scroll_probe.js"));
    let expected_top = page.observations.next().unwrap();
    page.replace_page(render_version(60, &[("0000001e", "00000005")]));
    let top = page.observations.next().unwrap();
    let distance = top.as_f64().unwrap() - expected_top.as_f64().unwrap();
    assert!(distance.abs() < 2.0, "{top} instead of {expected_top}");
}

/// The page of a running campaign, open in Chromium.
struct LivePage {
    /// What the probe has logged.
    observations: Box<dyn Iterator<Item = Value>>,
    _browser: Browser,
    directory: tempfile::TempDir,
}

impl LivePage {
    fn open(page: &str, probe_script: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("report.html");
        std::fs::write(&path, format!("{page}<script>{probe_script}</script>")).unwrap();
        let mut command = create_chromium_command(directory.path(), SCREENS[0]);
        // Without this option the browser stays open.
        let arguments = Vec::from_iter(
            command
                .get_args()
                .filter(|word| *word != "--dump-dom")
                .map(OsString::from),
        );
        command = Command::new(command.get_program());
        command.args(arguments).arg(&path).stderr(Stdio::piped());
        let mut browser = Browser(command.spawn().unwrap());
        let lines = BufReader::new(browser.0.stderr.take().unwrap())
            .lines()
            .map_while(Result::ok);
        let observations = lines.filter_map(|line| {
            let text = line.split_once("observations:")?.1.split(';').next()?;
            serde_json::from_str::<Value>(&decode_percent_escapes(text)).ok()
        });
        Self {
            observations: Box::new(observations),
            _browser: browser,
            directory,
        }
    }

    fn replace_page(&self, page: String) {
        let path = self.directory.path().join("report.html");
        std::fs::write(path.with_extension("new"), page).unwrap();
        std::fs::rename(path.with_extension("new"), &path).unwrap();
    }
}

/// It ends the browser when the test ends.
struct Browser(Child);

impl Drop for Browser {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}
