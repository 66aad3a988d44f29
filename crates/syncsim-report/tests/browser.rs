//! Opens a report with 16,000 failures and hostile engine text in headless Chromium.

mod fixture;

use std::os::unix::fs::MetadataExt;
use std::process::Command;

use serde_json::{Value, json};

use crate::fixture::{HOSTILE_TEXT, create_detail, create_summary, render_html};

/// Appended to the report. It replaces the page with what it observed.
const PROBE_SCRIPT: &str = r#"<script>
addEventListener("load", () => {
  const group = document.querySelector(".group");
  group.querySelector(".command button").click();
  const isVisible = (element) => element.checkVisibility();
  const getBrightness = (color) => Number(color.match(/\d+/)[0]);
  const style = getComputedStyle(document.body);
  const observations = {
    is_injected: window.isInjected === true || document.images.length > 0,
    resource_count: performance.getEntriesByType("resource").length,
    is_dark: getBrightness(style.backgroundColor) < getBrightness(style.color),
    scrolls_sideways: document.documentElement.scrollWidth > innerWidth,
    group_count: document.querySelectorAll('#failure-groups .group').length,
    visible_diagram_count: [...document.querySelectorAll(".diagram")].filter(isVisible).length,
    shows_markup_as_text: group.querySelector(".finding").textContent.startsWith("</pre></title></svg>"),
    selection: getSelection().toString().trim(),
  };
  document.documentElement.textContent = JSON.stringify(observations);
});
</script>"#;

fn observe_page(page: &str, is_dark: bool, width: u32) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("report.html");
    std::fs::write(&path, format!("{page}{PROBE_SCRIPT}")).unwrap();
    let mut command = Command::new(std::env::var_os("CHROMIUM").unwrap_or("chromium".into()));
    command.args([
        "--headless",
        "--disable-gpu",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--dump-dom",
    ]);
    // Chromium refuses to start its sandbox as root.
    if path.metadata().unwrap().uid() == 0 {
        command.arg("--no-sandbox");
    }
    let output = command
        .arg(format!(
            "--user-data-dir={}",
            directory.path().join("profile").display()
        ))
        .arg(format!(
            "--blink-settings=preferredColorScheme={}",
            u8::from(!is_dark)
        ))
        .arg(format!("--window-size={width},900"))
        .arg(path)
        .output()
        .expect("Chromium is on PATH, or CHROMIUM names it");
    let dom = String::from_utf8(output.stdout).unwrap();
    let text = dom
        .find("{\"")
        .zip(dom.rfind('}'))
        .map(|(start, end)| &dom[start..=end]);
    serde_json::from_str(
        text.unwrap_or_else(|| panic!("{}", String::from_utf8_lossy(&output.stderr))),
    )
    .unwrap()
}

#[test]
fn large_report_works_offline_in_both_color_schemes() {
    let details: Vec<_> = (0..200).map(|_| create_detail(HOSTILE_TEXT)).collect();
    let page = render_html(&create_summary(HOSTILE_TEXT, 1_000), &details);
    for (is_dark, width) in [(false, 1_280), (true, 500)] {
        let expected = json!({
            "is_injected": false,
            "resource_count": 0,
            "is_dark": is_dark,
            "scrolls_sideways": false,
            "group_count": 1_000,
            "visible_diagram_count": 1,
            "shows_markup_as_text": true,
            "selection": "syncsim replay out/failures/0.json",
        });
        assert_eq!(observe_page(&page, is_dark, width), expected);
    }
}
