//! Answers a worker's request, or holds it until there is work for that worker.

use std::time::Duration;

use syncsim_farm::id::WorkerId;
use syncsim_farm::message::{BuildKey, ExchangeResponse, WorkerState};
use tokio::time::Instant;

use super::state::Scheduler;

/// How many waiting workers may be tried in vain for the new tasks of one build. The ticks try the others.
const MAX_BUILD_MISS_COUNT: usize = 8;
/// The same for each tick. It bounds the cost of work that no waiting worker can take.
pub(super) const MAX_TICK_MISS_COUNT: usize = 64;

impl Scheduler {
    /// Returns the answer, or `None` if the request is held. Its answer then appears in `replies`.
    pub(super) fn handle_exchange(
        &mut self,
        state: WorkerState,
        now: Instant,
    ) -> Option<ExchangeResponse> {
        let id = state.id;
        let previous = self.fleet.workers.get(&id);
        if previous.is_some_and(|worker| worker.state.sequence >= state.sequence) {
            return Some(ExchangeResponse::default());
        }
        self.fleet
            .apply_host_discard(state.machine, state.machine_name.as_deref());
        let wait = Duration::from_millis(state.wait_millis.into()).min(self.config.lease_timeout);
        let has_left = state.has_left();
        let revoked_leases = self.reconcile_worker(state, now);
        self.release_inherited_leases(id, now);
        if has_left {
            let leases = self.remove_worker(id);
            debug_assert!(leases.is_empty());
            return Some(ExchangeResponse::default());
        }
        let mut response = self.assign_work(id, now);
        response.revoked_leases.extend(revoked_leases);
        if !response.is_empty() || wait.is_zero() {
            return Some(response);
        }
        self.fleet.hold_request(id, now + wait);
        None
    }

    /// Forgets a held request whose sender has gone.
    pub(super) fn cancel_wait(&mut self, id: WorkerId, sequence: u64, now: Instant) {
        let worker = self.fleet.workers.get(&id);
        if worker.is_some_and(|worker| worker.state.sequence == sequence)
            && self.fleet.release_request(id).is_some()
        {
            self.record_contact(id, now);
        }
    }

    /// Gives the tasks that have appeared since the previous call to waiting workers: first to those
    /// that have their build, and then as offers to others.
    pub(super) fn serve_new_tasks(&mut self, now: Instant) {
        self.campaigns.update_backlog(now);
        while let Some(key) = self.campaigns.builds_with_new_tasks.pop_first() {
            let has_tasks = |scheduler: &Self| {
                let backlog = scheduler.campaigns.get_backlog();
                backlog.count_unleased_build_tasks(&key) > 0
            };
            self.serve_workers(Some(&key), MAX_BUILD_MISS_COUNT, has_tasks, now);
            let has_spare_tasks = |scheduler: &Self| scheduler.has_spare_tasks(&key);
            self.serve_workers(None, MAX_BUILD_MISS_COUNT, has_spare_tasks, now);
        }
    }

    /// Tries the waiting workers in turn. That finds the tasks which time or another machine's
    /// result has made available, and those which only a few workers can take.
    pub(super) fn serve_remaining_tasks(&mut self, now: Instant) {
        self.campaigns.update_backlog(now);
        let has_tasks =
            |scheduler: &Self| scheduler.campaigns.get_backlog().unleased_task_count > 0;
        self.serve_workers(None, MAX_TICK_MISS_COUNT, has_tasks, now);
    }

    /// Tries each waiting holder of `build`, or each waiting worker, at most once while `has_tasks`.
    fn serve_workers(
        &mut self,
        build: Option<&BuildKey>,
        max_miss_count: usize,
        has_tasks: impl Fn(&Self) -> bool,
        now: Instant,
    ) {
        let mut miss_count = 0;
        for _ in 0..self.fleet.get_waiting_workers(build).len() {
            if self.is_leasing_paused || miss_count >= max_miss_count || !has_tasks(self) {
                return;
            }
            let workers = self.fleet.get_waiting_workers(build);
            let id = *workers.values().next().expect("each turn removes only one");
            let request = self.fleet.release_request(id).expect("the worker waits");
            let response = self.assign_work(id, now);
            self.campaigns.update_backlog(now);
            if response.is_empty() {
                miss_count += 1;
                self.fleet.hold_request(id, request.deadline);
            } else {
                self.record_contact(id, now);
                self.replies.push((id, response));
            }
        }
    }
}
