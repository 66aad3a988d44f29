//! One machine reports wrong results, and the operator discards them while other faults continue.
//!
//! Afterwards the farm must pass every check of a farm that never had that machine.

use std::time::Duration;

use futures_util::future::try_join_all;
use syncsim_farm::client::ClientError;
use syncsim_farm::id::MachineId;
use syncsim_farm::identity::Identity;
use syncsim_farm::message::FarmError;
use tokio::time::Instant;

use crate::Defect;
use crate::client::Team;
use crate::process::Process;
use crate::worker::{format_machine_name, start_faulty_worker};
use crate::world::World;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

async fn run_workloads(teams: &mut [Team], end: Instant) -> Result<(), ClientError> {
    try_join_all(teams.iter_mut().map(|team| team.run_workload(end))).await?;
    Ok(())
}

/// Runs the workloads of `teams` until `end`, and then discards the faulty machine's results.
pub async fn run_with_faulty_machine(
    world: &World,
    teams: &mut [Team],
    end: Instant,
) -> Result<(), ClientError> {
    let host = world.allocate_host();
    world.history.suspend_checks(MachineId(host));
    start_faulty_worker(world, host);
    run_workloads(teams, end).await?;
    if world.defect != Some(Defect::SkipDiscard) {
        let operator = world.create_client(Process::new(world.allocate_host()), Identity::Operator);
        let operator = operator.with_retry_timeout(Duration::MAX);
        let name = format_machine_name(host);
        let discards = loop {
            match operator.discard_results("key", &name).await {
                // The machine has reported nothing yet, and needs a campaign to do so.
                Err(ClientError::Farm(FarmError::NotFound(_))) => {
                    run_workloads(teams, Instant::now() + RETRY_INTERVAL).await?;
                }
                result => break result?,
            }
        };
        (world.history).add_to_count("discarded_result", discards[0].result_count);
    }
    world.history.resume_checks();
    Ok(())
}
