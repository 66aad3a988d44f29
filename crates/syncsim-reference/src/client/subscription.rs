//! Keeps one replica in sync with the backend, with at most one request outstanding.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use syncsim::{Context, EngineResult, NotebookId, TimerId};

use super::connection::Connection;
use super::replica::Replica;
use crate::defects::{Bug, Defects};
use crate::head_resource::LogHead;
use crate::probes::sometimes;
use crate::protocol::{ClientMessage, Content, MAX_PAGE_LENGTH, Page, Request, Update};

/// Its token is the notebook's ID.
pub const RETRY_TIMER: &str = "retry";

/// Further pages that arrive early are dropped, and pulled later.
const MAX_PENDING_PAGE_COUNT: usize = 32;

/// The longest outbox that survives [`Bug::LargeOutboxNeverUploads`].
const MAX_VARIABLE_COUNT: usize = 999;

/// A broadcast that arrived before one of its predecessors.
struct PendingPage {
    end: u64,
    operations: Vec<u8>,
}

pub struct Subscription {
    pub notebook: NotebookId,
    pub replica: Replica,
    /// By start position, which is always after the cursor.
    pending_pages: BTreeMap<u64, PendingPage>,
    /// Whether the latest response left more to pull. Requests push nothing meanwhile, because
    /// every page would push the same unconfirmed operations again.
    is_behind: bool,
    /// The ID of the latest request.
    pub request_id: u32,
    /// It is set while that request is outstanding.
    pub retry_timer: Option<TimerId>,
    pub retry_count: u32,
    /// The heartbeats that were sent before the latest attempt of that request.
    preceding_heartbeat_count: u32,
    defects: Defects,
}

impl Subscription {
    pub fn load(
        context: &mut Context<'_>,
        notebook: NotebookId,
        defects: Defects,
    ) -> EngineResult<Self> {
        Ok(Self {
            notebook,
            replica: Replica::load(context, notebook, defects)?,
            pending_pages: BTreeMap::new(),
            is_behind: false,
            request_id: 0,
            retry_timer: None,
            retry_count: 0,
            preceding_heartbeat_count: 0,
            defects,
        })
    }

    /// See [`Replica::load_changes`].
    #[inline]
    pub fn load_changes(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        if self.replica.load_changes(context)? {
            self.pending_pages.clear();
        }
        Ok(())
    }

    pub fn get_known_head(&self) -> LogHead {
        LogHead {
            epoch: self.replica.state.epoch,
            position: self.replica.get_cursor(),
        }
    }

    pub fn has_pending_pages(&self) -> bool {
        !self.pending_pages.is_empty()
    }

    /// Pushes and pulls, unless a request is outstanding: its response leads to the next one.
    pub fn start_request(
        &mut self,
        context: &mut Context<'_>,
        connection: &mut Connection,
    ) -> EngineResult<()> {
        if self.retry_timer.is_some() || !connection.is_open() {
            return Ok(());
        }
        if self.defects.has_bug(Bug::LargeOutboxNeverUploads)
            && self.replica.state.outbox.len() > MAX_VARIABLE_COUNT
        {
            context.log(format_args!("too many SQL variables"));
            return Ok(());
        }
        self.request_id = self.request_id.wrapping_add(1);
        self.send_request(context, connection)
    }

    pub fn retry_request(
        &mut self,
        context: &mut Context<'_>,
        connection: &mut Connection,
    ) -> EngineResult<()> {
        self.retry_count += 1;
        if connection.may_have_queued_request(self.preceding_heartbeat_count) {
            // A copy would only lengthen the queue.
            self.set_retry_timer(context, connection);
            return Ok(());
        }
        context.log(format_args!("retry {}", self.retry_count));
        self.send_request(context, connection)
    }

    /// Forgets the outstanding request, because it was answered or its connection ended.
    pub fn finish_request(&mut self, context: &mut Context<'_>) {
        (self.retry_count, self.is_behind) = (0, false);
        if let Some(timer) = self.retry_timer.take() {
            context.cancel_timer(timer);
        }
    }

    #[inline(never)]
    pub fn handle_update(
        &mut self,
        context: &mut Context<'_>,
        connection: &mut Connection,
        update: Update<'_>,
    ) -> EngineResult<()> {
        self.load_changes(context)?;
        match update.epoch.cmp(&self.replica.state.epoch) {
            Ordering::Less => return Ok(()),
            Ordering::Equal => {}
            Ordering::Greater => {
                self.pending_pages.clear();
                self.replica.begin_epoch(context, update.epoch)?;
                self.finish_request(context);
                return self.start_request(context, connection);
            }
        }
        match update.content {
            Content::Page(page) if self.pending_pages.contains_key(&page.start) => return Ok(()),
            Content::Page(page) if page.start > self.replica.get_cursor() => {
                self.defer_page(context, page);
                return Ok(());
            }
            Content::Page(page) => self.replica.apply_page(context, page)?,
            Content::Snapshot(snapshot) => self.replica.apply_snapshot(context, snapshot)?,
        }
        self.apply_pending_pages(context)?;

        // Only the first response to the latest request leads to another request. Otherwise every
        // duplicate would start an exchange of its own.
        if update.request_id != Some(self.request_id) || self.retry_timer.is_none() {
            return Ok(());
        }
        self.finish_request(context);
        self.is_behind = self.replica.get_cursor() < update.head;
        context.assert_sometimes(sometimes::CATCH_UP_PAGED, self.is_behind);
        if self.is_behind || self.replica.has_unconfirmed_operations() {
            self.start_request(context, connection)?;
        }
        Ok(())
    }

    fn set_retry_timer(&mut self, context: &mut Context<'_>, connection: &Connection) {
        let delay = connection.compute_backoff(self.retry_count);
        self.retry_timer = Some(context.set_timer(RETRY_TIMER, self.notebook.0.into(), delay));
    }

    fn send_request(
        &mut self,
        context: &mut Context<'_>,
        connection: &mut Connection,
    ) -> EngineResult<()> {
        self.load_changes(context)?;
        self.set_retry_timer(context, connection);
        self.preceding_heartbeat_count = connection.get_sent_heartbeat_count();
        let max_count = if self.is_behind { 0 } else { MAX_PAGE_LENGTH };
        let cursor = self.replica.get_cursor();
        let operations = self.replica.encode_outbox(max_count);
        let verb = if operations.is_empty() {
            "pull"
        } else {
            "push and pull"
        };
        context.log(format_args!("{verb} from {cursor}"));
        let request = Request {
            notebook: self.notebook,
            id: self.request_id,
            epoch: self.replica.state.epoch,
            cursor,
            operations: &operations,
        };
        connection.send_message(context, &ClientMessage::Request(request))
    }

    /// If the predecessor was lost and not merely delayed, the next heartbeat reveals the gap.
    fn defer_page(&mut self, context: &mut Context<'_>, page: Page<'_>) {
        context.assert_sometimes(sometimes::PAGE_REORDERED, true);
        context.log(format_args!("deferred {}..{}", page.start, page.end));
        if self.pending_pages.len() < MAX_PENDING_PAGE_COUNT {
            let end = page.end;
            let operations = page.operations.to_vec();
            (self.pending_pages).insert(page.start, PendingPage { end, operations });
        }
    }

    fn apply_pending_pages(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        while let Some(entry) = self.pending_pages.first_entry()
            && *entry.key() <= self.replica.get_cursor()
        {
            let (start, pending) = entry.remove_entry();
            let is_next = start == self.replica.get_cursor();
            let page = Page {
                start,
                end: pending.end,
                operations: &pending.operations,
            };
            self.replica.apply_page(context, page)?;
            if is_next && self.defects.has_bug(Bug::PendingUpdateStuck) {
                break;
            }
        }
        Ok(())
    }
}
