//! The runner of the rich text engine.

syncsim::define_main!(syncsim_rich_text_example::RichTextEngine);
