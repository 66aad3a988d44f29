//! Runs the design that `--engine-option design=NAME` selects on the row model.

syncsim::define_main!(syncsim_correct_engines::CorrectEngine<syncsim::model::rows::RowModel>);
