syncsim::define_main!(syncsim_schema_example::TaskEngine);
