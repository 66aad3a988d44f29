//! Orders of events that random faults almost never produce. The seed still decides the latencies,
//! the settings and the leader.

mod late_status;
mod returning_machine;
mod stale_read;

use std::sync::Arc;
use std::time::Duration;

use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::id::{CampaignId, StoreId};
use syncsim_farm::message::{CampaignSpec, NodeRole, Request, Response};
use tokio::time::sleep;

use crate::client::Team;
use crate::cluster::Machine;
use crate::world::World;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
const IDLE_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Race {
    /// A partitioned leader is asked for a campaign that its successor has just confirmed.
    StaleRead,
    /// A recovering node hears from the leader last, after the leader has lost its disk too.
    LateStatus,
    /// A destroyed node is replaced while another one recovers, and its old machine returns.
    ReturningMachine,
}

impl Race {
    pub(crate) fn get_store_count(self) -> u64 {
        match self {
            Self::StaleRead | Self::LateStatus => 5,
            Self::ReturningMachine => 3,
        }
    }
}

/// A farm without workers whose nodes all have the same log.
struct IdleFarm {
    world: World,
    leader: Arc<Machine>,
    followers: Vec<Arc<Machine>>,
    client: FarmClient,
    spec: CampaignSpec,
}

/// Returns the error with which the client notices a lost or hidden campaign.
pub(crate) async fn run_race(world: &World, race: Race) -> Result<(), ClientError> {
    let farm = IdleFarm::start(world).await?;
    match race {
        Race::StaleRead => stale_read::run_race(&farm).await,
        Race::LateStatus => late_status::run_race(&farm).await,
        Race::ReturningMachine => returning_machine::run_race(&farm).await,
    }
}

impl IdleFarm {
    async fn start(world: &World) -> Result<Self, ClientError> {
        let start_machine = |store_id| Machine::start(world, store_id, None);
        let mut machines: Vec<_> = (1..=world.store_count).map(start_machine).collect();
        let mut team = Team::new(world, "first");
        team.submit_campaign().await?;
        let spec = team.client.get_campaign(team.campaigns[0]).await?.spec;
        sleep(IDLE_DELAY + world.random.draw_millis(0..=1000)).await;
        let is_leader = |machine: &Arc<Machine>| machine.get_role() == NodeRole::Leader;
        let leader_index = machines.iter().position(is_leader);
        Ok(Self {
            world: world.clone(),
            leader: machines.remove(leader_index.expect("the farm has a leader")),
            followers: machines,
            client: team.client,
            spec,
        })
    }

    /// Sends one submission to `store_id`. Repeating it yields the same campaign.
    async fn submit_campaign(&self, store_id: StoreId) -> Result<CampaignId, ClientError> {
        let request = Request::SubmitCampaign {
            idempotency_key: "race".into(),
            spec: Box::new(self.spec.clone()),
            gate: None,
        };
        match self.client.call_store(store_id, &request).await? {
            Response::Campaign(status) => Ok(status.overview.id),
            response => panic!("a submission was answered with {response:?}"),
        }
    }

    /// Blocks the links between `machine` and the other store nodes.
    fn partition_machine(&self, machine: &Machine) {
        let links = &mut self.world.network.lock_state().blocked_links;
        for other in self.followers.iter().chain([&self.leader]) {
            links.extend([(machine.host, other.host), (other.host, machine.host)]);
        }
    }
}
