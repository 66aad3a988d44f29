//! Ends an execution from another thread.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use crate::ExecutorError;

/// Makes the running call of an [`crate::Executor`], and all later ones, return [`ExecutorError::Host`].
#[derive(Clone, Default)]
pub struct AbortHandle {
    is_aborted: Arc<AtomicBool>,
    process: Arc<Mutex<Option<syncsim_sandbox::AbortHandle>>>,
}

impl AbortHandle {
    pub fn abort(&self) {
        self.is_aborted.store(true, Relaxed);
        if let Some(process) = &*self.process.lock().expect("no holder panicked") {
            process.abort();
        }
    }

    pub(crate) fn set_process(&self, process: syncsim_sandbox::AbortHandle) {
        *self.process.lock().expect("no holder panicked") = Some(process);
        if self.is_aborted.load(Relaxed) {
            self.abort();
        }
    }

    pub fn check_not_aborted(&self) -> Result<(), ExecutorError> {
        match self.is_aborted.load(Relaxed) {
            true => Err(ExecutorError::Host("the executor was aborted".into())),
            false => Ok(()),
        }
    }
}
