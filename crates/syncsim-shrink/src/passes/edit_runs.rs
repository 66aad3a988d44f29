//! Replaces a run of edits with one bulk step, for failures that need a number of changes in an outbox, a
//! download or a history.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::contract::{ItemEffect, get_item_effect};
use syncsim_core::id::{ClientId, NotebookId, StepId};
use syncsim_core::plan::action::BulkEdit;
use syncsim_core::plan::{EditIntent, MAX_BULK_EDIT_COUNT, Plan};
use syncsim_core::time::VirtualDuration;

use super::bulk_counts::reduce_bulk_counts;
use crate::search::{Search, SearchResult};

/// Fewer edits are readable, and removing them singly is cheap.
const MIN_RUN_LENGTH: usize = 16;

type Author = (ClientId, NotebookId);

/// One way to repeat an edit of a run.
#[derive(Clone, Copy)]
struct Replacement {
    /// Whether the edit is a creation, for a failure that needs items. Otherwise it has the most frequent kind.
    is_creation: bool,
    /// Whether the edits keep the run's period, for a failure that needs round trips between them.
    is_spread: bool,
}

const REPLACEMENTS: [Replacement; 4] = [
    Replacement {
        is_creation: true,
        is_spread: false,
    },
    Replacement {
        is_creation: false,
        is_spread: false,
    },
    Replacement {
        is_creation: true,
        is_spread: true,
    },
    Replacement {
        is_creation: false,
        is_spread: true,
    },
];

pub(super) fn replace_edit_runs(search: &mut Search<'_>) -> SearchResult {
    if search.lacks_bulk_steps {
        return Ok(());
    }
    // Each accepted candidate has fewer steps, which bounds the loop.
    while let Some(author) = find_main_author(search.get_plan()) {
        // One author may stand in for all, as in a download. Otherwise only its own edits are replaced.
        let is_replaced = try_run(search, author, |edit| edit.notebook == author.1)?
            || try_run(search, author, |edit| get_author(edit) == author)?;
        if !is_replaced {
            break;
        }
        reduce_bulk_counts(search)?;
    }
    Ok(())
}

fn get_author(edit: &EditIntent) -> Author {
    (edit.client, edit.notebook)
}

fn find_most_frequent<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut counts = BTreeMap::<T, usize>::new();
    for value in values {
        *counts.entry(value).or_default() += 1;
    }
    let entry = counts.into_iter().min_by_key(|(_, count)| Reverse(*count));
    entry.map(|(value, _)| value)
}

fn find_main_author(plan: &Plan) -> Option<Author> {
    let edits = plan.steps.iter().filter_map(|step| step.action.get_edit());
    find_most_frequent(edits.map(get_author))
}

/// Returns true if a bulk step of `author` has replaced the edits that `is_in_run` selects.
fn try_run(
    search: &mut Search<'_>,
    author: Author,
    is_in_run: impl Fn(&EditIntent) -> bool,
) -> SearchResult<bool> {
    let witness = search.get_witness_step().map(|step| step.id);
    let ids = search.list_step_ids(|step| {
        Some(step.id) != witness && step.action.get_edit().is_some_and(&is_in_run)
    });
    if ids.len() < MIN_RUN_LENGTH {
        return Ok(false);
    }
    // The first edit stays, because it may create the item that the others change.
    let ids = BTreeSet::from_iter(ids.into_iter().skip(1));
    for replacement in REPLACEMENTS {
        if search.try_plan(|search| replace_run(search.get_plan(), &ids, author, replacement))? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn replace_run(
    plan: &Plan,
    ids: &BTreeSet<StepId>,
    author: Author,
    replacement: Replacement,
) -> Option<Plan> {
    let run: Vec<_> = plan
        .steps
        .iter()
        .filter(|step| ids.contains(&step.id))
        .collect();
    let edits = run
        .iter()
        .filter_map(|&step| Some((step, step.action.get_edit()?)));
    let own_edits: Vec<_> = edits
        .filter(|(_, edit)| get_author(edit) == author)
        .collect();
    let kinds = own_edits.iter().map(|(_, edit)| &edit.kind);
    let kind =
        find_most_frequent(kinds.filter(|kind| {
            !replacement.is_creation || get_item_effect(kind) == ItemEffect::Create
        }))?;
    let &(_, edit) = own_edits.iter().find(|(_, edit)| edit.kind == *kind)?;
    // The period in which edits queue up probably contains the median one.
    let (step, duration) = if replacement.is_spread {
        (own_edits[0].0, run.last()?.at - own_edits[0].0.at)
    } else {
        (own_edits[own_edits.len() / 2].0, VirtualDuration::ZERO)
    };
    let count: u32 = run.iter().map(|step| step.count_ids()).sum();
    let bulk = BulkEdit {
        edit: edit.clone(),
        count: count.min(MAX_BULK_EDIT_COUNT),
        duration,
    };
    let mut candidate = plan.clone();
    candidate
        .steps
        .retain(|other| other.id == step.id || !ids.contains(&other.id));
    candidate
        .steps
        .iter_mut()
        .find(|other| other.id == step.id)?
        .action = bulk.into();
    Some(candidate)
}
