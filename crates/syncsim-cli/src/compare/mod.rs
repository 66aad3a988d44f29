//! Compares the problems of two output directories.

mod campaign;
mod matching;
mod regressions;
mod repeated;
mod text;

pub use self::campaign::SavedCampaign;
pub use self::matching::match_problems;
pub use self::repeated::RepeatedFailures;
pub use self::text::format_comparison;
