//! The previous version of the engine, whose notes have no counter.
//!
//! Both versions share their storage and message formats. The previous one stores the operations of
//! a field that it does not know like any others, and does not show that field. So the newer one
//! finds them on its disk after an upgrade.

use syncsim::model::notebook::{Note, NoteEdit};
use syncsim::{Context, PreviousVersion};

/// Returns the contract's previous versions.
pub(crate) fn list_previous_versions() -> Vec<PreviousVersion> {
    vec![PreviousVersion {
        missing_fields: ["counter".to_owned()].into(),
        ..PreviousVersion::default()
    }]
}

/// The version that one process runs.
#[derive(Clone, Copy)]
pub(crate) struct Version {
    pub has_counter: bool,
}

impl Version {
    pub fn from_context(context: &Context<'_>) -> Self {
        Self {
            has_counter: context.get_version_age() == 0,
        }
    }

    pub fn check_edit(self, context: &mut Context<'_>, edit: &NoteEdit) {
        let is_known = self.has_counter || !matches!(edit, NoteEdit::IncrementCounter { .. });
        context.assert_always("a version gets only the edits that it knows", is_known);
    }

    /// Removes what this version does not show.
    #[inline]
    pub fn hide_unknown_fields<'a>(self, notes: impl IntoIterator<Item = &'a mut Note>) {
        if !self.has_counter {
            notes.into_iter().for_each(|note| note.counter = 0);
        }
    }
}
