//! `include_dir!` does not tell Cargo which files it embeds.

fn main() {
    for directory in ["src", "bundler"] {
        println!("cargo::rerun-if-changed=../../hosts/javascript/{directory}");
    }
}
