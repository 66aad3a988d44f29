//! The edit kinds of the notebook, row and schema models that an engine gets only if its contract declares them.

use super::EditKind;

/// An edit kind that uses a model's edit type beyond what the default contract promises.
///
/// ```
/// # use syncsim_core::contract::{Contract, OptionalEditKind};
/// let mut contract = Contract::default();
/// contract.edit_kinds.insert(OptionalEditKind::ReaddTag.into());
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum OptionalEditKind {
    /// Adds one tag to a note if it is absent and removes it otherwise, so a removed tag returns
    /// and several clients add the same one.
    ReaddTag,
    /// Writes a title, parent, tag or column value that is already there.
    RewriteValue,
    /// Deletes a deleted note or row again, or removes a tag that the note lacks.
    DeleteAbsent,
    /// Writes a title or column value that is empty, long, looks like another type or resembles the
    /// current one, or any value with line ends, quotes and separators.
    WriteEdgeCase,
    /// Increments a counter by the same amount as its latest increment.
    RepeatIncrement,
    /// Writes a title or column value that contains U+0000, which ends a C string.
    WriteNul,
    /// Creates an item with the ID of one that was deleted.
    RecreateItem,
}

impl OptionalEditKind {
    /// Those of the notebook model, and of a schema.
    pub const NOTEBOOK_KINDS: [Self; 7] = [
        Self::ReaddTag,
        Self::RewriteValue,
        Self::DeleteAbsent,
        Self::WriteEdgeCase,
        Self::RepeatIncrement,
        Self::WriteNul,
        Self::RecreateItem,
    ];
    /// Those of the row model.
    pub const ROW_KINDS: [Self; 5] = [
        Self::RewriteValue,
        Self::DeleteAbsent,
        Self::WriteEdgeCase,
        Self::WriteNul,
        Self::RecreateItem,
    ];

    /// Returns the name in contracts, plans and a scenario's `custom_edit_weights`.
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::ReaddTag => "readd_tag",
            Self::RewriteValue => "rewrite_value",
            Self::DeleteAbsent => "delete_absent",
            Self::WriteEdgeCase => "write_edge_case",
            Self::RepeatIncrement => "repeat_increment",
            Self::WriteNul => "write_nul",
            Self::RecreateItem => "recreate_item",
        }
    }

    /// Returns the default kinds that this kind varies, and how many times rarer than them it is.
    pub fn get_relative_frequency(self) -> (&'static [EditKind], u64) {
        match self {
            Self::ReaddTag => (&[EditKind::SetTag], 2),
            Self::RewriteValue => (
                &[EditKind::SetTitle, EditKind::MoveNote, EditKind::UpdateRow],
                8,
            ),
            Self::DeleteAbsent | Self::RecreateItem => {
                (&[EditKind::DeleteNote, EditKind::DeleteRow], 2)
            }
            Self::WriteEdgeCase => (
                &[
                    EditKind::SetTitle,
                    EditKind::SetTag,
                    EditKind::InsertText,
                    EditKind::UpdateRow,
                ],
                20,
            ),
            Self::RepeatIncrement => (&[EditKind::IncrementCounter], 4),
            Self::WriteNul => (&[EditKind::SetTitle, EditKind::UpdateRow], 40),
        }
    }

    /// Returns what `kind` means to a built-in model. An engine's own model may reuse the name.
    pub fn from_edit_kind(kind: &EditKind) -> Option<Self> {
        let EditKind::Custom(name) = kind else {
            return None;
        };
        (Self::NOTEBOOK_KINDS.into_iter()).find(|kind| kind.get_name() == name)
    }
}

impl From<OptionalEditKind> for EditKind {
    fn from(kind: OptionalEditKind) -> Self {
        Self::Custom(kind.get_name().into())
    }
}
