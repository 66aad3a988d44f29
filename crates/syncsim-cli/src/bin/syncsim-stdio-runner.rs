//! The runner of every engine that is a child process. `syncsim build` copies it into such builds.

syncsim::define_main!(child_process: syncsim_stdio::run_task);
