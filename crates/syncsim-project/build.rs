//! Compiles the Node addons that this crate embeds, and tells Cargo which files `include_dir!` embeds.

use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;

const HOST_DIRECTORY: &str = "../../hosts/javascript";

fn main() {
    for directory in ["src", "bundler", "addon", "write-tracker"] {
        println!("cargo::rerun-if-changed={HOST_DIRECTORY}/{directory}");
    }
    println!("cargo::rerun-if-changed={HOST_DIRECTORY}/../stdio/src/mailbox.rs");
    let output_directory = PathBuf::from(read_variable("OUT_DIR"));
    let tracker_path = output_directory.join("write-tracker.node");
    compile_addon("write-tracker", "write_tracker", &tracker_path);
    let addon_path = output_directory.join("huge-pages.so");
    let has_addon = read_variable("CARGO_CFG_TARGET_OS") == "linux"
        && read_variable("CARGO_CFG_TARGET_ENV") == "gnu"
        && ["x86_64", "aarch64"]
            .map(OsString::from)
            .contains(&read_variable("CARGO_CFG_TARGET_ARCH"));
    if has_addon {
        compile_addon("addon", "huge_pages", &addon_path);
    } else {
        std::fs::write(addon_path, []).expect("OUT_DIR is writable");
    }
}

fn read_variable(name: &str) -> OsString {
    env::var_os(name).unwrap_or_else(|| panic!("Cargo sets {name}"))
}

/// Stable Cargo cannot make a shared library an input of another crate.
fn compile_addon(directory: &str, crate_name: &str, output_path: &Path) {
    let mut command = Command::new(read_variable("RUSTC"));
    command.args(["--edition=2024", "--crate-type=cdylib"]);
    command.args(["--crate-name", crate_name]);
    command.args(["-Copt-level=2", "-Cpanic=abort", "-Cstrip=symbols"]);
    command.arg("--target").arg(read_variable("TARGET"));
    if let Some(linker) = env::var_os("RUSTC_LINKER") {
        command.arg(format!("-Clinker={}", linker.display()));
    }
    // The executable that loads an addon has the functions of Node-API.
    if read_variable("CARGO_CFG_TARGET_OS") == "macos" {
        command.arg("-Clink-arg=-Wl,-undefined,dynamic_lookup");
    }
    command.arg(format!("{HOST_DIRECTORY}/{directory}/src/lib.rs"));
    let status = command.arg("-o").arg(output_path).status();
    assert!(
        status.is_ok_and(|status| status.success()),
        "{command:?} failed"
    );
}
