//! Answers the requests of clients and workers.

mod build;
mod build_retention;
mod campaign;
mod discard;
mod gate;
mod history;
pub(crate) mod leader_duties;
pub(crate) mod leadership;
mod night_counter;
pub(crate) mod plan_size_cache;
pub(crate) mod plan_size_estimation;
mod precomputed_results;
mod proposal;
mod retention;
mod retention_state;
mod scrape;
mod shrink_states;
mod speculation_budget;
mod status;
mod summarization;
mod task;
mod task_queues;
mod timeline;
mod version;

use std::sync::{Arc, Mutex};

use futures_util::future::try_join_all;
use openraft::rt::WatchReceiver;
use syncsim_farm::id::{self, CampaignId};
use syncsim_farm::identity::{Identity, TeamName};
use syncsim_farm::message::{ExchangeRequest, FarmError, Page, Reply, Request, Response};

use self::leadership::{Leadership, describe_unavailable};
use crate::error::StoreError;
use crate::node::Node;
use crate::raft::LogId;
use crate::scheduler::Assignment;
use crate::settings::Defect;
use crate::state::command::Operation;
use crate::state::rows::Rows;
use crate::state::transaction::{RequestError, separate_errors};

impl From<StoreError> for FarmError {
    fn from(error: StoreError) -> Self {
        describe_unavailable(error)
    }
}

fn convert_log_id(log_id: LogId) -> id::LogId {
    id::LogId {
        term: log_id.leader_id.term,
        index: log_id.index,
    }
}

fn get_team(identity: &Identity) -> Result<TeamName, FarmError> {
    match identity {
        Identity::Client { team } => Ok(team.clone()),
        identity => Err(FarmError::PermissionDenied(format!(
            "{identity} has no team"
        ))),
    }
}

impl Node {
    /// Answers a request of `identity`, which the caller has authenticated.
    pub async fn handle_request(self: &Arc<Self>, identity: Identity, request: Request) -> Reply {
        let confirmed_log_id = Mutex::new(None);
        let result = self
            .dispatch_request(&identity, request, &confirmed_log_id)
            .await;
        self.metrics.count_request(&result);
        Reply {
            cluster_id: self.config.identity.cluster_id,
            log_id: confirmed_log_id.into_inner().unwrap().map(convert_log_id),
            result,
        }
    }

    async fn dispatch_request(
        self: &Arc<Self>,
        identity: &Identity,
        request: Request,
        confirmed_log_id: &Mutex<Option<LogId>>,
    ) -> Result<Response, FarmError> {
        if !request.is_permitted(identity) {
            return Err(FarmError::PermissionDenied(format!(
                "{identity} may not send this request"
            )));
        }
        if let Some(error) = self.get_fatal_error().get() {
            return Err(error.into());
        }
        match request {
            Request::GetNodeStatus => Ok(Response::Node(self.get_node_status())),
            Request::GetNodeProgress => Ok(Response::NodeProgress(self.get_node_progress().await?)),
            Request::GetEnabledVersion => {
                Ok(Response::EnabledVersion(self.state.get_enabled_version()))
            }
            Request::GetLogTerm { index } => self.get_log_term(index).await,
            Request::GetBuildChunk { build, index } => {
                self.get_build_chunk(identity, build, index).await
            }
            Request::ReadTimeline { campaign, offset } => {
                self.read_timeline(get_team(identity)?, campaign, offset)
                    .await
            }
            request => {
                let leadership = self.get_leadership().await?;
                let context = RequestContext {
                    node: self,
                    leadership: &leadership,
                    identity,
                    confirmed_log_id,
                };
                leadership
                    .run_while_leading(context.answer_request(request))
                    .await
            }
        }
    }

    async fn get_leadership(&self) -> Result<Arc<Leadership>, FarmError> {
        if let Some(leadership) = self.leadership.get() {
            return Ok(leadership);
        }
        let raft = self
            .get_raft()
            .ok_or_else(|| describe_unavailable("it is recovering"))?;
        let leader = raft.server_metrics().borrow_watched().current_leader;
        if leader != Some(self.config.identity.node_id) {
            return Err(FarmError::NotLeader { leader });
        }
        let leadership = self.leadership.wait_for_start().await;
        leadership.ok_or_else(|| describe_unavailable("it cannot reach a majority"))
    }
}

/// One request to the leader.
struct RequestContext<'a> {
    node: &'a Arc<Node>,
    leadership: &'a Leadership,
    identity: &'a Identity,
    /// The last applied command after the request's latest write or linearizable read.
    confirmed_log_id: &'a Mutex<Option<LogId>>,
}

impl RequestContext<'_> {
    async fn answer_request(&self, request: Request) -> Result<Response, FarmError> {
        self.require_version(request.get_min_version()).await?;
        match request {
            Request::Exchange(request) => self.answer_exchange(*request).await,
            request => Box::pin(self.answer_client_request(request)).await,
        }
    }

    async fn answer_client_request(&self, request: Request) -> Result<Response, FarmError> {
        match request {
            Request::GetBuild { build } => self.get_build(build).await,
            Request::PutBuildChunk {
                build,
                index,
                chunk,
            } => self.put_build_chunk(build, index, chunk).await,
            Request::CommitBuild(manifest) => self.commit_build(manifest).await,
            Request::SaveBlob(manifest) => self.save_blob(&manifest).await,
            Request::CommitBlobList(list) => self.commit_blob_list(list).await,
            Request::SubmitCampaign {
                idempotency_key,
                spec,
                gate,
            } => {
                self.submit_campaign(idempotency_key, *spec, gate.map(|gate| *gate))
                    .await
            }
            Request::AddGate { campaign, gate } => self.add_gate(campaign, gate).await,
            Request::GetGate {
                campaign,
                gate,
                wait_millis,
            } => self.wait_for_gate(campaign, gate, wait_millis).await,
            Request::GetGateData { campaign, digest } => self.get_gate_data(campaign, digest).await,
            Request::ListJudgements {
                campaign,
                gate,
                first,
            } => self.list_judgements(campaign, gate, first).await,
            Request::GetCampaign {
                campaign,
                wait_millis,
            } => self.wait_for_campaign(campaign, wait_millis).await,
            Request::ListCampaigns { first } => self.list_campaigns(first).await,
            Request::ListHistory(query) => self.list_history(query).await,
            Request::GetSummary { campaign } => self.get_summary(campaign).await,
            Request::GetProblemExample { campaign, problem } => {
                self.get_problem_example(campaign, problem).await
            }
            Request::AcceptCampaign {
                campaign,
                source,
                is_forced,
            } => self.accept_campaign(campaign, source, is_forced).await,
            Request::GetAcceptance => self.get_acceptance().await,
            Request::RecordClientGate { campaign } => self.record_client_gate(campaign).await,
            Request::CancelCampaign { campaign } => self.cancel_campaign(campaign).await,
            Request::DeleteCampaign { campaign } => self.delete_campaign(campaign).await,
            Request::ListVerdicts {
                campaign,
                first,
                max_count,
            } => {
                let list =
                    move |rows: &Rows, campaign| rows.list_verdicts(&campaign, first, max_count);
                self.read_results(campaign, list)
                    .await
                    .map(Response::Verdicts)
            }
            Request::ListFailures {
                campaign,
                first,
                max_count,
            } => {
                let list =
                    move |rows: &Rows, campaign| rows.list_failures(&campaign, first, max_count);
                self.read_results(campaign, list)
                    .await
                    .map(Response::Failures)
            }
            Request::ListMachines { campaign, first } => {
                let list = move |rows: &Rows, campaign| rows.list_machines(&campaign, first);
                (self.read_results(campaign, list).await).map(Response::Machines)
            }
            Request::ListRevisions { campaign, first } => {
                let list = move |rows: &Rows, campaign| rows.list_revisions(&campaign, first);
                (self.read_results(campaign, list).await).map(Response::Revisions)
            }
            Request::DiscardResults {
                idempotency_key,
                machine,
            } => self.discard_results(idempotency_key, machine).await,
            // A client of version 4 computes again what it does not find.
            Request::SaveConclusions { campaign, .. } => {
                self.read_campaign(campaign, |_, _| Ok(Response::Done))
                    .await
            }
            Request::ListConclusions { campaign, .. } => {
                let revision =
                    self.read_campaign(campaign, |_, campaign| Ok(campaign.overview.revision));
                Ok(Response::Conclusions(Page {
                    revision: revision.await?,
                    entries: Vec::new(),
                    next: None,
                }))
            }
            Request::ExchangeTasks(request) => self.exchange_tasks(*request).await,
            Request::ListWorkers { first } => self.list_workers(first),
            Request::GetFarmStatus => {
                // A backup that follows the answer must not lack the entry that enables a version.
                Box::pin(version::enable_common_version(self.node, self.leadership)).await;
                self.get_farm_status().await
            }
            Request::Exchange(_)
            | Request::GetBuildChunk { .. }
            | Request::GetNodeStatus
            | Request::GetNodeProgress
            | Request::GetEnabledVersion
            | Request::ReadTimeline { .. }
            | Request::GetLogTerm { .. } => {
                unreachable!("the callers answer these requests")
            }
        }
    }

    async fn answer_exchange(&self, request: ExchangeRequest) -> Result<Response, FarmError> {
        request.validate()?;
        let timeline = &self.leadership.timeline;
        timeline.record_request(&request);
        let ExchangeRequest {
            mut batches,
            mut worker,
        } = request;
        let leadership = self.leadership;
        let worker_id = worker.id;
        let sequence = worker.sequence;
        let pending_commit =
            (!batches.is_empty()).then(|| leadership.scheduler.begin_commit(worker_id));
        self.register_state_machine(&worker).await?;
        (leadership.lock_shrink_states()).record_request(&mut worker, &batches);
        leadership
            .lock_precomputed_results()
            .record_request(&worker);
        if !batches.is_empty() {
            batches = leadership.scheduler.observe_batches(batches).await?;
            self.register_queue_machines(&mut batches).await?;
            leadership.lock_task_queues().take_batches(&mut batches);
        }
        if !batches.is_empty() {
            self.propose(Operation::SaveRecords(batches)).await?;
        }
        drop(pending_commit);
        leadership.hide_unknown_queue_leases(&mut worker);
        let Assignment {
            mut response,
            unsaved_leases,
        } = leadership.scheduler.answer_exchange(worker).await;
        if !unsaved_leases.is_empty() {
            let _pending_commit = leadership.scheduler.begin_commit(worker_id);
            let save_lease = |lease| self.propose(Operation::SaveLease(lease));
            try_join_all(unsaved_leases.into_iter().map(save_lease)).await?;
        }
        leadership.lock_task_queues().attach_inputs(&mut response);
        gate::attach_gate_inputs(&self.node.state, leadership, &mut response).await;
        let shrinks = leadership.lock_shrink_states().list_states(&response);
        shrink_states::attach_inputs(&self.node.state, shrinks, &mut response).await;
        timeline.record_response(worker_id, sequence, &response);
        Ok(Response::Exchange(response))
    }

    fn get_team(&self) -> Result<TeamName, FarmError> {
        get_team(self.identity)
    }

    async fn propose(
        &self,
        operation: Operation,
    ) -> Result<(LogId, Option<CampaignId>), FarmError> {
        let (log_id, reply) = self.leadership.propose(self.node, operation).await?;
        *self.confirmed_log_id.lock().unwrap() = Some(log_id);
        Ok((log_id, reply?))
    }

    /// A linearizable read.
    async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Rows) -> Result<T, RequestError> + Send + 'static,
    ) -> Result<T, FarmError> {
        // A write or read of this request has already proved that the state is current enough.
        let is_current = self.confirmed_log_id.lock().unwrap().is_some();
        if !is_current && !self.node.config.settings.has_defect(Defect::LocalRead) {
            self.leadership.wait_until_current().await?;
        }
        let (_, (last_command, result)) = self
            .node
            .state
            .read(|rows| Ok((rows.find_last_command()?, separate_errors(query(rows))?)))
            .await?;
        *self.confirmed_log_id.lock().unwrap() = last_command;
        result
    }
}
