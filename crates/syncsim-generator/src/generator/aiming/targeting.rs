//! The choice of a time and a client for a fault.
//!
//! A fault at a uniformly random time almost always finds an idle client. An aimed fault falls on
//! an edit, on a peer that receives it, or on a client's return from an earlier fault.

use syncsim_core::contract::{FaultKind, NodeContracts, is_fault_allowed};
use syncsim_core::distribution::{Distribution, Sampler};
use syncsim_core::id::{ClientId, NotebookId};
use syncsim_core::plan::Step;
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use crate::generator::choose_value;
use crate::generator::notebooks::Notebooks;
use crate::scenario::Scenario;

/// From within a sync to a few round trips.
const REACTION_DELAY: Distribution<VirtualDuration> =
    Distribution::LogUniform(VirtualDuration(500), VirtualDuration::from_secs(2));

/// The most draws for a client whose kind declares a fault, before the search is limited to those.
const MAX_CLIENT_DRAW_COUNT: u64 = 8;

#[derive(Clone, Copy)]
pub(in crate::generator) struct FaultTarget {
    /// When the client's activity begins. A fault that waits for an effect is armed at this time.
    pub start: VirtualTime,
    /// When a fault that does not wait begins.
    pub time: VirtualTime,
    pub client: ClientId,
    pub is_aimed: bool,
}

#[derive(Clone, Copy)]
pub(in crate::generator) struct EditTarget {
    pub time: VirtualTime,
    pub client: ClientId,
    pub notebook: NotebookId,
    pub step_index: u32,
}

pub(in crate::generator) struct FaultTargeting<'a> {
    notebooks: &'a Notebooks,
    contracts: &'a NodeContracts,
    edits: Vec<EditTarget>,
    /// The last edit of each notebook and of each client. No later traffic repairs what a fault
    /// does to these.
    last_edits: Vec<EditTarget>,
    /// When a client returns from a fault, and reconnects or recovers.
    returns: Vec<(VirtualTime, ClientId)>,
    /// The targets that already have a fault. A second one there tests the handling of the first.
    faults: Vec<(VirtualTime, ClientId)>,
    aimed_probability: Probability,
    reaction_delays: Sampler<VirtualDuration>,
    client_count: u32,
    end: VirtualTime,
}

impl<'a> FaultTargeting<'a> {
    pub fn new(
        scenario: &Scenario,
        steps: &[Step],
        notebooks: &'a Notebooks,
        contracts: &'a NodeContracts,
        client_count: u32,
        end: VirtualTime,
        key: RandomKey,
    ) -> Self {
        let edits = list_edits(steps);
        let mut last_edits = vec![None; notebooks.get_notebook_count() + client_count as usize];
        for edit in &edits {
            last_edits[edit.client.0 as usize] = Some(*edit);
            last_edits[(client_count + edit.notebook.0) as usize] = Some(*edit);
        }
        Self {
            notebooks,
            contracts,
            edits,
            last_edits: last_edits.into_iter().flatten().collect(),
            returns: Vec::new(),
            faults: Vec::new(),
            aimed_probability: scenario
                .aimed_fault_probability
                .sample(key.derive_named("aimed")),
            reaction_delays: Sampler::new(&REACTION_DELAY),
            client_count,
            end,
        }
    }

    pub fn record_return(&mut self, time: VirtualTime, client: ClientId) {
        if time < self.end {
            self.returns.push((time, client));
        }
    }

    pub fn draw_is_aimed(&self, key: RandomKey) -> bool {
        key.draw_bool(self.aimed_probability)
    }

    /// Returns a time within which an edit is still being stored, sent or delivered.
    pub fn draw_reaction_delay(&self, key: RandomKey) -> VirtualDuration {
        self.reaction_delays.sample(key.derive_named("delay"))
    }

    /// Returns whether a fault of `kind` may be aimed at `client`. One of the backend may be aimed at any.
    fn is_eligible(&self, client: ClientId, kind: FaultKind) -> bool {
        !self.contracts.has_kinds() || is_fault_allowed(self.contracts.get_contract(client), kind)
    }

    /// Returns an edit at which to aim a fault of `kind`, if possible of an author that may get it.
    /// Half of them are last edits.
    pub fn draw_edit(&mut self, kind: FaultKind, key: RandomKey) -> EditTarget {
        let key = key.derive_named("edit");
        let edits = choose_value(key.derive(0), &[&self.edits, &self.last_edits]);
        let mut edit = choose_value(key, edits);
        if !self.is_eligible(edit.client, kind) {
            let mut candidates = edits.clone();
            candidates.retain(|edit| self.is_eligible(edit.client, kind));
            if !candidates.is_empty() {
                edit = choose_value(key.derive_named("eligible"), &candidates);
            }
        }
        self.faults.push((edit.time, edit.client));
        edit
    }

    /// Returns a target whose client may get a fault of `kind`. A rare kind of client thus gets all the
    /// faults that only it declares, and not its share of them.
    pub fn draw_target(&mut self, kind: FaultKind, key: RandomKey) -> FaultTarget {
        let retry_keys =
            (1..MAX_CLIENT_DRAW_COUNT).map(|index| key.derive_named("retry").derive(index));
        let target = std::iter::once(key)
            .chain(retry_keys)
            .map(|key| self.draw_any_target(key))
            .find(|target| self.is_eligible(target.client, kind))
            .unwrap_or_else(|| self.draw_rare_target(kind, key));
        if target.is_aimed {
            self.faults.push((target.start, target.client));
        }
        target
    }

    /// Draws the client first, and then a time that suits it.
    fn draw_rare_target(&self, kind: FaultKind, key: RandomKey) -> FaultTarget {
        let mut clients: Vec<_> = (0..self.client_count).map(ClientId).collect();
        clients.retain(|&client| self.is_eligible(client, kind));
        debug_assert!(
            !clients.is_empty(),
            "{kind} is drawn only if some client allows it"
        );
        let client = choose_value(key.derive_named("rare client"), &clients);
        let mut edits = self.edits.clone();
        edits.retain(|edit| edit.client == client);
        let is_aimed = !edits.is_empty() && self.draw_is_aimed(key);
        let key = key.derive_named("rare time");
        let (start, delay) = if is_aimed {
            (
                choose_value(key, &edits).time,
                self.draw_reaction_delay(key),
            )
        } else {
            (
                VirtualTime(key.draw_below(self.end.0)),
                VirtualDuration::ZERO,
            )
        };
        FaultTarget {
            start,
            time: (start + delay).min(self.end),
            client,
            is_aimed,
        }
    }

    fn draw_any_target(&self, key: RandomKey) -> FaultTarget {
        let key = key.derive_named("moment");
        if !self.draw_is_aimed(key) {
            let time = VirtualTime(key.derive_named("time").draw_below(self.end.0));
            let client = ClientId(
                key.derive_named("client")
                    .draw_below(self.client_count.into()) as u32,
            );
            return FaultTarget {
                start: time,
                time,
                client,
                is_aimed: false,
            };
        }
        let index_key = key.derive_named("index");
        let (start, client) = match key.derive_named("target").draw_below(20) {
            0..5 if !self.returns.is_empty() => choose_value(index_key, &self.returns),
            5..9 if !self.faults.is_empty() => choose_value(index_key, &self.faults),
            9..12 => self.draw_participant(choose_value(index_key, &self.last_edits), key),
            _ => self.draw_participant(choose_value(index_key, &self.edits), key),
        };
        let time = start + self.draw_reaction_delay(key);
        FaultTarget {
            start,
            time: time.min(self.end),
            client,
            is_aimed: true,
        }
    }

    /// Like [`FaultTargeting::draw_target`] for a fault that lasts `duration`. Half of the aimed ones begin
    /// within the activity, a quarter cover its start, and a quarter end just before it, so that it
    /// meets a client that is still reconnecting or catching up.
    pub fn draw_period(
        &mut self,
        kind: FaultKind,
        duration: VirtualDuration,
        key: RandomKey,
    ) -> FaultTarget {
        let target = self.draw_target(kind, key);
        let key = key.derive_named("period");
        let lead_time = match key.draw_below(4) {
            0 if target.is_aimed => key.derive(0).draw_below(duration.0) + 1,
            1 if target.is_aimed => (duration + (target.time - target.start)).0,
            _ => return target,
        };
        let time = target
            .start
            .0
            .checked_sub(lead_time)
            .map_or(target.time, VirtualTime);
        FaultTarget { time, ..target }
    }

    /// Returns a time from `earliest_time` on for a fault of `client`. An aimed one follows an edit of
    /// that client, which is then unsynced or unsent.
    pub fn draw_client_time(
        &self,
        client: ClientId,
        earliest_time: VirtualTime,
        key: RandomKey,
    ) -> VirtualTime {
        let key = key.derive_named("client time");
        let edits = &self.edits[self.edits.partition_point(|edit| edit.time < earliest_time)..];
        let (earlier_edits, later_edits) =
            edits.split_at(key.derive(0).draw_below(edits.len() as u64) as usize);
        let mut candidates = later_edits.iter().chain(earlier_edits);
        let edit = self
            .draw_is_aimed(key)
            .then(|| candidates.find(|edit| edit.client == client));
        let time = match edit.flatten() {
            Some(edit) => edit.time + self.reaction_delays.sample(key.derive(1)),
            None => {
                earliest_time
                    + VirtualDuration(key.derive(2).draw_below((self.end - earliest_time).0))
            }
        };
        time.min(self.end)
    }

    /// Returns an edit whose author makes another at most `max_gap` later, if a few draws find one. Half of the
    /// draws are among the last edits.
    pub fn draw_followed_edit(
        &self,
        max_gap: VirtualDuration,
        key: RandomKey,
    ) -> Option<EditTarget> {
        (0..MAX_CLIENT_DRAW_COUNT).find_map(|index| {
            let key = key.derive_named("followed edit").derive(index);
            let edits = choose_value(key.derive(0), &[&self.edits, &self.last_edits]);
            let later = choose_value(key.derive(1), edits);
            let start = self
                .edits
                .partition_point(|edit| edit.time + max_gap < later.time);
            let candidates = self.edits[start..].iter();
            candidates
                .take_while(|edit| edit.time < later.time)
                .find(|edit| edit.client == later.client)
                .copied()
        })
    }

    /// Returns a member of `notebook` other than `author`, if there is one.
    pub fn draw_peer(&self, author: ClientId, notebook: NotebookId, key: RandomKey) -> ClientId {
        let members = self.notebooks.get_members(notebook);
        let index = key
            .derive_named("peer")
            .draw_below(members.len() as u64 - 1);
        let mut peers = members.iter().filter(|&&member| member != author);
        *peers.nth(index as usize).unwrap_or(&author)
    }

    /// Returns the members of `notebook` other than `author`.
    pub fn list_peers(&self, author: ClientId, notebook: NotebookId) -> Vec<ClientId> {
        let members = self.notebooks.get_members(notebook).iter().copied();
        members.filter(|&member| member != author).collect()
    }

    /// Returns the author of `edit`, or a peer that receives it.
    fn draw_participant(&self, edit: EditTarget, key: RandomKey) -> (VirtualTime, ClientId) {
        let key = key.derive_named("participant");
        match key.draw_below(3) {
            0 => (
                edit.time,
                choose_value(key.derive(0), self.notebooks.get_members(edit.notebook)),
            ),
            _ => (edit.time, edit.client),
        }
    }
}

/// Returns the edits among `steps`, in their order.
pub(super) fn list_edits(steps: &[Step]) -> Vec<EditTarget> {
    (0..)
        .zip(steps)
        .filter_map(|(step_index, step)| {
            let edit = step.action.get_edit()?;
            Some(EditTarget {
                time: step.at,
                client: edit.client,
                notebook: edit.notebook,
                step_index,
            })
        })
        .collect()
}
