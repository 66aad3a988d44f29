//! Tries small windows of a large plan: the steps of a few clients around the witness edit.
//!
//! Most failures need only what happened near their witness. A window costs about a hundredth of
//! the whole plan, while the first candidates of a removal cost as much as the plan itself.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::id::{ClientId, NotebookId, StepId};
use syncsim_core::plan::{Action, Plan, Step};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::choices::Choices;
use super::sampling::{NearMisses, add_amplifications, is_permanent};
use crate::candidate::{is_edit, map_gaps, retain_clients, retain_notebooks, truncate_plan};
use crate::search::{Search, SearchResult};
use crate::sizes::MAX_ACCEPTABLE_STEP_COUNT;

/// All windows together may use this multiple of the plan's work, so that a failure without a
/// small window costs little more than it would without this pass.
const BUDGET_FACTOR: u64 = 4;
const FIXED_STEP_COUNTS: [usize; 2] = [MAX_ACCEPTABLE_STEP_COUNT, 120];
const RANDOM_STEP_COUNTS: [usize; 4] = [MAX_ACCEPTABLE_STEP_COUNT, 72, 144, 288];
const MAX_RANDOM_WINDOW_COUNT: usize = 1_000;
/// So many random windows are plain parts of the plan. Only later ones are amplified, because an
/// added step could trigger another bug with the same symptom.
const PLAIN_WINDOW_COUNT: usize = 16;
const INITIAL_NEAR_MISS_COUNT: usize = 4;
/// A violation may name every client.
const MAX_WITNESS_CLIENT_COUNT: usize = 3;
/// The time that is left after the last step, for what that step causes.
const END_MARGIN: VirtualDuration = VirtualDuration::from_secs(120);

#[derive(Clone, Copy)]
struct Shape {
    step_count: usize,
    /// At least this many thirds of the steps are edits, if there are enough.
    edit_thirds: usize,
    /// The authors beside the witness's clients. With 0, a second client is still added.
    other_client_count: usize,
    has_other_items: bool,
    /// Whether the authors of the witness item precede those who only edit near the center.
    prefers_item_authors: bool,
    max_gap: VirtualDuration,
    center: VirtualTime,
    /// With a key, each distance is multiplied by a random power of two below 2 to this number.
    noise: Option<(RandomKey, u64)>,
    /// With a key, a random third of the fault kinds is omitted, since one may trigger another bug first.
    kind_key: Option<RandomKey>,
}

pub(super) fn find_failing_window(search: &mut Search<'_>) -> SearchResult {
    let plan_step_count = search.get_plan().steps.len();
    let max_step_count = plan_step_count / 2;
    if max_step_count < MAX_ACCEPTABLE_STEP_COUNT {
        return Ok(());
    }
    let budget = BUDGET_FACTOR * search.compute_best_work();
    let min_remaining_work = search.get_remaining_work().saturating_sub(budget);
    let above_timeout = search.contract.transport_timeout + search.contract.transport_timeout;
    let narrowest = Shape {
        step_count: 0,
        edit_thirds: 1,
        other_client_count: 0,
        has_other_items: false,
        prefers_item_authors: true,
        max_gap: above_timeout,
        center: find_center(search).unwrap_or(search.get_plan().barrier),
        noise: None,
        kind_key: None,
    };
    let fixed_step_counts = FIXED_STEP_COUNTS.into_iter();
    for step_count in fixed_step_counts.filter(|&count| count <= max_step_count) {
        for (other_client_count, has_other_items) in [(0, false), (2, false), (0, true)] {
            let shape = Shape {
                step_count,
                other_client_count,
                has_other_items,
                ..narrowest
            };
            if search.try_plan(|search| create_window(search, shape))? {
                return Ok(());
            }
        }
    }
    let mut near_misses = NearMisses::new(INITIAL_NEAR_MISS_COUNT);
    for index in 0..MAX_RANDOM_WINDOW_COUNT {
        if search.get_remaining_work() <= min_remaining_work {
            break;
        }
        let key = search.generate_random_key();
        let may_change_steps = index >= PLAIN_WINDOW_COUNT;
        let create_plan = |search: &Search<'_>| {
            let choices = &mut Choices::new(key);
            let mut window = create_random_window(search, key, choices)?;
            if may_change_steps && choices.draw_bool(75) {
                add_amplifications(search, &mut window, choices);
            }
            Some(window)
        };
        if search.try_plan(create_plan)?
            || may_change_steps && near_misses.try_near_miss(search, create_plan)?
        {
            break;
        }
    }
    Ok(())
}

/// `choices` derives from `key`.
pub(super) fn create_random_window(
    search: &Search<'_>,
    key: RandomKey,
    choices: &mut Choices,
) -> Option<Plan> {
    let steps = &search.get_plan().steps;
    let above_timeout = search.contract.transport_timeout + search.contract.transport_timeout;
    let [second, ten_minutes] = [1, 600].map(VirtualDuration::from_secs);
    // The fixed windows have tried the witness edit, so three of four are around the observation.
    let observation_time = search
        .get_observation_time()
        .filter(|_| key.derive_named("center").draw_below(4) < 3);
    let center = observation_time.or_else(|| find_center(search));
    let shape = Shape {
        step_count: (steps.len() / 2).min(choices.draw_element(&RANDOM_STEP_COUNTS)),
        edit_thirds: choices.draw_element(&[1, 2]),
        other_client_count: choices.draw_element(&[0, 0, 0, 2, 3, 4]),
        has_other_items: choices.draw_bool(67),
        prefers_item_authors: choices.draw_bool(67),
        max_gap: choices.draw_element(&[second, above_timeout, above_timeout, ten_minutes]),
        center: center.unwrap_or_else(|| choices.draw_element(steps).at),
        noise: Some((choices.draw_key(), choices.draw_element(&[1, 5, 9]))),
        kind_key: Some(key.derive_named("kinds")).filter(|it| it.draw_below(2) == 0),
    };
    create_window(search, shape)
}

/// Returns the time near which the cause probably is, unless nothing indicates one.
fn find_center(search: &Search<'_>) -> Option<VirtualTime> {
    let steps = &search.get_plan().steps;
    let find_last_item_edit = || steps.iter().rfind(|step| is_of_witness_item(search, step));
    if let Some(step) = search.get_witness_step().or_else(find_last_item_edit) {
        return Some(step.at);
    }
    // An execution that fails before the barrier, as a crash does, has run only the earlier edits.
    let executed_count = search.get_executed_edit_count() as usize;
    let mut later_edits = steps
        .iter()
        .filter(|step| is_edit(step))
        .skip(executed_count.max(1) - 1);
    let last_edit = later_edits.next()?;
    later_edits.next().map(|_| last_edit.at)
}

fn is_of_witness_item(search: &Search<'_>, step: &Step) -> bool {
    let edit = step.action.get_edit();
    edit.zip(search.get_witness().item)
        .is_some_and(|(edit, item)| step.id.0 == item.0 || edit.target == Some(item))
}

impl Shape {
    fn includes_kind(&self, step: &Step) -> bool {
        let is_drawn =
            |key: RandomKey| key.derive_named(step.action.get_kind_name()).draw_below(3) > 0;
        is_edit(step) || self.kind_key.is_none_or(is_drawn)
    }

    /// Returns the microseconds between the center and the period in which `step` acts, with noise.
    /// The second value orders the steps whose periods include the center.
    fn compute_distance(&self, step: &Step) -> (u64, u64) {
        let has_no_end = is_permanent(step)
            || matches!(
                step.action,
                Action::DriftClock(_)
                    | Action::ShiftClock(_)
                    | Action::ReadOnlyMember(_)
                    | Action::Subscribe(_)
            );
        let end = if has_no_end {
            u64::MAX
        } else {
            let durations = step.action.list_durations();
            durations.fold(step.at.0, |end, duration| end.saturating_add(duration.0))
        };
        let mut distance =
            step.at.0.saturating_sub(self.center.0) + self.center.0.saturating_sub(end);
        if let Some((key, bit_count)) = self.noise {
            // Without the added second, the noise could not move a step that includes the center.
            let factor = 1 << key.derive(step.id.0.into()).draw_below(bit_count);
            distance = distance.saturating_add(1_000_000).saturating_mul(factor);
        }
        (distance, step.at.0.abs_diff(self.center.0))
    }
}

fn create_window(search: &Search<'_>, shape: Shape) -> Option<Plan> {
    let plan = search.get_plan();
    let witness_edit = search
        .get_witness_step()
        .and_then(|it| it.action.get_edit());
    let notebook = search
        .get_witness()
        .notebook
        .or(witness_edit.map(|edit| edit.notebook));
    let clients = select_clients(search, shape, notebook);
    let is_selectable = |step: &&Step| {
        is_in_notebook(step, notebook)
            && shape.includes_kind(step)
            && step.action.list_clients().all(|it| clients.contains(&it))
    };
    let (edits, faults) = plan
        .steps
        .iter()
        .filter(is_selectable)
        .partition(|step| is_edit(step));
    let edits = rank_edits(search, shape, edits);
    let faults = rank_faults(shape, faults);
    let min_edit_count = edits.len().min(shape.step_count * shape.edit_thirds / 3);
    let fault_count = faults.len().min(shape.step_count - min_edit_count);
    let edits = edits.iter().take(shape.step_count - fault_count);
    let ids: BTreeSet<StepId> = edits
        .chain(&faults[..fault_count])
        .map(|step| step.id)
        .collect();

    let steps = plan.steps.iter().filter(|step| ids.contains(&step.id));
    let mut window = Plan {
        steps: steps.cloned().collect(),
        clients: plan.clients.clone(),
        topology: plan.topology.clone(),
        ..*plan
    };
    if let Some(notebook) = notebook {
        retain_notebooks(&mut window, |other| other == notebook);
    }
    retain_clients(&mut window, |client| clients.contains(&client.id));
    let last_time = window.steps.last()?.at;
    truncate_plan(&mut window, last_time + END_MARGIN);
    map_gaps(&mut window, |_, gap| gap.min(shape.max_gap));
    Some(window)
}

fn is_in_notebook(step: &Step, notebook: Option<NotebookId>) -> bool {
    let membership = step.action.as_kind().find_membership();
    membership
        .zip(notebook)
        .is_none_or(|((_, own), notebook)| own == notebook)
}

/// Returns the witness's clients and the authors of the edits that are closest to the center.
fn select_clients(
    search: &Search<'_>,
    shape: Shape,
    notebook: Option<NotebookId>,
) -> BTreeSet<ClientId> {
    let witness = search.get_witness();
    let named_clients = witness
        .clients
        .iter()
        .copied()
        .take(MAX_WITNESS_CLIENT_COUNT);
    let authors = search
        .get_witness_step()
        .into_iter()
        .flat_map(|step| step.action.list_clients());
    let mut clients = BTreeSet::from_iter(named_clients.chain(authors));
    let client_count = (clients.len() + shape.other_client_count).max(2);
    let steps = search.get_plan().steps.iter();
    let mut edits =
        Vec::from_iter(steps.filter(|step| is_edit(step) && is_in_notebook(step, notebook)));
    edits.sort_by_cached_key(|step| {
        let is_preferred = shape.prefers_item_authors && is_of_witness_item(search, step);
        (!is_preferred, shape.compute_distance(step))
    });
    for step in edits {
        let is_creation = witness.item.is_some_and(|item| item.0 == step.id.0);
        if clients.len() < client_count || is_creation && shape.other_client_count > 0 {
            clients.extend(step.action.list_clients());
        }
    }
    clients
}

/// Puts the witness edit and the creation of its item first, and then the closest edits.
fn rank_edits<'p>(search: &Search<'_>, shape: Shape, mut edits: Vec<&'p Step>) -> Vec<&'p Step> {
    let witness = search.get_witness();
    let required_ids = [
        witness.edit.map(|edit| edit.0),
        witness.item.map(|item| item.0),
    ];
    let is_required = |step: &Step| required_ids.contains(&Some(step.id.0));
    if !shape.has_other_items && witness.item.is_some() {
        edits.retain(|step| is_required(step) || is_of_witness_item(search, step));
    }
    edits.sort_by_cached_key(|step| (!is_required(step), shape.compute_distance(step)));
    edits
}

/// Puts the closest fault of each kind and node before the second of any, so that a frequent kind
/// cannot fill the window.
fn rank_faults(shape: Shape, mut faults: Vec<&Step>) -> Vec<&Step> {
    faults.sort_by_cached_key(|step| shape.compute_distance(step));
    let mut counts = BTreeMap::<_, usize>::new();
    let mut ranked_faults = Vec::from_iter(faults.into_iter().map(|step| {
        let kind = (step.action.get_kind_name(), step.action.find_node());
        let count = counts.entry(kind).or_default();
        *count += 1;
        let includes_center = shape.compute_distance(step).0 == 0;
        (if includes_center { 1 } else { *count }, step)
    }));
    ranked_faults.sort_by_key(|(rank, _)| *rank);
    ranked_faults.into_iter().map(|(_, step)| step).collect()
}
