//! Builds a short plan in which a few clients edit often, and faults of the best plan follow their edits.
//!
//! A subset of a large plan keeps its density, so it has a race as seldom for each event as that
//! plan. A dense plan has many more faults for each event, and no idle client. The constants are
//! from the hit rates in journal/subsearches.md.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::distribution::Distribution;
use syncsim_core::id::{ClientId, ItemId, NodeId, NotebookId, StepId};
use syncsim_core::index::ProcessIndex;
use syncsim_core::plan::action::{Tab, TabChange};
use syncsim_core::plan::{Action, EditIntent, Plan, Step};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::selection::is_permanent;
use crate::candidate::{is_edit, is_keyed_fault, retain_clients, retain_notebooks};
use crate::passes::choices::Choices;
use crate::passes::witness::list_witness_clients;
use crate::search::Search;

const CLIENT_COUNTS: [usize; 3] = [2, 4, 6];
const EDIT_COUNTS: [u32; 3] = [24, 48, 96];
/// The gaps between two edits are between a thirtieth and three times one of these.
const GAP_MILLIS: [u64; 3] = [200, 600, 2_000];
/// The share of the edits that have the witness edit's kind.
const WITNESS_PERCENTS: [u32; 3] = [0, 50, 95];
/// The share of the updates that change the first item.
const FIRST_ITEM_PERCENTS: [u32; 2] = [30, 100];
/// The share of the gaps that exceed the transport timeout.
const LONG_GAP_PERCENTS: [u32; 2] = [0, 10];
/// The share of the fault classes that a plan has. Any of them may trigger another bug first.
const CLASS_PERCENTS: [u32; 3] = [50, 100, 100];
/// A class has at most one fault for so many edits, and one more.
const EDITS_PER_FAULT: [u32; 2] = [6, 24];
/// A fault lasts at most this multiple of the plan's value of `GAP_MILLIS`.
const DURATION_FACTORS: [u64; 2] = [4, 16];
const FAULT_OFFSET: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_millis(2),
    VirtualDuration::from_secs(2),
);
/// The draws of authors may repeat one, so they are bounded.
const MAX_AUTHOR_DRAW_COUNT: usize = 16;

struct DensePlan<'s, 'a> {
    search: &'s Search<'a>,
    choices: &'s mut Choices,
    notebook: NotebookId,
    clients: Vec<ClientId>,
    /// The processes of each client that the best plan's steps select. It is empty in a plan without tabs.
    processes: BTreeMap<ClientId, Vec<ProcessIndex>>,
    gap: VirtualDuration,
    steps: Vec<Step>,
    barrier: VirtualTime,
}

/// Returns a plan of at most `max_step_count` steps, or `None` if the witness's notebook has no edit.
pub(super) fn create_dense_plan(
    search: &Search<'_>,
    max_step_count: usize,
    choices: &mut Choices,
) -> Option<Plan> {
    let best = search.get_plan();
    let mut edits = Vec::from_iter(best.steps.iter().filter_map(|step| step.action.get_edit()));
    let witness_edit = search
        .get_witness_step()
        .and_then(|it| it.action.get_edit());
    let notebook = search
        .get_witness()
        .notebook
        .or(witness_edit.map(|edit| edit.notebook))
        .or_else(|| (!edits.is_empty()).then(|| choices.draw_element(&edits).notebook))?;
    edits.retain(|edit| edit.notebook == notebook);
    if edits.is_empty() {
        return None;
    }
    let mut dense = DensePlan {
        search,
        notebook,
        clients: select_clients(search, notebook, &edits, choices),
        processes: BTreeMap::new(),
        gap: VirtualDuration::from_millis(choices.draw_element(&GAP_MILLIS)),
        steps: Vec::new(),
        barrier: VirtualTime::default(),
        choices,
    };
    if dense.choices.draw_bool(67) {
        dense.open_tabs();
    }
    let edit_count = dense.choices.draw_element(&EDIT_COUNTS);
    let edit_times = dense.add_edits(&edits, edit_count.min(max_step_count.div_ceil(2) as u32));
    if dense.choices.draw_bool(25) {
        dense.add_permanent_steps();
    }
    dense.add_faults(&edit_times, max_step_count);
    Some(dense.into_plan())
}

/// Returns most of the witness's clients, and authors in proportion to their edits.
fn select_clients(
    search: &Search<'_>,
    notebook: NotebookId,
    edits: &[&EditIntent],
    choices: &mut Choices,
) -> Vec<ClientId> {
    let client_count = choices.draw_element(&CLIENT_COUNTS);
    let mut named_clients = Vec::from_iter(list_witness_clients(search).into_iter().take(3));
    named_clients
        .retain(|&client| search.get_plan().is_member(client, notebook) && choices.draw_bool(75));
    let authors = (0..MAX_AUTHOR_DRAW_COUNT).map(|_| choices.draw_element(edits).client);
    let mut clients = BTreeSet::new();
    for client in named_clients.into_iter().chain(authors) {
        if clients.len() < client_count {
            clients.insert(client);
        }
    }
    Vec::from_iter(clients)
}

impl DensePlan<'_, '_> {
    fn add_step(
        &mut self,
        at: VirtualTime,
        action: Action,
        process: Option<ProcessIndex>,
    ) -> StepId {
        let id = StepId(self.search.get_next_step_id().0 + self.steps.len() as u32);
        let end = action.list_durations().fold(at, |end, it| end + it);
        self.barrier = self.barrier.max(end);
        self.steps.push(Step {
            id,
            at,
            action,
            process,
        });
        id
    }

    fn has_clients_of(&self, step: &Step) -> bool {
        let mut clients = step.action.list_clients();
        clients.all(|client| self.clients.contains(&client))
    }

    /// Opens the tabs that the best plan opens, at time 0.
    fn open_tabs(&mut self) {
        let mut tabs = BTreeMap::new();
        for step in &self.search.get_plan().steps {
            if let (Some(NodeId::Client(client)), Some(process)) =
                (step.action.find_node(), step.process)
                && self.clients.contains(&client)
            {
                let is_opening =
                    matches!(step.action, Action::Tab(tab) if tab.change == TabChange::Open);
                *tabs.entry((client, process)).or_insert(false) |= is_opening;
            }
        }
        for ((client, process), is_opened) in tabs {
            self.processes.entry(client).or_default().push(process);
            if is_opened {
                let change = TabChange::Open;
                let action = Action::Tab(Tab { client, change });
                self.add_step(VirtualTime::default(), action, Some(process));
            }
        }
    }

    fn draw_process(&mut self, node: Option<NodeId>) -> Option<ProcessIndex> {
        let NodeId::Client(client) = node? else {
            return None;
        };
        let processes = self.processes.get(&client)?;
        Some(self.choices.draw_element(processes))
    }

    /// Adds `edit_count` edits like `templates`, of which the first is a creation. Returns their times and authors.
    fn add_edits(
        &mut self,
        templates: &[&EditIntent],
        edit_count: u32,
    ) -> Vec<(VirtualTime, ClientId)> {
        let search = self.search;
        let witness_edit = search
            .get_witness_step()
            .and_then(|it| it.action.get_edit());
        let item_step =
            (search.get_witness().item).and_then(|it| search.get_plan().find_step(StepId(it.0)));
        let creation = item_step
            .and_then(|step| step.action.get_edit())
            .or(templates.iter().copied().find(|it| it.target.is_none()));
        let witness_percent = self.choices.draw_element(&WITNESS_PERCENTS);
        let first_item_percent = self.choices.draw_element(&FIRST_ITEM_PERCENTS);
        let long_gap_percent = self.choices.draw_element(&LONG_GAP_PERCENTS);
        let timeout = search.contract.transport_timeout;
        let gaps = Distribution::LogUniform(
            VirtualDuration(self.gap.0 / 30),
            VirtualDuration(self.gap.0 * 3),
        );
        let mut items = Vec::new();
        let mut edit_times = Vec::new();
        let mut time = VirtualTime::default() + VirtualDuration::from_secs(1);
        for _ in 0..edit_count {
            let drawn_edit = self.choices.draw_element(templates);
            let template = if items.is_empty() {
                creation
            } else {
                witness_edit.filter(|_| self.choices.draw_bool(witness_percent))
            };
            let template = template.unwrap_or(drawn_edit);
            let target = (template.target.is_some() && !items.is_empty()).then(|| {
                if self.choices.draw_bool(first_item_percent) {
                    items[0]
                } else {
                    self.choices.draw_element(&items)
                }
            });
            let client = self.choices.draw_element(&self.clients);
            let edit = EditIntent {
                client,
                notebook: self.notebook,
                target,
                selector: drawn_edit.selector,
                ..template.clone()
            };
            let process = self.draw_process(Some(NodeId::Client(client)));
            let id = self.add_step(time, Action::Edit(edit), process);
            if target.is_none() {
                items.push(ItemId(id.0));
            }
            edit_times.push((time, client));
            time = time + self.choices.draw_value(&gaps);
            if self.choices.draw_bool(long_gap_percent) {
                time = time + timeout + timeout;
            }
        }
        self.barrier = self.barrier.max(time);
        edit_times
    }

    fn add_permanent_steps(&mut self) {
        for step in &self.search.get_plan().steps {
            if is_permanent(step) && self.has_clients_of(step) && self.choices.draw_bool(75) {
                self.add_step(VirtualTime::default(), step.action.clone(), step.process);
            }
        }
    }

    /// Draws faults by class, so that a rare kind is as frequent as any other.
    fn add_faults(&mut self, edit_times: &[(VirtualTime, ClientId)], max_step_count: usize) {
        let mut classes = BTreeMap::<_, Vec<&Step>>::new();
        for step in &self.search.get_plan().steps {
            // These mean something only for their own clients.
            let is_transferable = step.action.as_kind().find_membership().is_none()
                && step.action.list_clients().count() <= 1
                && !matches!(step.action, Action::Tab(_) | Action::Upgrade(_));
            if !(is_edit(step) || is_keyed_fault(step) || is_permanent(step))
                && (is_transferable || self.has_clients_of(step))
            {
                let is_on_backend = step.action.find_node() == Some(NodeId::Backend);
                let class = (step.action.get_kind_name(), is_on_backend);
                classes.entry(class).or_default().push(step);
            }
        }
        let class_percent = self.choices.draw_element(&CLASS_PERCENTS);
        let max_count = 1 + edit_times.len() as u32 / self.choices.draw_element(&EDITS_PER_FAULT);
        let mut faults = Vec::new();
        for steps in classes.values() {
            // A client joins once, and repeated changes of a clock would add up to more than the seed had.
            let action = &steps[0].action;
            let is_single = action.as_kind().delays_first_start()
                || matches!(
                    action,
                    Action::ShiftClock(_) | Action::DriftClock(_) | Action::Upgrade(_)
                );
            let counts = Distribution::Uniform(1, if is_single { 1 } else { max_count });
            if self.choices.draw_bool(class_percent) {
                for _ in 0..self.choices.draw_value(&counts) {
                    faults.push((self.choices.draw_key(), self.choices.draw_element(steps)));
                }
            }
        }
        // The random keys select the faults that fit.
        faults.sort_by_key(|(key, _)| *key);
        faults.truncate(max_step_count.saturating_sub(self.steps.len()));
        let max_duration = self.gap.0 * self.choices.draw_element(&DURATION_FACTORS);
        for (_, fault) in faults {
            let edit = self.choices.draw_element(edit_times);
            self.add_fault_near_edit(fault.clone(), edit, VirtualDuration(max_duration));
        }
    }

    fn add_fault_near_edit(
        &mut self,
        mut fault: Step,
        (edit_time, author): (VirtualTime, ClientId),
        max_duration: VirtualDuration,
    ) {
        let is_transferred = !self.has_clients_of(&fault);
        for client in fault.action.list_clients_mut() {
            if !self.clients.contains(client) {
                *client = if self.choices.draw_bool(33) {
                    author
                } else {
                    self.choices.draw_element(&self.clients)
                };
            }
        }
        if is_transferred && fault.process.is_some() {
            fault.process = self.draw_process(fault.action.find_node());
        }
        let durations = Distribution::LogUniform(VirtualDuration(max_duration.0 / 8), max_duration);
        for duration in fault.action.list_durations_mut() {
            if *duration > max_duration {
                *duration = self.choices.draw_value(&durations);
            }
        }
        let offset = self.choices.draw_value(&FAULT_OFFSET);
        let at = if self.choices.draw_bool(70) {
            edit_time + offset
        } else {
            VirtualTime(edit_time.0.saturating_sub(offset.0))
        };
        self.add_step(at, fault.action, fault.process);
    }

    fn into_plan(mut self) -> Plan {
        let best = self.search.get_plan();
        self.steps.sort_by_key(|step| step.at);
        let mut plan = Plan {
            steps: self.steps,
            barrier: self.barrier,
            clients: best.clients.clone(),
            topology: best.topology.clone(),
            ..*best
        };
        retain_notebooks(&mut plan, |notebook| notebook == self.notebook);
        retain_clients(&mut plan, |client| self.clients.contains(&client.id));
        plan
    }
}
