//! Grants, revocations and read-only members.
//!
//! The author of a notebook's first edit is its owner and always a member. It also makes the edits
//! that another client would make while it knows that it may not, so that no edit is skipped.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use syncsim_core::contract::FaultKind;
use syncsim_core::id::{ClientId, NotebookId};
use syncsim_core::plan::{Action, UnsyncedWrites, action};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::FaultGenerator;
use crate::generator::aiming::targeting::EditTarget;
use crate::generator::features::{GRANTS, READ_ONLY_MEMBERS, REVOCATIONS};
use crate::generator::reads::LOAD_TIME;
use crate::generator::{Generator, choose_value};

pub(super) const GRANT: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.access.grant_count.is_zero(),
    add_initial_steps: Some(|generator| generator.add_grants()),
    add_aimed_steps: None,
};

pub(super) const REVOKE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.access.revoke_count.is_zero(),
    add_initial_steps: Some(|generator| generator.add_revocations()),
    add_aimed_steps: None,
};

pub(super) const READ_ONLY_MEMBER: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.access.read_only_count.is_zero(),
    add_initial_steps: Some(|generator| generator.add_read_only_members()),
    add_aimed_steps: None,
};

/// The most edits that are drawn to find one whose author is no owner.
const MAX_EDIT_DRAW_COUNT: u64 = 4;

type Member = (ClientId, NotebookId);
type Owners = BTreeMap<NotebookId, ClientId>;
/// The periods in which a client knows that it is no member of a notebook.
type Exclusions = BTreeMap<Member, Vec<RangeInclusive<VirtualTime>>>;

/// The time from a revocation until its client probably knows of it.
struct UnawarePeriod {
    start: VirtualTime,
    end: VirtualTime,
    is_notification_late: bool,
}

impl Generator<'_> {
    fn add_grants(&mut self) {
        let count = &self.scenario.access.grant_count;
        let mut owners = None;
        let mut exclusions = Exclusions::new();
        for key in self.draw_fault_keys(GRANTS, FaultKind::Grant, count) {
            let owners = owners.get_or_insert_with(|| self.find_owners());
            let edit = self.draw_member_edit(FaultKind::Grant, owners, key);
            let member = (edit.client, edit.notebook);
            let Some((client, notebook)) =
                self.select_member(FaultKind::Grant, member, owners, &exclusions, key)
            else {
                continue;
            };
            let at = self.draw_change_time(edit, key);
            self.add_step(at, action::Grant { client, notebook }.into());
            self.targeting.record_return(at, client);
            exclusions.insert((client, notebook), vec![VirtualTime::default()..=at]);
        }
        if let Some(owners) = owners {
            self.reassign_edits(&owners, &exclusions);
        }
    }

    fn add_read_only_members(&mut self) {
        let count = &self.scenario.access.read_only_count;
        let mut owners = None;
        let mut exclusions = Exclusions::new();
        for key in self.draw_fault_keys(READ_ONLY_MEMBERS, FaultKind::ReadOnlyMember, count) {
            let owners = owners.get_or_insert_with(|| self.find_owners());
            // Every member is as likely as an active author, whose conflicts other faults need.
            let notebook = self
                .targeting
                .draw_edit(FaultKind::ReadOnlyMember, key)
                .notebook;
            let member = (
                self.targeting.draw_peer(owners[&notebook], notebook, key),
                notebook,
            );
            let Some((client, notebook)) =
                self.select_member(FaultKind::ReadOnlyMember, member, owners, &exclusions, key)
            else {
                continue;
            };
            let start = VirtualTime::default();
            exclusions.insert((client, notebook), vec![start..=self.end]);
            self.add_step(start, action::ReadOnlyMember { client, notebook }.into());
        }
        if let Some(owners) = owners {
            self.reassign_edits(&owners, &exclusions);
        }
    }

    fn add_revocations(&mut self) {
        let count = &self.scenario.access.revoke_count;
        let mut owners = None;
        let mut exclusions = Exclusions::new();
        for key in self.draw_fault_keys(REVOCATIONS, FaultKind::Revoke, count) {
            let owners = owners.get_or_insert_with(|| self.find_owners());
            let edit = self.draw_member_edit(FaultKind::Revoke, owners, key);
            let member = (edit.client, edit.notebook);
            // One member may be revoked several times.
            let Some((client, notebook)) =
                self.select_member(FaultKind::Revoke, member, owners, &Exclusions::new(), key)
            else {
                continue;
            };
            let edit = EditTarget {
                client,
                notebook,
                ..edit
            };
            let period = self.add_unaware_period(edit, key);
            let at = period.start;
            let revoke = action::Revoke {
                client: edit.client,
                notebook: edit.notebook,
                duration: self.draw_revocation_duration(client, key),
                is_notification_late: period.is_notification_late,
            };
            self.add_step(at, revoke.into());
            let end = revoke.duration.map_or(self.end, |duration| at + duration);
            self.targeting.record_return(end, edit.client);
            self.add_revoked_restart(edit.client, period.end..=end, key);
            let periods = exclusions.entry((edit.client, edit.notebook)).or_default();
            periods.push(period.end..=end);
        }
        if let Some(owners) = owners {
            self.reassign_edits(&owners, &exclusions);
        }
    }

    /// Five in six aimed revocations come just before `edit`, so that its author edits without access:
    /// it is offline, or its notification is late, or both.
    fn add_unaware_period(&mut self, edit: EditTarget, key: RandomKey) -> UnawarePeriod {
        let unaware_key = key.derive_named("unaware");
        let form = unaware_key.derive(0).draw_below(6);
        if !self.targeting.draw_is_aimed(unaware_key) || form == 0 {
            let start = self.draw_change_time(edit, key);
            return UnawarePeriod {
                start,
                end: start,
                is_notification_late: false,
            };
        }
        let reaction_delay = self.targeting.draw_reaction_delay(unaware_key);
        let is_offline = form < 3 && self.features.is_allowed_on(edit.client, FaultKind::Offline);
        let mut end = edit.time + reaction_delay;
        if is_offline {
            let start = VirtualTime(edit.time.0.saturating_sub(reaction_delay.0));
            end = edit.time + self.draw_outage_duration(unaware_key);
            self.add_offline_period(start, edit.client, end - start, unaware_key);
        }
        UnawarePeriod {
            start: edit.time,
            end,
            is_notification_late: !is_offline || form == 2,
        }
    }

    /// For a contract with `hides_revoked_notebooks`, three in four revoked clients restart offline within
    /// `exclusion` and are read, when they have nothing but their cache.
    fn add_revoked_restart(
        &mut self,
        client: ClientId,
        exclusion: RangeInclusive<VirtualTime>,
        key: RandomKey,
    ) {
        let key = key.derive_named("offline restart");
        let contract = self.features.contracts.get_contract(client);
        let latest_time = exclusion
            .end()
            .0
            .min(self.end.0)
            .saturating_sub(LOAD_TIME.0);
        let Some(max_delay) = latest_time.checked_sub(exclusion.start().0) else {
            return;
        };
        if !contract.hides_revoked_notebooks || key.derive_named("omitted").draw_below(4) == 0 {
            return;
        }
        let restart_time = *exclusion.start()
            + VirtualDuration(key.derive_named("time").draw_below(max_delay + 1));
        self.add_offline_restart(restart_time, client, key);
    }

    /// Restarts `client` offline and reads it, if the scenario has crashes. Returns whether it has.
    pub(super) fn add_offline_restart(
        &mut self,
        restart_time: VirtualTime,
        client: ClientId,
        key: RandomKey,
    ) -> bool {
        if !self.features.is_allowed_on(client, FaultKind::ClientCrash)
            || self.scenario.crashes.client_crash_count.is_zero()
        {
            return false;
        }
        if self.features.is_allowed_on(client, FaultKind::Offline) {
            self.add_offline_period(restart_time, client, LOAD_TIME + LOAD_TIME, key);
        }
        let crash = action::Crash {
            node: client.into(),
            trigger: None,
            unsynced_writes: UnsyncedWrites::Keep,
            downtime: VirtualDuration::ZERO,
        };
        self.add_step(restart_time, crash.into());
        self.add_read(restart_time + LOAD_TIME, client, 0);
        true
    }

    fn draw_revocation_duration(
        &self,
        client: ClientId,
        key: RandomKey,
    ) -> Option<VirtualDuration> {
        let access = &self.scenario.access;
        let probability = (access.regrant_probability).sample(self.key.derive_named("regrants"));
        let is_temporary = self.features.is_allowed_on(client, FaultKind::Grant)
            && key.derive_named("regrant").draw_bool(probability);
        is_temporary.then(|| (access.revocation_duration).sample(key.derive_named("duration")))
    }

    /// An aimed change happens while `edit` is on its way.
    fn draw_change_time(&self, edit: EditTarget, key: RandomKey) -> VirtualTime {
        match self.targeting.draw_is_aimed(key.derive_named("aimed")) {
            true => (edit.time + self.targeting.draw_reaction_delay(key)).min(self.end),
            false => self.draw_time(key),
        }
    }

    /// Returns an edit, preferably not of an owner, because only an author has a request in flight.
    /// Otherwise another member takes the owner's place, if there is one.
    fn draw_member_edit(&mut self, kind: FaultKind, owners: &Owners, key: RandomKey) -> EditTarget {
        let mut edit = self.targeting.draw_edit(kind, key);
        for index in 1..MAX_EDIT_DRAW_COUNT {
            if edit.client == owners[&edit.notebook] {
                edit = self
                    .targeting
                    .draw_edit(kind, key.derive_named("author").derive(index));
            }
        }
        let owner = owners[&edit.notebook];
        let client = match edit.client == owner {
            true => self.targeting.draw_peer(owner, edit.notebook, key),
            false => edit.client,
        };
        EditTarget { client, ..edit }
    }

    /// Returns `member` unless it is an owner or has an exclusion, and otherwise another that is neither.
    /// A swarm seed takes another only for a member that may not get a fault of `kind`.
    fn select_member(
        &self,
        kind: FaultKind,
        member: Member,
        owners: &Owners,
        exclusions: &Exclusions,
        key: RandomKey,
    ) -> Option<Member> {
        let is_available = |member: &Member| {
            member.0 != owners[&member.1]
                && !exclusions.contains_key(member)
                && self.features.is_allowed_on(member.0, kind)
        };
        if is_available(&member) {
            return Some(member);
        }
        // If every member were affected, the owner would make all edits of a small plan.
        if self.features.is_swarm() && self.features.is_allowed_on(member.0, kind) {
            return None;
        }
        let mut notebooks = owners.range(member.1..).chain(owners.range(..member.1));
        notebooks.find_map(|(&notebook, &owner)| {
            let mut clients = self.targeting.list_peers(owner, notebook);
            clients.retain(|&client| is_available(&(client, notebook)));
            let key = key.derive_named("other member");
            (!clients.is_empty()).then(|| (choose_value(key, &clients), notebook))
        })
    }

    fn find_owners(&self) -> Owners {
        let mut owners = Owners::new();
        for edit in self.steps.iter().filter_map(|step| step.action.get_edit()) {
            owners.entry(edit.notebook).or_insert(edit.client);
        }
        owners
    }

    fn reassign_edits(&mut self, owners: &Owners, exclusions: &Exclusions) {
        for step in &mut self.steps {
            if let Action::Edit(edit) = &mut step.action
                && let Some(periods) = exclusions.get(&(edit.client, edit.notebook))
                && periods.iter().any(|period| period.contains(&step.at))
            {
                edit.client = owners[&edit.notebook];
                step.process = None;
            }
        }
    }
}
