//! What the search can learn from an execution besides its result.

use serde::{Deserialize, Serialize};
use syncsim_core::contract::EditKind;
use syncsim_core::id::{EditId, ItemId};
use syncsim_core::trace::{FiredFault, TraceEvent, TraceRecord};

/// An edit as the engine received it, which may differ from the plan's intent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutedEdit {
    pub id: EditId,
    pub kind: EditKind,
    pub target: Option<ItemId>,
}

/// Receives the observations of one execution.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recording {
    FiredFaults(Vec<FiredFault>),
    /// It needs the trace.
    Edits(Vec<ExecutedEdit>),
}

impl Recording {
    pub fn add_fired_fault(&mut self, fault: FiredFault) {
        if let Self::FiredFaults(faults) = self {
            faults.push(fault);
        }
    }

    pub fn add_trace_record(&mut self, record: &TraceRecord<'_>) {
        if let (
            Self::Edits(edits),
            TraceEvent::Edit {
                id, kind, target, ..
            },
        ) = (self, &record.event)
        {
            edits.push(ExecutedEdit {
                id: *id,
                kind: kind.clone().into_owned(),
                target: *target,
            });
        }
    }
}
