//! The runner of the reference engine, which `syncsim` finds beside its own executable.

syncsim::define_main!(syncsim_reference::ReferenceEngine, name = "reference");
