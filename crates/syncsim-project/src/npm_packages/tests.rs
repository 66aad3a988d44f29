//! Installations that a test writes by hand.

use serde_json::json;

use super::*;
use crate::bun_lock::differs_from_printed_lock;

struct Tree(tempfile::TempDir);

impl Tree {
    /// The checkout `current` has version 2.0.0 of `library`.
    fn create() -> Self {
        let tree = Self(tempfile::tempdir().unwrap());
        tree.write_project("current", "dependencies", "2.0.0");
        tree.install_library("current", "2.0.0");
        tree
    }

    fn write_json(&self, path: &str, value: Value) {
        let path = self.0.path().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, value.to_string()).unwrap();
    }

    fn write_project(&self, directory: &str, key: &str, range: &str) {
        self.write_json(&format!("{directory}/.git"), json!(null));
        let manifest = json!({key: {"library": range}});
        self.write_json(&format!("{directory}/package.json"), manifest);
    }

    fn write_lock_file(&self, path: &str, range: &str, entry: Value) {
        let root = json!({"dependencies": {"library": range}});
        self.write_json(
            path,
            json!({"packages": {"": root, "node_modules/library": entry}}),
        );
    }

    fn install_library(&self, directory: &str, version: &str) {
        let path = format!("{directory}/node_modules/library/package.json");
        self.write_json(&path, json!({"name": "library", "version": version}));
    }

    #[track_caller]
    fn assert_outdated(&self, directory: &str, expected: &[&str]) {
        let root = self.0.path().canonicalize().unwrap();
        let expected = BTreeSet::from_iter(expected.iter().map(|path| root.join(path)));
        assert_eq!(
            list_outdated_directories(&root.join(directory)).unwrap(),
            expected
        );
    }
}

#[test]
fn checkout_never_uses_the_packages_of_another() {
    let tree = Tree::create();
    tree.assert_outdated("current", &[]);
    tree.write_project("sibling", "dependencies", "1.0.0");
    tree.assert_outdated("current/../sibling", &["sibling"]);
    for key in DEPENDENCY_KEYS {
        tree.write_project("current/nested", key, "1.0.0");
        tree.assert_outdated("current/nested", &["current/nested"]);
    }
    tree.write_json("current/nested/engine/package.json", json!({}));
    tree.assert_outdated("current/nested/engine", &["current/nested"]);
    tree.install_library("current/nested", "1.0.0");
    tree.assert_outdated("current/nested/engine", &[]);
}

#[test]
fn changed_range_or_lock_file_needs_an_installation() {
    let tree = Tree::create();
    tree.write_project("current", "dependencies", "^3.0.0");
    tree.assert_outdated("current", &["current"]);
    let lock_path = "current/package-lock.json";
    tree.write_lock_file(lock_path, "^2.0.0", json!({"version": "2.0.0"}));
    tree.assert_outdated("current", &["current"]);
    tree.write_project("current", "dependencies", "^2.0.0");
    tree.assert_outdated("current", &[]);
    tree.write_lock_file(lock_path, "^2.0.0", json!({"version": "2.1.0"}));
    tree.assert_outdated("current", &["current"]);

    let create_entry = |integrity| json!({"version": "2.0.0", "integrity": integrity});
    let record_path = format!("current/{INSTALLATION_RECORD_PATH}");
    tree.write_lock_file(&record_path, "^2.0.0", create_entry("a"));
    tree.write_lock_file(lock_path, "^2.0.0", create_entry("a"));
    tree.assert_outdated("current", &[]);
    tree.write_lock_file(lock_path, "^2.0.0", create_entry("b"));
    tree.assert_outdated("current", &["current"]);
}

#[test]
fn member_of_a_workspace_uses_the_packages_of_its_root() {
    let tree = Tree::create();
    let manifest = json!({"name": "engine", "dependencies": {"library": "2.0.0"}});
    tree.write_json("current/engine/package.json", manifest);
    tree.assert_outdated("current/engine", &["current/engine"]);
    tree.write_json("current/package.json", json!({"workspaces": ["engine"]}));
    let link = tree.0.path().join("current/node_modules/engine");
    std::os::unix::fs::symlink("../engine", link).unwrap();
    tree.assert_outdated("current/engine", &[]);
    tree.install_library("current", "1.0.0");
    tree.assert_outdated("current/engine", &["current"]);
}

#[test]
fn absent_package_of_the_lock_file_is_not_replaced_by_an_outer_one() {
    let tree = Tree::create();
    tree.write_json("current/package.json", json!({"workspaces": ["engine"]}));
    tree.write_json("current/engine/package.json", json!({}));
    let write_lock_file = |directory: &str, path: &str| {
        let lock_file = json!({"packages": {path: {"version": "2.0.0"}}});
        tree.write_json(&format!("{directory}/package-lock.json"), lock_file);
    };
    write_lock_file("current", "node_modules/absent/node_modules/library");
    tree.assert_outdated("current/engine", &[]);
    write_lock_file("current", "engine/node_modules/library");
    tree.assert_outdated("current/engine", &["current"]);

    tree.write_json("current/nested/.git", json!(null));
    tree.write_json("current/nested/engine/package.json", json!({}));
    tree.write_json(
        "current/nested/package.json",
        json!({"workspaces": ["core"]}),
    );
    tree.assert_outdated("current/nested/engine", &["current/nested"]);
    tree.write_json("current/nested/package.json", json!({}));
    write_lock_file("current/nested", "node_modules/library");
    tree.assert_outdated("current/nested/engine", &["current/nested"]);
}

#[test]
fn packages_of_the_enclosing_application_are_checked() {
    let tree = Tree::create();
    tree.write_json("current/adapter/package.json", json!({}));
    tree.assert_outdated("current/adapter", &[]);
    tree.write_project("current", "dependencies", "3.0.0");
    tree.assert_outdated("current/adapter", &["current"]);
}

#[test]
fn installation_of_another_manager_is_never_changed() {
    let tree = Tree::create();
    let directory = tree.0.path().join("current");
    tree.write_project("current", "dependencies", "3.0.0");
    tree.write_json("current/node_modules/.modules.yaml", json!({}));
    let error = install_declared_packages(&directory).unwrap_err();
    assert!(error.to_string().contains("pnpm install"), "{error}");
    std::fs::write(
        directory.join("pnpm-lock.yaml"),
        "overrides:\n  library: 2.0.0\n",
    )
    .unwrap();
    tree.assert_outdated("current", &[]);
    std::fs::remove_dir_all(directory.join("node_modules")).unwrap();
    let error = install_declared_packages(&directory).unwrap_err();
    assert!(error.to_string().contains("pnpm install"), "{error}");
}

/// The files are those of Yarn 1.22, Yarn 4 and pnpm 9, without the fields that are not read.
#[test]
fn changed_specifier_or_lock_file_of_another_manager_needs_an_installation() {
    let yarn_1_record = r#"{"topLevelPatterns": ["library@file:a.tgz"], "lockfileEntries":
        {"library@file:a.tgz": "file:a.tgz#digest1", "ms@^2": "https://host/ms-2.1.3.tgz"}}"#;
    let yarn_1_lock = "\"library@file:a.tgz\":\n  version \"2.0.0\"\n  resolved \"file:a.tgz#digest1\"\n\n\
        ms@^2, ms@^2.1:\n  version \"2.1.3\"\n  resolved \"https://host/ms-2.1.3.tgz\"\n";
    let yarn_2_record = "__metadata: {version: 1}\n\"engine@workspace:.\": {}\n\
        \"library@file:a.tgz#digest1\": {}\n\"ms@virtual:37f9#npm:2.1.3\": {}\n";
    let yarn_2_lock = "__metadata: {version: 8}\n\
        \"engine@workspace:.\": {resolution: \"engine@workspace:.\", dependencies: {library: \"file:a.tgz\"}}\n\
        \"library@file:a.tgz\": {version: 2.0.0, resolution: \"library@file:a.tgz#digest1\"}\n\
        \"ms@npm:^2\": {version: 2.1.3, resolution: \"ms@npm:2.1.3\"}\n";
    let pnpm_lock = "importers: {.: {dependencies: {library: {specifier: 'file:a.tgz', version: 'file:a.tgz'}}}}\n\
        packages:\n  library@file:a.tgz: {resolution: {integrity: digest1}, dependencies: {ms: 2.1.3}}\n  ms@2.1.3: {}\n";
    let pnpm_records = [
        (PNPM_RECORD_PATH, "virtualStoreDir: ."),
        ("node_modules/lock.yaml", pnpm_lock),
    ];
    for (lock_name, lock, records) in [
        (
            "yarn.lock",
            yarn_1_lock,
            &[(YARN_1_RECORD_PATH, yarn_1_record)][..],
        ),
        (
            "yarn.lock",
            yarn_2_lock,
            &[(YARN_2_RECORD_PATH, yarn_2_record)],
        ),
        (PNPM_LOCK_NAME, pnpm_lock, &pnpm_records),
    ] {
        let tree = Tree::create();
        let write_file = |path: &str, text: &str| {
            std::fs::write(tree.0.path().join("current").join(path), text).unwrap();
        };
        for (path, text) in records {
            write_file(path, text);
        }
        for (specifier, (old_text, new_text), expected) in [
            ("file:a.tgz", ("", ""), &[][..]),
            ("file:b.tgz", ("", ""), &["current"]),
            ("file:b.tgz", ("a.tgz", "b.tgz"), &["current"]),
            ("file:a.tgz", ("digest1", "digest2"), &["current"]),
            ("file:a.tgz", ("2.1.3", "2.1.4"), &["current"]),
        ] {
            tree.write_project("current", "dependencies", specifier);
            write_file(lock_name, &lock.replace(old_text, new_text));
            tree.assert_outdated("current", expected);
        }
    }
}

impl Tree {
    fn write_link(&self, path: &str, target: &str) {
        let path = self.0.path().join(path);
        _ = std::fs::remove_dir_all(&path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(target, path).unwrap();
    }
}

#[test]
fn link_must_have_the_locked_target() {
    let tree = Tree::create();
    let create_link = |target| json!({"link": true, "resolved": target});
    let write_lock = |entry| tree.write_lock_file("current/package-lock.json", "2.0.0", entry);
    for directory in ["current/first", "current/second", "outside"] {
        tree.write_json(&format!("{directory}/package.json"), json!({}));
    }
    write_lock(create_link("first"));
    tree.assert_outdated("current", &["current"]);
    tree.write_link("current/node_modules/library", "../first");
    tree.write_lock_file(
        &format!("current/{INSTALLATION_RECORD_PATH}"),
        "2.0.0",
        create_link("first"),
    );
    tree.assert_outdated("current", &[]);
    for entry in [create_link("second"), json!({"version": "2.0.0"})] {
        write_lock(entry);
        tree.assert_outdated("current", &["current"]);
    }
    tree.write_link("current/node_modules/library", "../../outside");
    tree.assert_outdated("current", &[]);
}

#[test]
fn packages_of_a_linked_package_are_checked() {
    let tree = Tree::create();
    tree.write_json(
        "current/engine/package.json",
        json!({"dependencies": {"core": "file:../core"}}),
    );
    tree.write_json(
        "current/core/package.json",
        json!({"dependencies": {"library": "^2.0.0"}}),
    );
    tree.write_link("current/engine/node_modules/core", "../../core");
    tree.install_library("current/core", "2.0.0");
    for (version, expected) in [("2.0.0", &[][..]), ("2.1.0", &["current/core"])] {
        tree.write_lock_file(
            "current/core/package-lock.json",
            "^2.0.0",
            json!({"version": version}),
        );
        tree.assert_outdated("current/engine", expected);
    }
}

#[test]
fn project_that_is_no_member_of_the_workspace_has_its_own_packages() {
    let tree = Tree::create();
    tree.write_json(
        "current/package.json",
        json!({"workspaces": ["packages/*"]}),
    );
    for key in DEPENDENCY_KEYS {
        tree.write_json(
            "current/engine/package.json",
            json!({key: {"library": "3.0.0"}}),
        );
        tree.assert_outdated("current/engine", &["current/engine"]);
    }
}

#[test]
fn changed_override_or_optional_dependency_needs_an_installation() {
    let tree = Tree::create();
    let core = json!({"name": "core", "version": "1.0.0", "dependencies": {"library": "*"}});
    tree.write_json("current/node_modules/core/package.json", core);
    for (version, expected) in [("2.0.0", &[][..]), ("3.0.0", &["current"])] {
        for key in ["overrides", "optionalDependencies"] {
            let manifest = json!({"dependencies": {"core": "1.0.0"}, key: {"library": version}});
            tree.write_json("current/package.json", manifest);
            tree.assert_outdated("current", expected);
        }
    }
}

#[test]
fn project_of_yarn_2_is_recognized_by_its_lock_file() {
    let tree = Tree::create();
    tree.write_project("fresh", "dependencies", "1.0.0");
    let directory = tree.0.path().join("fresh");
    std::fs::write(
        directory.join(YARN_LOCK_NAME),
        "__metadata:\n  version: 8\n",
    )
    .unwrap();
    let error = install_declared_packages(&directory).unwrap_err();
    assert!(error.to_string().contains("nodeLinker"), "{error}");
}

#[test]
fn tag_of_another_manager_needs_no_installation() {
    let tree = Tree::create();
    tree.write_json(&format!("current/{PNPM_RECORD_PATH}"), json!({}));
    tree.write_project("current", "dependencies", "latest");
    tree.assert_outdated("current", &[]);
}

#[test]
fn changed_catalog_or_resolution_needs_an_installation() {
    let pnpm_lock = json!({"catalogs": {"default": {"library": {"specifier": "2.0.0"}}}, "overrides": {"ms": "2.0.0"}});
    let workspace =
        json!({"resolution": "engine@workspace:.", "dependencies": {"library": "catalog:"}});
    let yarn_lock =
        json!({"engine@workspace:.": workspace, "library@npm:2.0.0": {}, "ms@npm:2.0.0": {}});
    for (record_path, settings_name, lock_name, lock) in [
        (
            PNPM_RECORD_PATH,
            "pnpm-workspace.yaml",
            PNPM_LOCK_NAME,
            pnpm_lock,
        ),
        (YARN_2_RECORD_PATH, ".yarnrc.yml", YARN_LOCK_NAME, yarn_lock),
    ] {
        let tree = Tree::create();
        tree.write_json(&format!("current/{record_path}"), json!({}));
        tree.write_json(&format!("current/{lock_name}"), lock);
        for (catalog_range, resolution, expected) in [
            ("2.0.0", "2.0.0", &[][..]),
            ("2.1.0", "2.0.0", &["current"]),
            ("2.0.0", "2.1.0", &["current"]),
        ] {
            tree.write_json(
                &format!("current/{settings_name}"),
                json!({"catalog": {"library": catalog_range}}),
            );
            let manifest =
                json!({"dependencies": {"library": "catalog:"}, "resolutions": {"ms": resolution}});
            tree.write_json("current/package.json", manifest);
            tree.assert_outdated("current", expected);
        }
    }
}

/// The files are those of pnpm 9 and 10, without the fields that are not read.
#[test]
fn removed_package_of_pnpm_needs_an_installation_only_while_it_is_linked() {
    let tree = Tree::create();
    let create_dependencies = |name: &str, version: &str| json!({"dependencies": {name: {"specifier": version, "version": version}}});
    let importers = json!({".": create_dependencies("library", "2.0.0"), "other": {}});
    let lock = json!({"importers": importers, "snapshots": {"library@2.0.0": {}}});
    tree.write_json(&format!("current/{PNPM_LOCK_NAME}"), lock.clone());
    tree.write_json(&format!("current/{PNPM_RECORD_PATH}"), json!({}));
    let mut installed = lock;
    installed["snapshots"]["ms@2.1.3"] = json!({});
    tree.write_json("current/node_modules/.pnpm/lock.yaml", installed.clone());
    tree.assert_outdated("current", &[]);
    installed["importers"]["other"] = create_dependencies("ms", "2.1.3");
    tree.write_json("current/node_modules/.pnpm/lock.yaml", installed);
    tree.assert_outdated("current", &["current"]);
}

/// The lock file is that of Bun 1.3.
#[test]
fn changed_lock_file_of_bun_needs_an_installation() {
    let lock = r#"{
      "workspaces": {"": {"dependencies": {"library": "^2.0.0",},},},
      "packages": {
        "library": ["library@2.0.0", "", { "dependencies": { "ms": "^2" } }, "sha512-a"],
        "ms": ["ms@1.0.0", "", {}, "sha512-b"],
        "library/ms": ["ms@2.1.2", "", {}, "sha512-c"],
      }
    }"#;
    let tree = Tree::create();
    tree.write_project("current", "dependencies", "^2.0.0");
    let manifest_path = "current/node_modules/library/node_modules/ms/package.json";
    tree.write_json(manifest_path, json!({"name": "ms", "version": "2.1.2"}));
    for (old_text, new_text, expected) in [
        ("", "", &[][..]),
        ("@2.0.0", "@2.1.0", &["current"]),
        ("@2.1.2", "@2.1.3", &["current"]),
        ("^2.0.0", "^1.0.0", &["current"]),
    ] {
        let path = tree.0.path().join("current").join(BUN_LOCK_NAME);
        std::fs::write(path, lock.replace(old_text, new_text)).unwrap();
        tree.assert_outdated("current", expected);
    }
}

/// The text is what Bun 1.1 prints for `bun.lockb`.
#[test]
fn changed_binary_lock_file_of_bun_needs_an_installation() {
    let lock = "library@^2.0.0:\n  version \"2.0.0\"\n\n\"ms@npm:ms@^2\":\n  version \"2.1.2\"\n";
    let tree = Tree::create();
    tree.write_project("current", "devDependencies", "^2.0.0");
    let manifest = json!({"version": "2.0.0", "dependencies": {"alias": "npm:ms@^2"}});
    tree.write_json("current/node_modules/library/package.json", manifest);
    let manifest = json!({"name": "ms", "version": "2.1.2"});
    tree.write_json("current/node_modules/alias/package.json", manifest);
    let directory = tree.0.path().join("current");
    let changed_lock = lock.replace("2.1.2", "2.1.3");
    for (text, expected) in [
        (lock.to_owned(), false),
        (lock.replace("\"2.0.0", "\"2.1.0"), true),
        (format!("{lock}{changed_lock}"), false),
        (changed_lock, true),
    ] {
        assert_eq!(
            differs_from_printed_lock(&directory, &text),
            expected,
            "{text}"
        );
    }
    // No version of Bun can read this file, so nothing shows that the packages are current.
    tree.write_json(&format!("current/{BINARY_LOCK_NAME}"), json!(null));
    tree.assert_outdated("current", &["current"]);
}

/// The records are those that `pnpm --filter OTHER add` of pnpm 9 and 10 leaves after a change of the lock file.
#[test]
fn filtered_installation_of_pnpm_leaves_other_packages_outdated() {
    let create_lock = |version: &str, snapshots: Value| {
        let dependencies = json!({"library": {"specifier": "^2.0.0", "version": version}});
        json!({"importers": {".": {"dependencies": dependencies}}, "snapshots": snapshots})
    };
    let create_snapshots = |version| json!({"library@2.0.0": {"dependencies": {"ms": version}}});
    let current = create_snapshots("2.1.2");
    for (version, locked, installed, expected) in [
        ("2.0.0", &current, &current, &[][..]),
        ("2.0.0", &create_snapshots("2.1.3"), &current, &["current"]),
        (
            "2.0.0(ms@2.1.3)",
            &json!({"library@2.0.0(ms@2.1.3)": {}}),
            &current,
            &["current"],
        ),
        ("link:../library", &json!({}), &current, &["current"]),
        // `OTHER` has installed the new version too.
        (
            "2.1.0",
            &json!({"library@2.1.0": {}}),
            &json!({"library@2.1.0": {}}),
            &["current"],
        ),
    ] {
        let tree = Tree::create();
        tree.write_project("current", "dependencies", "^2.0.0");
        tree.write_json(&format!("current/{PNPM_RECORD_PATH}"), json!({}));
        for (path, snapshots) in [
            (PNPM_LOCK_NAME, locked),
            ("node_modules/.pnpm/lock.yaml", installed),
        ] {
            tree.write_json(
                &format!("current/{path}"),
                create_lock(version, snapshots.clone()),
            );
        }
        tree.assert_outdated("current", expected);
    }
}
