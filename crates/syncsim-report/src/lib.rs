//! The outputs of a campaign: `summary.json`, `junit.xml`, `report.html`, and the text that
//! `replay` and `trace` print. This crate only formats; it executes nothing and opens no file.
//!
//! Every string that comes from an engine is untrusted. It passes through
//! [`text::escape_control_characters`] and then through the escaping of the output format.

pub mod comparison;
pub mod diagram;
pub mod excused;
pub mod explanation;
pub mod group;
pub mod history;
pub mod html;
pub mod idle_timers;
pub mod junit;
pub mod line_coverage;
mod payload_text;
mod postgres_text;
pub mod problem;
pub mod shared_code;
pub mod stream_text;
pub mod summary;
pub mod text;
pub mod timeline;
pub mod trace_annotation;
pub mod trace_json;
pub mod trace_text;
pub mod untested;
