syncsim::define_main!(syncsim::runtime::AsyncAdapter<sqlite_rows::SqliteRows>);
