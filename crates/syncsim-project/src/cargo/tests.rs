use std::fs;

use super::*;

#[test]
fn checkouts_that_share_a_directory_get_their_own_executables() {
    for key in ["target-dir", "build-dir"] {
        let root = tempfile::tempdir().unwrap();
        let write_file = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        };
        write_file(".cargo/config.toml", &format!("build.{key} = 'shared'"));
        let names = ["current", "previous"];
        for name in names {
            let manifest = "[package]\nname = 'notes'\nedition = '2024'\n[workspace]";
            write_file(&format!("{name}/Cargo.toml"), manifest);
            let source = format!("fn main() {{ print!({name:?}) }}");
            write_file(&format!("{name}/src/main.rs"), &source);
        }
        for name in names.repeat(2) {
            let paths = build_executables(&root.path().join(name), &Default::default());
            let output = Command::new(&paths.unwrap()[0]).output().unwrap();
            assert_eq!(String::from_utf8_lossy(&output.stdout), name, "{key}");
        }
    }
}

#[test]
fn older_source_and_deletion_are_compiled_in_a_package_named_registry() {
    const SCRIPT_SOURCE: &str = r#"fn main() {
        println!("cargo:rerun-if-changed=migrations");
        println!("cargo:rustc-env=COUNT={}", std::fs::read_dir("migrations").unwrap().count());
    }"#;
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("registry");
    let reset_time = |path: &str| {
        let file = File::open(directory.join(path)).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    let write_file = |path: &str, text: &str| {
        fs::create_dir_all(directory.join(path).parent().unwrap()).unwrap();
        fs::write(directory.join(path), text).unwrap();
        reset_time(path);
    };
    let write_source = |name: &str| {
        let source = format!("fn main() {{ print!(\"{name} {{}}\", env!(\"COUNT\")) }}");
        write_file("src/main.rs", &source);
    };
    let read_output = || {
        let paths = build_executables(&directory, &Default::default()).unwrap();
        Command::new(&paths[0]).output().unwrap().stdout
    };
    write_file("Cargo.toml", "package.name = 'notes'\n[workspace]");
    write_file("build.rs", SCRIPT_SOURCE);
    write_file("migrations/1.sql", "");
    write_file("migrations/2.sql", "");
    write_source("first");
    assert_eq!(read_output(), b"first 2");
    write_source("second");
    assert_eq!(read_output(), b"second 2");
    fs::remove_file(directory.join("migrations/2.sql")).unwrap();
    reset_time("migrations");
    assert_eq!(read_output(), b"second 1");
}

#[test]
fn concurrent_build_with_other_features_replaces_no_executable_in_use() {
    let root = tempfile::tempdir().unwrap();
    let manifest = "package.name = 'notes'\nfeatures.batching = []\n[workspace]";
    let source = r#"fn main() { print!("{}", cfg!(feature = "batching")) }"#;
    fs::create_dir(root.path().join("src")).unwrap();
    fs::write(root.path().join("Cargo.toml"), manifest).unwrap();
    fs::write(root.path().join("src/main.rs"), source).unwrap();
    let build_engine = |all_features| {
        let options = CargoOptions {
            all_features,
            ..Default::default()
        };
        build_executables(root.path(), &options).unwrap()
    };
    let read_output = |paths: Executables| Command::new(&paths[0]).output().unwrap().stdout;
    assert_eq!(read_output(build_engine(true)), b"true");
    let executables = build_engine(false);
    std::thread::scope(|scope| {
        let other_build = scope.spawn(|| read_output(build_engine(true)));
        // The other build only has to link its cached executable.
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert_eq!(read_output(executables), b"false");
        assert_eq!(other_build.join().unwrap(), b"true");
    });
}

#[test]
fn source_with_an_older_modification_time_is_compiled() {
    let root = tempfile::tempdir().unwrap();
    let write_file = |path: &str, text: &str, seconds| {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, text).unwrap();
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
        fs::File::open(path).unwrap().set_modified(time).unwrap();
    };
    let write_library = |name: &str, seconds| {
        let source = format!("pub const NAME: &str = {name:?};");
        write_file("the library/src/lib.rs", &source, seconds);
    };
    let build_engine = || build_executables(&root.path().join("engine"), &Default::default());
    let read_name = || {
        Command::new(&build_engine().unwrap()[0])
            .output()
            .unwrap()
            .stdout
    };
    write_file(".cargo/config.toml", "build.target-dir = 'shared'", 1);
    write_file(
        "the library/Cargo.toml",
        "package.name = 'library'\n[workspace]",
        1,
    );
    let manifest =
        "package.name = 'notes'\ndependencies.library.path = '../the library'\n[workspace]";
    write_file("engine/Cargo.toml", manifest, 1);
    // The failed build compiles the library.
    write_library("first", 3);
    write_file("engine/src/main.rs", "fn main() { library::NAME }", 3);
    assert!(build_engine().is_err());
    write_library("older", 2);
    write_file(
        "engine/src/main.rs",
        "fn main() { print!(\"{}\", library::NAME) }",
        3,
    );
    assert_eq!(read_name(), b"older");
    write_library("equal", 2);
    assert_eq!(read_name(), b"equal");

    // Cargo detects a later time, so the other artifacts stay.
    let marker = build_engine().unwrap()[0].with_file_name("marker");
    fs::write(&marker, "").unwrap();
    write_library("later", u32::MAX.into());
    assert_eq!(read_name(), b"later");
    assert!(marker.exists());
}

#[test]
fn build_script_without_instructions_runs_after_each_change_of_its_package() {
    const SCRIPT_SOURCE: &str = r#"fn main() {
        let read_file = |name| std::fs::read_to_string(name).unwrap_or_default();
        println!("cargo:rustc-env=SCHEMA={}{}", read_file("1.sql"), read_file("2.sql"));
    }"#;
    for has_repository in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let write_file = |path: &str, text: &str, seconds| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, text).unwrap();
            let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
            fs::File::open(path).unwrap().set_modified(time).unwrap();
        };
        let build_engine = || build_executables(root.path(), &Default::default()).unwrap();
        let read_schema = || Command::new(&build_engine()[0]).output().unwrap().stdout;
        if has_repository {
            let mut command = Command::new("git");
            command.args(["init", "--quiet"]).arg(root.path());
            assert!(command.status().unwrap().success());
        }
        let main_source = r#"fn main() { print!("{}", env!("SCHEMA")) }"#;
        write_file(".gitignore", "target\nsyncsim-output", 2);
        write_file("Cargo.toml", "package.name = 'notes'\n[workspace]", 3);
        write_file("build.rs", SCRIPT_SOURCE, 2);
        write_file("src/main.rs", main_source, 2);
        write_file("1.sql", "a", 2);
        assert_eq!(read_schema(), b"a");
        write_file("1.sql", "b", 1);
        assert_eq!(read_schema(), b"b");
        write_file("2.sql", "c", 1);
        assert_eq!(read_schema(), b"bc");
        fs::remove_file(root.path().join("1.sql")).unwrap();
        assert_eq!(read_schema(), b"c");

        let read_link_time = || build_engine()[0].metadata().unwrap().modified().unwrap();
        let link_time = read_link_time();
        write_file("syncsim-output/summary.json", "{}", 1);
        assert_eq!(read_link_time(), link_time);
    }
}

#[test]
fn build_flags_apply_unless_a_target_table_matches() {
    for (setting, expected) in [
        ("", true),
        ("build.rustflags = ['--cfg=own']", true),
        ("target.'cfg(unix)'.rustflags = ['--cfg=own']", true),
        ("target.'cfg(not(unix))'.rustflags = ['--cfg=own']", false),
    ] {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join(".cargo")).unwrap();
        fs::write(root.path().join(".cargo/config.toml"), setting).unwrap();
        assert_eq!(
            uses_build_flags(root.path()).unwrap(),
            expected,
            "{setting}"
        );
    }
}

#[test]
fn wasm_build_keeps_the_configured_flags() {
    for setting in [
        "build.rustflags = ['--own-flag']",
        "build.rustflags = '--own-flag'",
        "target.wasm32-unknown-unknown.rustflags = ['--own-flag']",
        "target.'cfg(target_arch = \"wasm32\")'.rustflags = ['--own-flag']",
    ] {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [
            (".cargo/config.toml", setting),
            ("Cargo.toml", "package.name = 'notes'\n[workspace]"),
            ("src/main.rs", "fn main() {}"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let mut command = create_cargo_command(root.path(), BuildTarget::Wasm).unwrap();
        add_wasm_flags(&mut command, root.path()).unwrap();
        // The error for the unknown flag has the command line of rustc.
        command
            .args(["check", "--target", WASM_TARGET])
            .stderr(Stdio::piped());
        let error = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(
            error.contains("--own-flag") && error.contains("getrandom_backend"),
            "{error}"
        );
    }
}
