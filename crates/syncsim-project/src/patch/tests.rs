use tempfile::TempDir;

use super::*;

const SOURCE: &str = "one\ntwo\nthree\n";
const HUNK: &str = "@@ -1,3 +1,3 @@\n one\n-two\n+2\n three\n";

/// A git checkout with the project `engine`, beside the directory `library`.
struct Fixture {
    directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let fixture = Self {
            directory: tempfile::tempdir().unwrap(),
        };
        fixture.write_file("checkout/.git/HEAD", "");
        fixture.write_file("checkout/engine/src/main.txt", SOURCE);
        fixture.write_file("library/main.txt", SOURCE);
        fixture
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn write_file(&self, name: &str, text: &str) {
        fs::create_dir_all(self.get_path(name).parent().unwrap()).unwrap();
        fs::write(self.get_path(name), text).unwrap();
    }

    fn apply_patch(&self, text: &str) -> Result<ProjectCopy, String> {
        self.write_file("fix.patch", text);
        let copy = ProjectCopy::create(&self.get_path("checkout/engine"), &self.get_path("cache"));
        let copy = copy.unwrap();
        Patch::load(&self.get_path("fix.patch"))
            .and_then(|patch| patch.apply_to_copy(&copy))
            .map_err(|error| error.to_string())?;
        Ok(copy)
    }
}

fn read_copied_file(copy: &ProjectCopy, name: &str) -> Option<String> {
    fs::read_to_string(copy.project_directory.join(name)).ok()
}

#[test]
fn every_header_format_and_encoding_changes_only_the_copy() {
    let headers = [
        "diff --git a/engine/src/main.txt b/engine/src/main.txt\nindex 1..2 100644\n\
         --- a/engine/src/main.txt\n+++ b/engine/src/main.txt\n",
        "diff --git a/src/main.txt b/src/main.txt\n--- a/src/main.txt\n+++ b/src/main.txt\n",
        "A description.\n\n--- a/src/main.txt\n+++ b/src/main.txt\n",
        "--- src/main.txt.orig\t2027-01-01 00:00:00 +0000\n+++ src/main.txt\t2027-01-02 00:00:00 +0000\n",
        "diff -ru old/src/main.txt new/src/main.txt\n--- old/src/main.txt\n+++ new/src/main.txt\n",
    ];
    let encodings: [fn(&str) -> String; 3] = [
        |text| text.to_owned(),
        |text| text.replace('\n', "\r\n"),
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n")),
    ];
    let fixture = Fixture::new();
    for header in headers {
        for encode_patch in encodings {
            for encode_source in encodings {
                fixture.write_file("checkout/engine/src/main.txt", &encode_source(SOURCE));
                let copy = fixture.apply_patch(&encode_patch(&format!("{header}{HUNK}")));
                let text = read_copied_file(&copy.unwrap(), "src/main.txt");
                assert_eq!(text, Some(encode_source("one\n2\nthree\n")), "{header}");
                let original = fs::read_to_string(fixture.get_path("checkout/engine/src/main.txt"));
                assert_eq!(original.unwrap(), encode_source(SOURCE));
            }
        }
    }
}

#[test]
fn later_patch_starts_from_the_current_sources() {
    let fixture = Fixture::new();
    fixture.write_file("checkout/engine/old.txt", "old\n");
    let patch = format!(
        "diff --git a/engine/new.sh b/engine/new.sh\nnew file mode 100755\n--- /dev/null\n+++ b/engine/new.sh\n\
         @@ -0,0 +1 @@\n+new\n\
         diff --git a/engine/old.txt b/engine/old.txt\ndeleted file mode 100644\n--- a/engine/old.txt\n+++ /dev/null\n\
         @@ -1 +0,0 @@\n-old\n\
         diff --git a/engine/src/main.txt b/engine/src/moved.txt\nsimilarity index 70%\n\
         rename from engine/src/main.txt\nrename to engine/src/moved.txt\n\
         --- a/engine/src/main.txt\n+++ b/engine/src/moved.txt\n{HUNK}"
    );
    let names = ["new.sh", "old.txt", "src/main.txt", "src/moved.txt"];
    let list_existing = |copy: ProjectCopy| names.map(|it| read_copied_file(&copy, it).is_some());
    let copy = fixture.apply_patch(&patch).unwrap();
    // Nothing outside the checkout is reachable, so no build can write there.
    assert_eq!(read_copied_file(&copy, "../../library/main.txt"), None);
    assert_eq!(list_existing(copy), [true, false, false, true]);
    let copy = fixture.apply_patch(&format!("--- a/src/main.txt\n+++ b/src/main.txt\n{HUNK}"));
    assert_eq!(list_existing(copy.unwrap()), [false, true, true, false]);
}

#[test]
fn unusable_patch_is_refused_with_its_cause() {
    let fixture = Fixture::new();
    let link = fixture.get_path("checkout/engine/linked");
    std::os::unix::fs::symlink(fixture.get_path("library"), link).unwrap();
    let format_patch = |name: &str| format!("--- a/{name}\n+++ b/{name}\n{HUNK}");
    for (patch, expected) in [
        ("no diff\n".to_owned(), "no unified diff"),
        (format_patch("src/other.txt"), "no file"),
        (
            format_patch("src/main.txt").replace("-two", "-four"),
            "update the patch",
        ),
        (format_patch("../../library/main.txt"), "outside"),
        (format_patch("linked/main.txt"), "no file"),
    ] {
        let error = fixture.apply_patch(&patch).err().unwrap();
        assert!(error.contains(expected), "{error}");
    }
    let library = fs::read_to_string(fixture.get_path("library/main.txt"));
    assert_eq!(library.unwrap(), SOURCE);
}

#[test]
fn joined_formats_are_all_applied() {
    let fixture = Fixture::new();
    fixture.write_file("checkout/engine/query.sql", "-- old\nSELECT 1;\n");
    fixture.write_file("checkout/engine/run.sh", "");
    // The lines of the first hunk look like a file header.
    let git_diff = "diff --git a/engine/query.sql b/engine/query.sql\n--- a/engine/query.sql\n+++ b/engine/query.sql\n\
                    @@ -1 +1 @@\n--- old\n+++ new\n@@ -2 +2 @@\n-SELECT 1;\n+SELECT 2;\n";
    let mode_diff =
        "diff --git a/engine/run.sh b/engine/run.sh\nold mode 100644\nnew mode 100755\n";
    let plain_diff = format!("--- src/main.txt.orig\n+++ src/main.txt\n{HUNK}");
    let message = format!("From 1a Mon Sep 17 00:00:00 2001\nSubject: Fix\n\n{plain_diff}---\n");
    for parts in [
        [git_diff, &plain_diff, ""],
        [&plain_diff, git_diff, ""],
        [mode_diff, &plain_diff, git_diff],
        [&message, git_diff, &plain_diff],
    ] {
        let copy = fixture.apply_patch(&parts.concat()).unwrap();
        let texts = ["query.sql", "src/main.txt"].map(|it| read_copied_file(&copy, it).unwrap());
        assert_eq!(
            texts,
            ["++ new\nSELECT 2;\n", "one\n2\nthree\n"],
            "{parts:?}"
        );
    }
}

#[test]
fn diff_of_two_existing_files_changes_the_one_of_the_project() {
    let appending_hunk = "@@ -3 +3,2 @@\n three\n+four\n";
    for (hunk, expected) in [
        (HUNK, "one\n2\nthree\n"),
        (appending_hunk, "one\ntwo\nthree\nfour\n"),
    ] {
        for (original, modified, other_text) in [
            ("src/main.txt", "src/a.txt", expected),
            ("src/main.txt", "src/main.txt.new", expected),
            ("src/a.txt", "src/main.txt", SOURCE),
            ("src/main.txt.orig", "src/main.txt", SOURCE),
        ] {
            let fixture = Fixture::new();
            for name in [original, modified] {
                fixture.write_file(&format!("checkout/engine/{name}"), other_text);
            }
            fixture.write_file("checkout/engine/src/main.txt", SOURCE);
            let copy = fixture.apply_patch(&format!("--- {original}\n+++ {modified}\n{hunk}"));
            let text = read_copied_file(&copy.unwrap(), "src/main.txt");
            assert_eq!(text.unwrap(), expected, "{original} {modified}");
        }
    }
}

impl Fixture {
    /// As `make` does, the project's script rebuilds only an outdated artifact. It logs each one, and then runs `suffix`.
    fn with_absolute_artifact(files: &str, suffix: &str) -> Self {
        let fixture = Self::new();
        let script = format!(
            "[ '{0}' -nt src/main.txt ] || cp src/main.txt '{0}'; cat '{0}' >> '{0}.log'; {suffix}",
            fixture.get_path("artifact.txt").display()
        );
        fixture.write_file("checkout/engine/build.sh", &script);
        fixture.write_file(
            "checkout/engine/syncsim.toml",
            &format!("version = 1\ncommand = ['true']\nfiles = ['{files}']\nbuild_command = ['sh', 'build.sh']\n"),
        );
        fixture.write_file(
            "fix.patch",
            &format!("--- a/src/main.txt\n+++ b/src/main.txt\n{HUNK}"),
        );
        fixture
    }

    fn build_patched_project(&self) -> Result<(), String> {
        let result = crate::build_patched_copy(
            &self.get_path("checkout/engine"),
            &Patch::load(&self.get_path("fix.patch")).unwrap(),
            &self.get_path("cache"),
            &crate::CargoOptions::default(),
        );
        result.map(drop).map_err(|error| error.to_string())
    }

    fn build_plain_project(&self) -> Result<(), String> {
        let result = crate::build_plain_project(
            &self.get_path("checkout/engine"),
            Some(&self.get_path("cache")),
            crate::BuildTarget::Native,
            &crate::CargoOptions::default(),
        );
        result.map(drop).map_err(|error| error.to_string())
    }

    fn read_artifact_log(&self) -> String {
        fs::read_to_string(self.get_path("artifact.txt.log")).unwrap_or_default()
    }
}

const FIXED_SOURCE: &str = "one\n2\nthree\n";

#[test]
fn artifact_at_an_absolute_path_does_not_keep_the_fix() {
    // The missing file fails the build after its command, which must be reverted then too.
    let fixture = Fixture::with_absolute_artifact("absent", "");
    assert!(
        fixture
            .build_patched_project()
            .unwrap_err()
            .contains("absent")
    );
    assert_eq!(
        fixture.read_artifact_log(),
        format!("{FIXED_SOURCE}{SOURCE}")
    );
}

#[test]
fn plain_build_replaces_the_fix_if_the_reverted_build_has_failed() {
    // The script of the copy replaces itself, so that the reverted build fails before it writes the artifact.
    let suffix = "if grep -q 2 src/main.txt; then rm build.sh; echo 'exit 1' > build.sh; fi";
    let fixture = Fixture::with_absolute_artifact("src", suffix);
    fixture.build_patched_project().unwrap_err();
    fixture.build_plain_project().unwrap();
    assert_eq!(
        fixture.read_artifact_log(),
        format!("{FIXED_SOURCE}{SOURCE}")
    );
}

#[test]
fn plain_build_is_refused_while_a_tool_of_an_unfinished_patched_build_runs() {
    // The tool runs until the test or the fixture's cleanup deletes the log.
    let suffix = "if grep -q 2 src/main.txt; then rm build.sh; echo 'exit 1' > build.sh; \
                  log=$(cat log-path); (while [ -e \"$log\" ]; do sleep 0.02; done) >/dev/null 2>&1 & fi";
    let fixture = Fixture::with_absolute_artifact("src", suffix);
    let log_path = fixture.get_path("artifact.txt.log");
    fixture.write_file("checkout/engine/log-path", log_path.to_str().unwrap());
    fixture.build_patched_project().unwrap_err();
    let error = fixture.build_plain_project().unwrap_err();
    assert!(error.contains("wait for it or end it"), "{error}");
    fs::remove_file(log_path).unwrap();
    while let Err(error) = fixture.build_plain_project() {
        assert!(error.contains("wait for it or end it"), "{error}");
    }
    assert_eq!(fixture.read_artifact_log(), SOURCE);
}

#[test]
fn plain_build_waits_for_a_concurrent_patched_build() {
    // The pause lets a plain build without the lock see the fix. The result does not depend on its length.
    let fixture =
        Fixture::with_absolute_artifact("src", "if grep -q 2 src/main.txt; then sleep 1; fi");
    std::thread::scope(|scope| {
        let patched_build = scope.spawn(|| fixture.build_patched_project().unwrap());
        while fixture.read_artifact_log().is_empty() && !patched_build.is_finished() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        fixture.build_plain_project().unwrap();
    });
    assert_eq!(
        fixture.read_artifact_log(),
        format!("{FIXED_SOURCE}{SOURCE}{SOURCE}")
    );
}
