//! The `syncsim` command.

fn main() {}
