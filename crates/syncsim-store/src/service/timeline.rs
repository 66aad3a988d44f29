//! Requests for a campaign's timed events, and for what the workers are running.

use syncsim_farm::id::{CampaignId, WorkerId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{CampaignOverview, CampaignState, FarmError, Response};
use tokio::time::Instant;

use super::RequestContext;
use super::leadership::Leadership;
use crate::node::Node;
use crate::scheduler::SchedulerEvent;
use crate::state::rows::Rows;
use crate::state::transaction::separate_errors;

impl Node {
    /// A follower answers too, because the leader may lack what an earlier one has recorded.
    pub(super) async fn read_timeline(
        &self,
        team: TeamName,
        campaign: CampaignId,
        offset: u64,
    ) -> Result<Response, FarmError> {
        // A campaign never changes its team, so a stale state can only refuse too much.
        let check_team =
            move |rows: &Rows| separate_errors(rows.get_team_campaign(&team, campaign).map(drop));
        self.state.read(check_team).await?.1?;
        let mut snapshot = None;
        if let Some(leadership) = self.leadership.get() {
            let writer = &leadership.timeline;
            snapshot = writer
                .lock_recorder()
                .create_snapshot(campaign, Instant::now());
            writer.flush_frames(&self.timeline_files).await;
        }
        let mut page = self.timeline_files.read_page(campaign, offset).await?;
        if let (Some(snapshot), None) = (snapshot, page.next_offset) {
            page.bytes = [page.bytes, snapshot].concat().into();
        }
        Ok(Response::Timeline(page))
    }
}

impl Leadership {
    pub(super) fn record_campaign_events(&self, events: &[SchedulerEvent]) {
        for event in events {
            match event {
                SchedulerEvent::CampaignAdded {
                    campaign,
                    definition,
                } => {
                    let mut recorder = self.timeline.lock_recorder();
                    recorder.add_campaign(*campaign, &definition.team, Instant::now());
                }
                SchedulerEvent::CampaignRemoved { campaign } => {
                    self.timeline.remove_campaign(*campaign);
                }
                _ => {}
            }
        }
    }

    /// The replicated state learns of a campaign's start only with its first record, which may take hours.
    pub(super) fn update_campaign_state(&self, overview: &mut CampaignOverview) {
        if overview.state == CampaignState::Queued
            && self.timeline.lock_recorder().has_had_lease(overview.id)
        {
            overview.state = CampaignState::Running;
        }
    }
}

impl RequestContext<'_> {
    pub(super) fn list_workers(&self, first: WorkerId) -> Result<Response, FarmError> {
        let team = self.get_team()?;
        let queues = self.leadership.lock_task_queues();
        let owns_queue = |queue| queues.get_team(queue).as_ref() == Some(&team);
        let recorder = self.leadership.timeline.lock_recorder();
        let page = recorder.list_workers(first, &team, owns_queue, Instant::now());
        Ok(Response::Workers(page))
    }
}
