//! Sequence diagrams of shrunk failures, with one lane per process.
//!
//! `timeline` turns a trace into entries and finds the periodic traffic that changes nothing, `selection`
//! shortens a long trace, `layout` assigns coordinates, and the template `diagram.svg` draws them.

mod lanes;
mod layout;
mod selection;
mod timeline;

pub use self::layout::Diagram;
pub use self::timeline::Timeline;
