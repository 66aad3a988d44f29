//! The operator's request to discard a machine's results.

use syncsim_farm::limits::MAX_NAME_BYTES;
use syncsim_farm::message::{FarmError, Response};

use super::RequestContext;
use crate::state::command::Operation;
use crate::state::rows::Rows;

/// The request is answered after this many log entries, so that the client does not time out.
const MAX_STEP_COUNT: usize = 64;

impl RequestContext<'_> {
    pub(super) async fn discard_results(
        &self,
        idempotency_key: String,
        name: String,
    ) -> Result<Response, FarmError> {
        if idempotency_key.len().max(name.len()) > MAX_NAME_BYTES {
            return Err(FarmError::InvalidRequest(format!(
                "idempotency_key or machine is longer than {MAX_NAME_BYTES} bytes"
            )));
        }
        let machines = self.read({
            let name = name.clone();
            move |rows| rows.find_machines(&name)
        });
        let machines = machines.await?;
        self.propose(Operation::StartDiscard {
            idempotency_key,
            machines: machines.clone(),
            name: Some(name),
        })
        .await?;
        for _ in 0..MAX_STEP_COUNT {
            if !self.node.state.read(Rows::has_pending_discard).await?.1 {
                break;
            }
            self.propose(Operation::ContinueDiscard).await?;
        }
        self.leadership.lock_shrink_states().remove_all_states();
        let discards = self.read(move |rows| Ok(rows.list_discard_progress(&machines)?));
        discards.await.map(Response::Discards)
    }
}
