//! A simulated process. Its disk and network stop working at the instant that it is killed, so
//! whatever its tasks still do has no effect.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};

/// A machine on the network.
pub type Host = u64;

#[derive(Debug)]
struct ProcessState {
    host: Host,
    paused_until: Mutex<Instant>,
    end: SetOnce<()>,
}

#[derive(Clone, Debug)]
pub struct Process(Arc<ProcessState>);

impl Process {
    pub fn new(host: Host) -> Self {
        Self(Arc::new(ProcessState {
            host,
            paused_until: Mutex::new(Instant::now()),
            end: SetOnce::new(),
        }))
    }

    pub fn get_host(&self) -> Host {
        self.0.host
    }

    pub fn is_running(&self) -> bool {
        !self.0.end.initialized()
    }

    pub fn kill(&self) {
        let _ = self.0.end.set(());
    }

    pub async fn wait_for_end(&self) {
        self.0.end.wait().await;
    }

    /// Holds back the process's messages and disk operations.
    pub fn pause(&self, duration: Duration) {
        *self.0.paused_until.lock().unwrap() = Instant::now() + duration;
    }

    pub async fn wait_while_paused(&self) {
        let paused_until = *self.0.paused_until.lock().unwrap();
        if paused_until > Instant::now() {
            sleep_until(paused_until).await;
        }
    }

    /// Runs `task` until it ends or the process does.
    pub async fn run_task<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.wait_for_end() => None,
            output = task => Some(output),
        }
    }
}
