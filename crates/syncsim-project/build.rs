//! Compiles the Node addon that this crate embeds, and tells Cargo which files `include_dir!` embeds.

use std::env;
use std::ffi::OsString;
use std::path::Path;
use std::process::Command;

const HOST_DIRECTORY: &str = "../../hosts/javascript";

fn main() {
    for directory in ["src", "bundler", "addon"] {
        println!("cargo::rerun-if-changed={HOST_DIRECTORY}/{directory}");
    }
    let addon_path = Path::new(&read_variable("OUT_DIR")).join("huge-pages.so");
    let has_addon = read_variable("CARGO_CFG_TARGET_OS") == "linux"
        && read_variable("CARGO_CFG_TARGET_ENV") == "gnu"
        && ["x86_64", "aarch64"]
            .map(OsString::from)
            .contains(&read_variable("CARGO_CFG_TARGET_ARCH"));
    if has_addon {
        compile_addon(&addon_path);
    } else {
        std::fs::write(addon_path, []).expect("OUT_DIR is writable");
    }
}

fn read_variable(name: &str) -> OsString {
    env::var_os(name).unwrap_or_else(|| panic!("Cargo sets {name}"))
}

/// Stable Cargo cannot make a shared library an input of another crate.
fn compile_addon(output_path: &Path) {
    let mut command = Command::new(read_variable("RUSTC"));
    command.args([
        "--edition=2024",
        "--crate-type=cdylib",
        "--crate-name=huge_pages",
    ]);
    command.args(["-Copt-level=s", "-Cpanic=abort", "-Cstrip=symbols"]);
    command.arg("--target").arg(read_variable("TARGET"));
    if let Some(linker) = env::var_os("RUSTC_LINKER") {
        command.arg(format!("-Clinker={}", linker.display()));
    }
    command.arg(format!("{HOST_DIRECTORY}/addon/src/lib.rs"));
    let status = command.arg("-o").arg(output_path).status();
    assert!(
        status.is_ok_and(|status| status.success()),
        "{command:?} failed"
    );
}
