//! The runner that `syncsim build` makes of this package, such as for `--target wasm`.

syncsim::define_main!(select: syncsim_reference::run_task);
