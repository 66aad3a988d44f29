//! Grants and revocations on an async backend.

use super::reactor::poll_reactor;
use crate::AccessChange;

/// Returns the next change of the members since the backend's start. Dropping the future loses none.
///
/// A backend that declares the fault `grant` or `revoke` calls this in a task of its own.
pub async fn receive_access_change() -> AccessChange {
    poll_reactor(|reactor, waker| {
        let change = reactor.access_changes.borrow_mut().pop_front();
        (reactor.access_waiters).register_unless_ready(change, waker)
    })
    .await
}
