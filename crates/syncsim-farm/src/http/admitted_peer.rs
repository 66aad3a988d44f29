//! Checks a peer's certificate for as long as its connection is open.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::pki_types::CertificateDer;
use tokio::sync::watch;

use super::policy::Rejection;
use super::tls_state::TlsState;
use crate::identity::Identity;
use crate::registry::Expiry;

/// Timers do not follow the wall clock, so a connection's expiry is checked at least this often.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// The other end of an open connection.
pub(super) struct AdmittedPeer {
    chain: Vec<CertificateDer<'static>>,
    expiry: Expiry,
    changes: watch::Receiver<Arc<TlsState>>,
}

impl AdmittedPeer {
    pub fn admit(
        chain: &[CertificateDer<'static>],
        mut changes: watch::Receiver<Arc<TlsState>>,
    ) -> Result<Self, Rejection> {
        let policy = changes.borrow_and_update().policy.clone();
        Ok(Self {
            expiry: policy.admit(chain)?.expiry,
            chain: chain.to_vec(),
            changes,
        })
    }

    pub fn get_identity(&self) -> &Identity {
        &self.expiry.identity
    }

    /// Completes when the peer's certificate expires, or a new registry does not admit it.
    pub async fn wait_for_rejection(&mut self) -> Rejection {
        while let Ok(remaining) = self.expiry.time.duration_since(SystemTime::now()) {
            let has_changed = tokio::select! {
                Ok(()) = self.changes.changed() => true,
                () = tokio::time::sleep(remaining.min(EXPIRY_CHECK_INTERVAL)) => false,
            };
            if has_changed {
                let policy = self.changes.borrow_and_update().policy.clone();
                match policy.admit(&self.chain) {
                    Ok(credential) => self.expiry = credential.expiry,
                    Err(rejection) => return rejection,
                }
            }
        }
        Rejection::Expired(self.expiry.clone())
    }
}
