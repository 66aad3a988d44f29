//! The edit kinds that each built-in model offers.

use std::collections::BTreeSet;

use super::Model;
use super::notebook::NotebookModel;
use super::rich_text::RichTextModel;
use super::rows::RowModel;
use super::schema::SchemaModel;
use crate::contract::schema::Schema;
use crate::contract::{EditKind, OptionalEditKind};

impl EditKind {
    /// Returns every edit kind, default or optional, of the model whose [`Model::NAME`] is
    /// `model_name`. It is empty for a model that is not built in, and lacks the kinds of a schema.
    pub fn list_model_kinds(model_name: &str) -> BTreeSet<Self> {
        let (default_kinds, optional_kinds): (&[Self], &[OptionalEditKind]) = match model_name {
            NotebookModel::NAME => (&Self::NOTEBOOK_KINDS, &OptionalEditKind::NOTEBOOK_KINDS),
            RowModel::NAME => (&Self::ROW_KINDS, &OptionalEditKind::ROW_KINDS),
            SchemaModel::NAME | RichTextModel::NAME => (&[], &OptionalEditKind::NOTEBOOK_KINDS),
            _ => (&[], &[]),
        };
        let optional_kinds = optional_kinds.iter().map(|&kind| kind.into());
        default_kinds
            .iter()
            .cloned()
            .chain(optional_kinds)
            .collect()
    }
}

impl Schema {
    /// Returns the edit kinds of this schema in the model whose [`Model::NAME`] is `model_name`.
    pub fn list_model_kinds(&self, model_name: &str) -> BTreeSet<EditKind> {
        if model_name == RichTextModel::NAME {
            self.list_rich_text_edit_kinds()
        } else {
            self.list_edit_kinds()
        }
    }
}
