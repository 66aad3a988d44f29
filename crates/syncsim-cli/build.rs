//! Embeds the files that `syncsim init` writes: each language's template, and the Rust SDK. The
//! SDK is on no registry, so an installed `syncsim` must carry its sources.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs};

use toml::{Table, Value};

const SDK_DIRECTORY: &str = "vendor/syncsim";

/// Each entry is a path in the new project and the file that has its content.
type FileList = Vec<(String, PathBuf)>;

fn main() {
    let crate_directory = PathBuf::from(env::var_os("CARGO_MANIFEST_DIR").expect("Cargo sets it"));
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    let root = crate_directory.join("../..");
    if env::var("CARGO_CFG_TARGET_OS").is_ok_and(|system| system == "linux")
        && env::var("CARGO_CFG_TARGET_ARCH").is_ok_and(|architecture| architecture != "x86_64")
    {
        // Its code addresses are then fixed even where a container forbids `personality`. On x86_64
        // the extraction fixes them, and only a position-independent runner can be embedded.
        println!("cargo::rustc-link-arg-bin=syncsim-reference-runner=-no-pie");
    }

    let mut rust_files = FileList::new();
    add_files(&mut rust_files, "", &crate_directory.join("templates/rust"));
    add_rust_sdk(&mut rust_files, &root, &output_directory);
    write_file_list(&output_directory.join("rust_project.rs"), rust_files);

    let mut app_files = FileList::new();
    let app_template = crate_directory.join("templates/react-native");
    add_files(&mut app_files, "", &app_template);
    write_file_list(&output_directory.join("react_native_project.rs"), app_files);

    let mut process_files = FileList::new();
    add_files(
        &mut process_files,
        "",
        &crate_directory.join("templates/process"),
    );
    write_file_list(&output_directory.join("process_project.rs"), process_files);

    for language in ["kotlin", "swift"] {
        let mut files = FileList::new();
        // The two share their server and their scenario.
        for name in [language, "phone"] {
            add_files(
                &mut files,
                "",
                &crate_directory.join("templates").join(name),
            );
        }
        write_file_list(
            &output_directory.join(format!("{language}_project.rs")),
            files,
        );
    }

    let mut typescript_files = FileList::new();
    add_files(
        &mut typescript_files,
        "",
        &root.join("hosts/javascript/template"),
    );
    write_file_list(
        &output_directory.join("typescript_project.rs"),
        typescript_files,
    );
}

/// Adds the file or directory tree `source`, if it exists.
fn add_files(files: &mut FileList, destination: &str, source: &Path) {
    if !source.exists() {
        return;
    }
    println!("cargo::rerun-if-changed={}", source.display());
    if source.is_file() {
        let destination = destination
            .trim_start_matches('/')
            .trim_end_matches(".template");
        return files.push((
            destination.replace("gitignore", ".gitignore"),
            source.to_owned(),
        ));
    }
    for entry in source.read_dir().expect("the source is readable") {
        let name = entry.expect("the source is readable").file_name();
        let name = name.to_str().expect("source file names are UTF-8");
        if !["node_modules", "target", "syncsim-output", ".syncsim"].contains(&name) {
            add_files(files, &format!("{destination}/{name}"), &source.join(name));
        }
    }
}

/// Adds the crate `syncsim`, the other crates for engine authors and their dependencies in this
/// workspace, as a workspace of libraries without tests.
fn add_rust_sdk(files: &mut FileList, root: &Path, output_directory: &Path) {
    let mut pending_names = vec![
        "syncsim".to_owned(),
        "syncsim-driver".to_owned(),
        "syncsim-relay".to_owned(),
        "syncsim-sqlite".to_owned(),
    ];
    let mut crate_names = BTreeSet::new();
    let add_manifest = |files: &mut FileList, destination: String, manifest: Table| {
        let path = output_directory.join(destination.replace('/', "_"));
        fs::write(&path, manifest.to_string()).expect("OUT_DIR is writable");
        files.push((destination, path));
    };
    while let Some(name) = pending_names.pop() {
        let directory = root.join("crates").join(&name);
        if !directory.exists() || !crate_names.insert(name.clone()) {
            continue;
        }
        let mut manifest = read_manifest(&directory.join("Cargo.toml"));
        remove_development_targets(&mut manifest);
        list_dependencies(&manifest, &mut pending_names);
        let destination = format!("{SDK_DIRECTORY}/crates/{name}");
        for name in ["src", "build.rs"] {
            add_files(
                files,
                &format!("{destination}/{name}"),
                &directory.join(name),
            );
        }
        add_manifest(files, format!("{destination}/Cargo.toml"), manifest);
    }
    let mut manifest = read_manifest(&root.join("Cargo.toml"));
    manifest.retain(|key, _| key == "workspace");
    manifest["workspace"]["members"] = Value::from(vec!["crates/*"]);
    let dependencies = manifest["workspace"]["dependencies"]
        .as_table_mut()
        .expect("it is a table");
    dependencies.retain(|name, value| value.get("path").is_none() || crate_names.contains(name));
    add_manifest(files, format!("{SDK_DIRECTORY}/Cargo.toml"), manifest);
}

fn read_manifest(path: &Path) -> Table {
    println!("cargo::rerun-if-changed={}", path.display());
    fs::read_to_string(path)
        .expect("the manifest is readable")
        .parse()
        .expect("the manifest is TOML")
}

fn remove_development_targets(manifest: &mut Table) {
    manifest
        .retain(|key, _| !["dev-dependencies", "bench", "bin", "example", "test"].contains(&key));
}

/// Appends the names of the dependencies, including those of single platforms.
fn list_dependencies(manifest: &Table, names: &mut Vec<String>) {
    let get_table = |key| {
        manifest
            .get(key)
            .and_then(Value::as_table)
            .into_iter()
            .flatten()
    };
    names.extend(get_table("dependencies").map(|(name, _)| name.clone()));
    for platform in get_table("target").filter_map(|(_, value)| value.as_table()) {
        list_dependencies(platform, names);
    }
}

fn write_file_list(path: &Path, mut files: FileList) {
    files.sort();
    let entries = files
        .iter()
        .map(|(destination, source)| format!("({destination:?}, include_str!({source:?})),\n"));
    fs::write(path, format!("&[\n{}]", entries.collect::<String>())).expect("OUT_DIR is writable");
}
