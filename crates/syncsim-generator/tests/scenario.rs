//! Parsing, limits and digests of scenario files.

use syncsim_generator::scenario::{MAX_SCENARIO_BYTES, Scenario};

const FULL_SCALE: &str = include_str!("../../../scenarios/full_scale.toml");
const SMALL: &str = include_str!("../../../scenarios/small.toml");

fn compute_digest(text: &str) -> [u8; 32] {
    syncsim_runner::compute_scenario_digest(&Scenario::parse(text).unwrap())
}

#[test]
fn scenarios_round_trip_through_toml_json_and_postcard() {
    let presets = Scenario::PRESET_NAMES.map(|name| Scenario::get_preset_text(name).unwrap());
    for text in [FULL_SCALE, SMALL, "version = 1"]
        .into_iter()
        .chain(presets)
    {
        let scenario = Scenario::parse(text).unwrap();
        assert_eq!(Scenario::parse(&scenario.to_toml()).unwrap(), scenario);
        let json = serde_json::to_string(&scenario).unwrap();
        assert_eq!(serde_json::from_str::<Scenario>(&json).unwrap(), scenario);
        let bytes = postcard::to_stdvec(&scenario).unwrap();
        assert_eq!(postcard::from_bytes::<Scenario>(&bytes).unwrap(), scenario);
    }
}

#[test]
fn digest_depends_on_values_only() {
    let variants = [
        format!("\u{feff}{SMALL}"),
        SMALL.replace('\n', "\r\n"),
        SMALL.replace("[0.0,", "[0,"),
        SMALL.replace("\"1h\"", "\"1 hour\""),
        SMALL.replace("\"2h\"", "\"120m\""),
        SMALL.replace("version = 1", "swarm = false"),
    ];
    for variant in variants {
        assert_ne!(variant, SMALL);
        assert_eq!(compute_digest(&variant), compute_digest(SMALL), "{variant}");
    }
    assert_ne!(
        compute_digest(&SMALL.replace("60", "61")),
        compute_digest(SMALL)
    );
}

#[test]
fn errors_name_the_line_and_the_value() {
    let cases = [
        ("\nclient_cuont = 3", 2, "unknown field `client_cuont`"),
        (
            "\u{feff}\r\n\r\nclient_count = 0\r\n",
            3,
            "0 is not between 1 and 10000",
        ),
        ("client_count = -1", 1, "-1"),
        ("client_count = { uniform = [4, 2] }", 1, "uniform(4, 2)"),
        (
            "client_count = { uniform = [1, 2, 3] }",
            1,
            "invalid length 3",
        ),
        ("client_count = { choice = [] }", 1, "0 values"),
        ("client_count = { normal = [1, 2] }", 1, "`normal`"),
        (
            "edit_count = 2000000",
            1,
            "2000000 is not between 1 and 1000000",
        ),
        ("duration = \"soon\"", 1, "\"soon\""),
        ("duration = \"100y\"", 1, "3650d"),
        ("future_key = 1\nversion = 2", 2, "2 is not supported"),
        ("[network]\nloss_probability = 1.5", 2, "1.5"),
        ("[network]\nloss_probability = nan", 2, "NaN"),
        (
            "[network]\nlatency = { log_normal = { median = \"0s\", p99 = \"1s\" } }",
            2,
            "above 0",
        ),
        (
            "[[notebooks]]\n[[notebooks]]\nmember_count = 0",
            3,
            "notebooks.1.member_count",
        ),
        ("[[notebooks]]\nedit_weight = 0", 2, "weight 0"),
        (
            "client_count = 9000\n[[notebooks]]\nnotebook_count = 9000",
            3,
            "81000000 memberships",
        ),
        ("[workload.edit_weights]\ninsert_txt = 1", 2, "insert_txt"),
        ("[workload.edit_weights]\ninsert_text = 0", 1, "above 0"),
        ("[connectivity]\nonline_duration = \"1h\"", 2, "both"),
        (
            "duration = \"900d\"\n[connectivity]\nonline_duration = \"1s\"\noffline_duration = \"1s\"",
            3,
            "offline periods",
        ),
        (
            "[[phases]]\nstart = \"2h\"\nduration = \"1m\"",
            2,
            "2h is not between 0s and 1h",
        ),
        (
            "[[phases]]\nstart = \"1m\"\nduration = \"1m\"\n[phases.network]\nlatency = \"2d\"",
            5,
            "2d",
        ),
        ("client_count = ", 1, "client_count"),
    ];
    for (text, line, expected) in cases {
        let error = Scenario::parse(text).unwrap_err();
        assert!(
            error.message.starts_with(&format!("line {line} ")),
            "{text:?}: {error}"
        );
        assert!(error.message.contains(expected), "{text:?}: {error}");
        assert!(text.get(error.span.unwrap()).is_some());
    }
}

#[test]
fn oversized_file_is_refused() {
    let error = Scenario::parse(&" ".repeat(MAX_SCENARIO_BYTES + 1)).unwrap_err();
    assert!(error.message.contains("the limit is 1048576"), "{error}");
}

#[test]
fn reference_page_names_every_key_and_its_example_parses() {
    fn assert_documented(value: &serde_json::Value, page: &str) {
        for (key, child) in value.as_object().into_iter().flatten() {
            let forms = [
                format!("{key}`"),
                format!("{key}]"),
                format!("{key} ="),
                format!("`{key}."),
            ];
            assert!(
                forms.iter().any(|form| page.contains(form)),
                "{key} is not documented"
            );
            assert_documented(child, page);
        }
        for child in value.as_array().into_iter().flatten() {
            assert_documented(child, page);
        }
    }
    let page = include_str!("../../../docs/reference/scenarios.md");
    assert_documented(
        &serde_json::to_value(Scenario::parse(FULL_SCALE).unwrap()).unwrap(),
        page,
    );
    let example = page
        .split("```")
        .nth(1)
        .unwrap()
        .strip_prefix("toml")
        .unwrap();
    Scenario::parse(example).unwrap();
}

#[test]
fn durations_whose_terms_overflow_are_rejected() {
    for duration in [
        "18446744073709551615s 1000ms",
        "18446744073709551615s999999999ns1ns",
        "0.5s 18446744073709551615.5s",
        "307445734561825860m 15s 1000000µs",
        "18446744073709551615s 1000ms 5",
        "18446744073709551615s 1000ms 5 parsecs",
    ] {
        for text in [
            format!("duration = \"{duration}\""),
            format!("clocks.offset = \"-{duration}\""),
        ] {
            let message = Scenario::parse(&text).unwrap_err().message;
            assert!(message.contains("too large"), "{text}: {message}");
        }
    }
}

#[test]
fn month_unit_gets_a_warning_and_keeps_its_value() {
    let text = "duration = \"30M\"\n[crashes]\ndowntime = { choice = [\"2months\", \"1h 5M\"] }";
    assert_eq!(
        Scenario::parse(text),
        Scenario::parse(&text.replace('M', "months"))
    );
    let warnings = Scenario::list_warnings(text);
    assert_eq!(warnings.len(), 2, "{warnings:?}");
    assert!(warnings[0].starts_with("line 1 ") && warnings[0].contains("\"30M\" means months"));
    assert!(warnings[1].starts_with("line 3 "));
    // The warning also explains why this value is above its limit.
    assert_eq!(Scenario::list_warnings("network.latency = \"1M\"").len(), 1);
    for name in Scenario::PRESET_NAMES {
        assert!(Scenario::list_warnings(Scenario::get_preset_text(name).unwrap()).is_empty());
    }
}

#[test]
fn phase_that_no_plan_reaches_gets_a_warning() {
    for (session_count, start, expected) in [
        (
            1,
            r#""2h""#,
            Some("`session_count` of 1 ends every plan by 1h"),
        ),
        (1, r#""59m""#, None),
        (1, r#"{ uniform = ["59m", "2h"] }"#, None),
        (2, r#""2h""#, None),
        (2, r#""9d""#, Some("`duration` ends every plan by 9d")),
    ] {
        let text = format!(
            "duration = '9d'
             sessions = {{ max_device_time = '3h', session_count = {session_count} }}
             phases = [{{ start = {start}, duration = '1m' }}]"
        );
        Scenario::parse(&text).unwrap();
        let warnings = Scenario::list_warnings(&text);
        assert_eq!(warnings.len(), expected.iter().len(), "{text}");
        for (warning, expected) in warnings.iter().zip(expected) {
            assert!(warning.starts_with("line 3 ") && warning.ends_with(expected));
        }
    }
}

#[test]
fn scenario_of_the_second_release_keeps_its_digest() {
    let text = include_str!("fixtures/second_release_quick.toml");
    let digest = compute_digest(text);
    // From a campaign.json that commit 823fabe wrote.
    assert_eq!(
        digest.map(|byte| format!("{byte:02x}")).concat(),
        "9bd22014b855bacd24bbaa492d500a7b3c14d164941f92274b15af945dc6294a"
    );
    for (section, key) in [
        ("[access]", "read_only_count = 1"),
        ("[services]", "latency = '5ms'"),
    ] {
        let changed_text = text.replace(section, &format!("{section}\n{key}"));
        assert_ne!(compute_digest(&changed_text), digest, "{key}");
    }
}
