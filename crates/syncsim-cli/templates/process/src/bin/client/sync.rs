//! Pushes the client's changes and pulls everyone's, each in a loop that retries.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use protocol::{Change, POLL_DURATION, Pull};
use serde::Serialize;
use syncsim_driver::{AcknowledgementLevel, ClientStart, EditId, EngineResult, Reporter};
use tokio::sync::{Notify, watch};

use crate::store::Store;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

pub struct SyncClient {
    pub reporter: Reporter,
    pub new_edits: Notify,
    pub is_online: watch::Sender<bool>,
    store: Mutex<Store>,
    http: reqwest::Client,
    /// The instances of the server. Each retry goes to the next one.
    urls: Vec<String>,
    notebooks: Vec<u32>,
}

impl SyncClient {
    pub fn new(
        mut urls: Vec<String>,
        store: Store,
        start: ClientStart,
        reporter: Reporter,
    ) -> EngineResult<Self> {
        let first_index = start.client.0 as usize % urls.len();
        urls.rotate_left(first_index);
        Ok(Self {
            reporter,
            new_edits: Notify::new(),
            is_online: watch::Sender::new(start.is_online),
            store: Mutex::new(store),
            http: reqwest::Client::builder().build()?,
            urls,
            notebooks: start.notebooks.iter().map(|notebook| notebook.0).collect(),
        })
    }

    pub fn lock_store(&self) -> MutexGuard<'_, Store> {
        self.store.lock().unwrap()
    }

    pub async fn sync_forever(self: Arc<Self>) {
        if let Err(error) = tokio::try_join!(self.push_forever(), self.pull_forever()) {
            self.reporter.report_error(&error);
        }
    }

    async fn push_forever(&self) -> EngineResult<()> {
        let mut pushed_position = 0;
        loop {
            let unconfirmed = self.lock_store().list_unconfirmed(pushed_position)?;
            let (positions, changes): (Vec<_>, Vec<_>) = unconfirmed.into_iter().unzip();
            let Some(&last_position) = positions.last() else {
                self.new_edits.notified().await;
                continue;
            };
            self.post_until_answered("push", &changes, REQUEST_TIMEOUT)
                .await;
            pushed_position = last_position;
            for change in changes {
                self.reporter
                    .acknowledge_edit(EditId(change.id), AcknowledgementLevel::Backend);
            }
        }
    }

    async fn pull_forever(&self) -> EngineResult<()> {
        loop {
            let pull = Pull {
                notebooks: self.notebooks.clone(),
                cursor: self.lock_store().get_cursor()?,
            };
            let body = self
                .post_until_answered("pull", &pull, POLL_DURATION + REQUEST_TIMEOUT)
                .await;
            let changes: Vec<(i64, Change)> = serde_json::from_slice(&body)?;
            self.lock_store().add_confirmed(&changes)?;
        }
    }

    /// Returns the body of the first successful response.
    async fn post_until_answered(
        &self,
        path: &str,
        body: &impl Serialize,
        timeout: Duration,
    ) -> Vec<u8> {
        let mut is_online = self.is_online.subscribe();
        let mut delay = MIN_RETRY_DELAY;
        for url in self.urls.iter().cycle() {
            drop(is_online.wait_for(|&is_online| is_online).await);
            let request = self
                .http
                .post(format!("{url}/{path}"))
                .json(body)
                .timeout(timeout);
            match async { request.send().await?.error_for_status()?.bytes().await }.await {
                Ok(bytes) => return bytes.into(),
                Err(error) => eprintln!("{path} failed, and is retried in {delay:?}: {error}"),
            }
            tokio::time::sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
        unreachable!("the client has a URL")
    }
}
