//! Two kinds of client, of which only one has a contract that admits the engine's defect.

use syncsim::{AcknowledgementLevel, Contract, FaultKind};
use syncsim_core::contract::{Check, ClientKind, ClientShare};

use crate::defect::Defect;

pub const KIND_NAMES: [&str; 2] = ["strict", "lenient"];

/// Returns the contract of an engine whose first kind has the contract `strict`.
pub fn add_lenient_kind(mut strict: Contract, defect: Defect) -> Contract {
    strict.rejects_edits = false;
    let mut lenient = strict.clone();
    let checks = &mut lenient.disabled_checks;
    match defect {
        Defect::LocalNeverAcknowledged => {
            lenient.acknowledgement_levels = [AcknowledgementLevel::Backend].into();
        }
        Defect::RecoveredEditsNotAcknowledged => lenient.resumes_acknowledgements = false,
        Defect::StoredRejections => lenient.rejects_edits = true,
        Defect::RecoveredOutboxHidden => {
            checks.extend([Check::OwnEditMissing, Check::ReadRegressed]);
        }
        Defect::UnconfirmedTitleMarked => checks.extend([Check::InvalidRead]),
        Defect::ReconnectWithoutBackoff => checks.extend([Check::EndlessActivity]),
        Defect::BackgroundStartNeverSyncs => {
            _ = strict.survived_faults.remove(&FaultKind::Background)
        }
        _ => lenient.survived_faults = [FaultKind::Offline].into(),
    }
    let contracts = [strict, lenient];
    let create_kind = |(name, contract): (&str, &Contract)| {
        let share = ClientShare {
            name: name.into(),
            weight: 1,
            max_count: None,
        };
        ClientKind::new(share, contract)
    };
    let kinds = KIND_NAMES.into_iter().zip(&contracts).map(create_kind);
    Contract {
        client_kinds: kinds.collect(),
        ..Contract::combine_kinds(&contracts).expect("there are two kinds")
    }
}
