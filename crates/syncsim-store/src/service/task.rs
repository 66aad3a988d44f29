//! Requests about task queues.

use std::time::Duration;

use syncsim_farm::encoding::{ProtocolVersion, encode_canonically};
use syncsim_farm::id::{CampaignId, Digest};
use syncsim_farm::identity::TeamName;
use syncsim_farm::limits::MAX_WAIT;
use syncsim_farm::message::{
    BuildKey, CampaignSpec, FarmError, QueueOwner, QueueStatus, Response, TaskRequest,
    TaskResponse, WorkerState,
};
use syncsim_farm::record::RecordBatch;
use tokio::time::timeout;

use super::RequestContext;
use super::leadership::{Leadership, describe_unavailable};
use crate::scheduler::CampaignDefinition;
use crate::state::command::Operation;
use crate::state::rows::Rows;

/// For this long, a new leader does not revoke the leases of a queue that it lacks, because the
/// client is about to submit their tasks again.
const RESUBMISSION_PERIOD: Duration = Duration::from_secs(3);

impl Leadership {
    pub(super) fn hide_unknown_queue_leases(&self, worker: &mut WorkerState) {
        if self.started_at.elapsed() < RESUBMISSION_PERIOD {
            let queues = self.lock_task_queues();
            let is_known = |id: CampaignId| !id.is_queue() || queues.get_queue(id).is_some();
            worker.leases.retain(|held| is_known(held.lease.campaign));
        }
    }
}

impl RequestContext<'_> {
    pub(super) async fn exchange_tasks(&self, request: TaskRequest) -> Result<Response, FarmError> {
        request.validate()?;
        if let Some(owner) = request.owner {
            return self.exchange_speculative_tasks(owner, request).await;
        }
        // The team is part of the ID, so no request can name another team's queue.
        let identity = (self.get_team()?, request.queue_key, request.build.clone());
        let id =
            CampaignId::from_queue_digest(Digest::from_content(&encode_canonically(&identity)));
        let leadership = self.leadership;
        if request.is_closing {
            leadership.lock_task_queues().remove_queue(id);
            return Ok(Response::Tasks(TaskResponse::default()));
        }
        if leadership.lock_task_queues().get_queue(id).is_none() {
            let retention = &leadership.build_retention;
            let _guard = retention.removal_lock.read().await;
            let claim = (self.get_team()?, request.build.digest);
            if self.create_queue(id, request.build.clone()).await? {
                retention.release_claim(&claim);
            }
        }
        let is_poll = request.wait_millis > 0;
        let mut response = self.change_queue(id, request).await?;
        if is_poll && leadership.lock_task_queues().take_status_turn(id) {
            let fleet = leadership.scheduler.get_fleet_status().await?;
            let scheduling = leadership.scheduler.get_scheduling_status(id).await?;
            response.status = Some(QueueStatus {
                scheduling: scheduling.unwrap_or_default(),
                job_count: fleet.job_count,
                idle_job_count: fleet.job_count.saturating_sub(fleet.lease_count),
            });
        }
        Ok(Response::Tasks(response))
    }

    async fn exchange_speculative_tasks(
        &self,
        owner: QueueOwner,
        mut request: TaskRequest,
    ) -> Result<Response, FarmError> {
        let build = request.build.clone();
        let identity = encode_canonically(&(owner, request.queue_key, build.clone()));
        let id = CampaignId::from_speculative_queue_digest(Digest::from_content(&identity));
        let leadership = self.leadership;
        // The lease has mostly ended by now.
        if request.is_closing {
            leadership.lock_task_queues().close_speculative_queue(id);
            return Ok(Response::Tasks(TaskResponse::default()));
        }
        let allowance = leadership
            .scheduler
            .find_search_allowance(owner, build.clone())
            .await?;
        let Some(allowance) = allowance else {
            let QueueOwner { worker, lease } = owner;
            return Err(FarmError::PermissionDenied(format!(
                "worker {worker} holds no lease {lease} of a search"
            )));
        };
        if leadership.lock_task_queues().get_queue(id).is_none() {
            if allowance.job_count == 0 {
                return Err(FarmError::Busy("no worker with the build is idle".into()));
            }
            self.create_speculative_queue(id, build, allowance.team, allowance.campaign)
                .await?;
            // The owner adds no task before it has its first status.
            request.wait_millis = 0;
        }
        let mut response = self.change_queue(id, request).await?;
        let mut queues = leadership.lock_task_queues();
        response.status = Some(QueueStatus {
            job_count: queues.share_speculative_jobs(allowance.job_count),
            ..QueueStatus::default()
        });
        Ok(Response::Tasks(response))
    }

    /// Applies the changes of `request` to the queue `id`, and waits for outputs as long as it says.
    async fn change_queue(
        &self,
        id: CampaignId,
        request: TaskRequest,
    ) -> Result<TaskResponse, FarmError> {
        let leadership = self.leadership;
        leadership.lock_task_queues().change_tasks(
            id,
            &request.released_tasks,
            request.new_tasks,
        )?;
        let wait = Duration::from_millis(request.wait_millis.into()).min(MAX_WAIT);
        let read_queue = || {
            let queues = leadership.lock_task_queues();
            let queue = queues
                .get_queue(id)
                .ok_or_else(|| describe_unavailable("it has removed the task queue"))?;
            let response = queue.create_response(!wait.is_zero());
            Ok::<_, FarmError>((response, queue.has_output.clone().notified_owned()))
        };
        let (response, new_output) = read_queue()?;
        if wait.is_zero() || !response.outputs.is_empty() {
            return Ok(response);
        }
        _ = timeout(wait, new_output).await;
        Ok(TaskResponse {
            // It must stay that of the queue which has got the request's tasks.
            generation: response.generation,
            ..read_queue()?.0
        })
    }

    /// Saves the machines of the outputs in `batches`, so that a discard finds what rests on them.
    pub(super) async fn register_queue_machines(
        &self,
        batches: &mut [RecordBatch],
    ) -> Result<(), FarmError> {
        for batch in batches.iter_mut().filter(|batch| !batch.outputs.is_empty()) {
            let team = self.leadership.lock_task_queues().get_team(batch.campaign);
            let Some(team) = team else {
                batch.outputs.clear();
                continue;
            };
            let key = (team.clone(), batch.machine);
            let known_machines = &self.leadership.queue_machines;
            if known_machines.lock().unwrap().contains(&key) {
                continue;
            }
            let machine = batch.machine;
            let operation = Operation::AddQueueMachine {
                team: team.clone(),
                machine,
                name: batch.machine_name.clone(),
            };
            let is_saved = move |rows: &Rows| rows.has_queue_machine(&team, machine);
            if !self.node.state.read(is_saved).await?.1 {
                self.propose(operation).await?;
            }
            known_machines.lock().unwrap().insert(key);
        }
        Ok(())
    }

    /// Returns false if a concurrent request has created the queue.
    async fn create_queue(&self, id: CampaignId, build: BuildKey) -> Result<bool, FarmError> {
        let team = self.get_team()?;
        let spec = CampaignSpec::for_queue(build);
        self.leadership
            .scheduler
            .check_confinement(team.clone(), &spec)
            .await?;
        let manifest = self.require_team_build(spec.build).await?.remove(0);
        let queried_team = team.clone();
        let query = move |rows: &Rows| rows.find_last_campaign(&queried_team);
        let definition = CampaignDefinition {
            last_team_campaign: self.node.state.read(query).await?.1,
            team,
            spec,
            manifest,
        };
        (self.leadership.lock_task_queues()).add_queue(id, definition, self.node.draw_random())
    }

    /// The queue has the discards of `campaign`, whose lease owns it.
    async fn create_speculative_queue(
        &self,
        id: CampaignId,
        build: BuildKey,
        team: TeamName,
        campaign: CampaignId,
    ) -> Result<(), FarmError> {
        let _guard = self.leadership.build_retention.removal_lock.read().await;
        let digest = build.digest;
        let queried_team = team.clone();
        let query = move |rows: &Rows| rows.find_team_build(&queried_team, digest);
        let (_, manifests) = self.node.state.read(query).await?;
        let manifest = manifests.and_then(|manifests| manifests.into_iter().next());
        let manifest = manifest
            .ok_or_else(|| FarmError::NotFound(format!("build {digest} of team {team}")))?;
        let definition = CampaignDefinition {
            last_team_campaign: Some(campaign),
            team,
            spec: CampaignSpec {
                // An earlier worker cannot decode the tasks.
                protocol_version: ProtocolVersion(5),
                ..CampaignSpec::for_queue(build)
            },
            manifest,
        };
        let mut queues = self.leadership.lock_task_queues();
        queues.add_queue(id, definition, self.node.draw_random())?;
        Ok(())
    }
}
