//! The history of the one tag that edits add to a note and remove from it any number of times.
//!
//! Its presence is a register, so of a concurrent addition and removal the engine may keep either.

use crate::id::EditId;
use crate::model::history::{
    FailureKind, ReadSemantics, Register, Report, Resolution, WriteOrder, quote_text,
};

/// The tag of the edit kind `readd_tag`. Every other tag is added once.
pub const SHARED_TAG: &str = "starred";

pub(super) fn create_register(creation: EditId) -> Register<bool> {
    Register::with_read_semantics(creation, false, |&is_present| {
        if is_present {
            ReadSemantics::Exact
        } else {
            ReadSemantics::Blank
        }
    })
}

pub(super) fn check_presence(register: &Register<bool>, is_present: bool, report: &mut Report<'_>) {
    let tag = || quote_text(SHARED_TAG);
    let reason = report.describe_order();
    match WriteOrder::new(register).resolve_value(&is_present, report) {
        Resolution::Valid => {}
        Resolution::Unknown => report.add(FailureKind::UnknownValue, &[], || {
            format!("it has the tag {}, which no edit added to it", tag())
        }),
        Resolution::Rejected(edit) => report.add(FailureKind::RejectedEdit, &[edit], || {
            format!("it has the tag {}, but {edit} was rejected", tag())
        }),
        Resolution::Stale {
            writer,
            superseding,
        } if is_present => {
            let edit = superseding.edit;
            report.add(FailureKind::ResurrectedValue, &[edit, writer], || {
                format!(
                    "it has the tag {} from {writer}, but {edit} removed it {reason}",
                    tag()
                )
            });
        }
        Resolution::Stale {
            writer,
            superseding,
        } => {
            let edit = superseding.edit;
            report.add(FailureKind::MissingEdit, &[edit, writer], || {
                format!(
                    "it lacks the tag {}, as it did after {writer}, but {edit} added it {reason}",
                    tag()
                )
            });
        }
    }
}
