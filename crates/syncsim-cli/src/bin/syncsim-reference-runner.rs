//! The runner of the reference engine, which `syncsim` finds beside its own executable.

syncsim::define_main!(select: syncsim_reference::run_task);
