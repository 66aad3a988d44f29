//! A client whose cursor a restored backend does not know discards its replica, with its pending edits.
//! It rejects those that the backend lacks.

use syncsim::RestorePolicy;

use super::{Design, state_reupload};

pub fn build_design() -> Design {
    let mut design = state_reupload::build_design();
    design.contract.restore_policy = RestorePolicy::Reset;
    design.contract.rejects_edits = true;
    design
}
