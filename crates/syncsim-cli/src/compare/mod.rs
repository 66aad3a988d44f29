//! Compares the problems of two output directories.

mod campaign;
mod matching;
mod text;

pub use self::campaign::SavedCampaign;
pub use self::matching::match_problems;
pub use self::text::format_comparison;
