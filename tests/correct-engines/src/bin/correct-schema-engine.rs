//! Runs the schema engine with delayed reads.

syncsim::define_main!(syncsim_correct_engines::ListEngine);
