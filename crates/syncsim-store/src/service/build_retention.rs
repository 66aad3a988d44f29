//! Keeps the builds that commands are using, and removes unused ones before they fill the disk.
//!
//! A command uses a build while it has a task queue of it, or a *claim*: a confirmed upload that no
//! submission or queue has followed yet. Only the leader knows of these, so a client that loses its
//! build nevertheless uploads it again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::identity::TeamName;
use syncsim_runner::BuildDigest;
use tokio::sync::RwLock;
use tokio::time::Instant;

use super::task_queues::{CLIENT_TIMEOUT, TaskQueues};
use crate::error::StoreError;
use crate::state::State;
use crate::state::rows::Rows;

const CLAIM_TIMEOUT: Duration = Duration::from_secs(60);
/// The unused builds of all teams may take the unreserved disk space divided by this.
const UNUSED_SPACE_DIVISOR: u64 = 4;

pub(super) type TeamBuild = (TeamName, BuildDigest);

#[derive(Default)]
struct Uses {
    /// When each claim was made, oldest first.
    claims: BTreeMap<TeamBuild, VecDeque<Instant>>,
    /// The builds that have outlasted a deletion only because a command used them.
    retained_builds: BTreeSet<TeamBuild>,
    /// The uncompressed size of each unused build.
    sizes: BTreeMap<TeamBuild, u64>,
}

#[derive(Default)]
pub(super) struct BuildRetention {
    /// Shared while a use begins. Exclusive from the check that a build has none until its removal
    /// is applied.
    pub removal_lock: RwLock<()>,
    uses: Mutex<Uses>,
}

impl BuildRetention {
    /// Must precede the read that confirms the build.
    pub async fn add_claim(&self, build: &TeamBuild) {
        let _guard = self.removal_lock.read().await;
        let mut uses = self.lock_uses();
        let claims = uses.claims.entry(build.clone()).or_default();
        claims.push_back(Instant::now());
    }

    pub fn release_claim(&self, build: &TeamBuild) {
        if let Some(claims) = self.lock_uses().claims.get_mut(build) {
            claims.pop_front();
        }
    }

    pub fn is_in_use(&self, build: &TeamBuild, queues: &TaskQueues) -> bool {
        let has_claim =
            (self.lock_uses().claims.get(build)).is_some_and(|claims| !claims.is_empty());
        has_claim || queues.list_builds().any(|(_, used)| used == build)
    }

    /// Makes [`Self::list_removable_builds`] list `build` even if the disk has room for it.
    pub fn add_retained_build(&self, build: TeamBuild) {
        self.lock_uses().retained_builds.insert(build);
    }

    /// Returns the unused builds to remove unless they are in use: the retained ones, and then the
    /// oldest of the teams whose unused builds are largest, until the others fit the disk.
    /// `spare_bytes` is its free space beyond `min_free_disk_bytes`.
    pub async fn list_removable_builds(
        &self,
        state: &State,
        spare_bytes: u64,
        leader_start: Instant,
    ) -> Result<Vec<TeamBuild>, StoreError> {
        self.remove_expired_claims();
        if state.get_enabled_version() < ProtocolVersion(4) {
            return Ok(Vec::new());
        }
        let sizes = self.measure_unused_builds(state).await?;
        let mut removable = {
            let mut uses = self.lock_uses();
            uses.sizes = sizes.iter().cloned().collect();
            Vec::from_iter(uses.retained_builds.iter().cloned())
        };
        // A new leader has yet to hear from the clients of earlier queues.
        if leader_start.elapsed() >= CLIENT_TIMEOUT {
            let free_bytes =
                spare_bytes.saturating_sub(state.read(Rows::count_reserved_bytes).await?.1);
            removable.extend(select_excess_builds(
                sizes,
                free_bytes / UNUSED_SPACE_DIVISOR,
            ));
        }
        Ok(removable)
    }

    pub fn remove_retained_build(&self, build: &TeamBuild) {
        self.lock_uses().retained_builds.remove(build);
    }

    /// Returns each unused build with its size, oldest first within a team.
    async fn measure_unused_builds(
        &self,
        state: &State,
    ) -> Result<Vec<(TeamBuild, u64)>, StoreError> {
        let known_sizes = std::mem::take(&mut self.lock_uses().sizes);
        let measure = move |rows: &Rows| {
            let mut sizes = Vec::new();
            for (team, builds) in rows.list_all_unused_builds()? {
                for build in builds {
                    let key = (team.clone(), build);
                    let size_bytes = match known_sizes.get(&key) {
                        Some(&size_bytes) => size_bytes,
                        None => (rows.find_team_build(&team, build)?.iter().flatten())
                            .map(|manifest| manifest.size_bytes)
                            .sum(),
                    };
                    sizes.push((key, size_bytes));
                }
            }
            Ok(sizes)
        };
        Ok(state.read(measure).await?.1)
    }

    fn remove_expired_claims(&self) {
        self.lock_uses().claims.retain(|_, claims| {
            claims.retain(|time| time.elapsed() < CLAIM_TIMEOUT);
            !claims.is_empty()
        });
    }

    fn lock_uses(&self) -> MutexGuard<'_, Uses> {
        self.uses.lock().unwrap()
    }
}

/// Returns the builds of `sizes` beyond `max_bytes`. Each team keeps its newest builds, and all get
/// the same space for them.
fn select_excess_builds(sizes: Vec<(TeamBuild, u64)>, max_bytes: u64) -> Vec<TeamBuild> {
    let mut team_totals = BTreeMap::<TeamName, u64>::new();
    let mut ranked = Vec::new();
    for (build, size_bytes) in sizes.into_iter().rev() {
        let team_bytes = team_totals.entry(build.0.clone()).or_default();
        *team_bytes += size_bytes;
        ranked.push((*team_bytes, size_bytes, build));
    }
    ranked.sort();
    let mut total_bytes = 0;
    let excess = ranked.into_iter().skip_while(|&(_, size_bytes, _)| {
        total_bytes += size_bytes;
        total_bytes <= max_bytes
    });
    excess.map(|(_, _, build)| build).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_builds_of_the_largest_team_are_removed_first() {
        let create_build = |team: &str, number| (team.parse().unwrap(), BuildDigest([number; 32]));
        let builds = [("a", 1), ("a", 2), ("a", 3), ("b", 4)]
            .map(|(team, number)| create_build(team, number));
        let sizes = Vec::from(builds.clone().map(|build| (build, 10)));
        assert_eq!(select_excess_builds(sizes.clone(), 40), []);
        assert_eq!(select_excess_builds(sizes.clone(), 39), builds[..1]);
        assert_eq!(
            select_excess_builds(sizes, 20),
            [builds[1].clone(), builds[0].clone()]
        );
    }
}
