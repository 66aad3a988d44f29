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

/// Runs the workloads of `teams` until `end`, and then discards the faulty machine's results.
pub async fn run_with_faulty_machine(
    world: &World,
    teams: &mut [Team],
    end: Instant,
) -> Result<(), ClientError> {
    let host = world.allocate_host();
    world.history.suspend_checks(MachineId(host));
    start_faulty_worker(world, host);
    try_join_all(teams.iter_mut().map(|team| team.run_workload(end))).await?;
    if world.defect != Some(Defect::SkipDiscard) {
        let operator = world.create_client(Process::new(world.allocate_host()), Identity::Operator);
        let operator = operator.with_retry_timeout(Duration::MAX);
        match operator
            .discard_results("key", &format_machine_name(host))
            .await
        {
            Ok(discards) => world
                .history
                .add_to_count("discarded_result", discards[0].result_count),
            // It has reported nothing yet, and the run would end with its later results.
            Err(ClientError::Farm(FarmError::NotFound(_))) => return Ok(()),
            Err(error) => return Err(error),
        }
    }
    world.history.resume_checks();
    Ok(())
}
