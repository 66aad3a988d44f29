//! `syncsim build`.

use std::io::Write;

use syncsim_project::{BuildTarget, build_project};
use syncsim_report::text::escape_control_characters;

use crate::arguments::{BuildArguments, Target};
use crate::campaign::encode_description;
use crate::engine::{Engine, add_engine_options, add_previous_engines};
use crate::error::{CliResult, ExitStatus};
use crate::output::{AtomicFile, check_output_path};
use crate::terminal::{disambiguate_path, print_line};

pub fn run_build(arguments: &BuildArguments) -> CliResult<ExitStatus> {
    // Creating the file first reports an unwritable path before a long compilation.
    check_output_path(&arguments.output)?;
    let mut file = AtomicFile::create_with_parents(&arguments.output)?;
    let target = match arguments.target {
        Target::Native => BuildTarget::Native,
        Target::Wasm => BuildTarget::Wasm,
    };
    let options = arguments.cargo.to_options();
    let build = build_project(
        &disambiguate_path(&arguments.project_directory),
        target,
        &options,
    )?;
    let build = add_previous_engines(build, &arguments.previous_engine, &options)?;
    let build = add_engine_options(build, &arguments.engine_options)?;
    let engine = std::thread::scope(|scope| {
        let writing = scope.spawn(|| {
            file.write_with(|writer| {
                build.write_to(writer)?;
                writer.flush()?;
                writer.get_ref().as_file().sync_data()
            })
        });
        let engine = Engine::start(build.clone(), None)?;
        writing
            .join()
            .expect("writing does not panic")
            .map(|()| engine)
    })?;
    let description = &engine.description;
    encode_description(description)?;
    file.commit()?;
    print_line(format_args!(
        "Wrote {}: engine {}, {}, {:.1} MiB, build {}",
        arguments.output.display(),
        escape_control_characters(&description.engine_name),
        escape_control_characters(&description.platform),
        build.count_bytes() as f64 / f64::from(1 << 20),
        build.get_digest(),
    ))?;
    Ok(ExitStatus::Success)
}
