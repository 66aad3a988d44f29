//! The runner that `syncsim build` makes of this package, such as for `--target wasm`.

syncsim::define_main!(syncsim_reference::ReferenceEngine, name = "reference");
