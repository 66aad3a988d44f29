//! The runner of every engine that is a child process, and of every build with several engines.
//! `syncsim build` copies it into such builds.

syncsim::define_main!(
    child_process: syncsim_composite::run_task,
    prepare_server: syncsim_composite::prepare_server,
    prepare_task: syncsim_composite::prepare_task
);
