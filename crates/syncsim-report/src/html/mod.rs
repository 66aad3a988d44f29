//! `report.html`, `compare.html` and the page of `history`. Each is one page that needs no network and no other file.

mod campaign;
mod comparison;
mod history;
mod plan_detail;
mod prose;
mod timeline_chart;
mod verdict_index;

pub use self::campaign::{ReportDetails, describe_containment, write_html_report};
pub use self::comparison::write_html_comparison;
pub use self::history::write_html_history;
pub use self::plan_detail::{DiagramError, PlanDetail};
pub use self::verdict_index::{VerdictClass, VerdictIndex};
