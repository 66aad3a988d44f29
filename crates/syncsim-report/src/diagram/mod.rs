//! Sequence diagrams of shrunk failures, with one lane per device.
//!
//! `timeline` turns a trace into entries and finds the periodic traffic that changes nothing,
//! `layout` assigns coordinates, and the template `diagram.svg` draws them.

mod layout;
mod timeline;

pub use self::layout::Diagram;
pub use self::timeline::Timeline;
