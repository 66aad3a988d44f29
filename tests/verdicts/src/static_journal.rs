//! The template's journal, with the defects that keep its records in a static.

use std::collections::BTreeMap;
use std::sync::Mutex;

use serde::Serialize;
use serde::de::DeserializeOwned;
use syncsim::{Context, EngineResult, NodeId};

use crate::defect::Defect;
use crate::journal::Journal;

/// It survives every crash and every wipe.
static RECORDS: Mutex<BTreeMap<NodeId, Vec<Vec<u8>>>> = Mutex::new(BTreeMap::new());

pub struct StaticJournal {
    /// `None` for a node that never reads its storage.
    journal: Option<Journal>,
    uses_static: bool,
    /// Whether each record is also appended to a file that nothing reads.
    writes_backup: bool,
}

impl StaticJournal {
    /// Returns the journal and the records that the node starts with.
    pub fn open<T: DeserializeOwned>(
        context: &Context<'_>,
        defect: Defect,
    ) -> EngineResult<(Self, Vec<T>)> {
        let node = context.get_node_id();
        let journal = match (node, defect) {
            (NodeId::Client(_), Defect::ClientPrefersStatic)
            | (NodeId::Backend, Defect::BackendServesStatic) => {
                Some(Journal::open::<T>(context)?.0)
            }
            (NodeId::Client(_), Defect::ClientStateInStatic)
            | (NodeId::Backend, Defect::BackendStateInStatic | Defect::BackendPrefersStatic) => {
                None
            }
            _ => {
                let (journal, records) = Journal::open(context)?;
                return Ok((
                    Self {
                        journal: Some(journal),
                        uses_static: false,
                        writes_backup: false,
                    },
                    records,
                ));
            }
        };
        let mut all_records = RECORDS.lock().expect("no handler panics with the lock");
        let records = all_records.entry(node).or_default().iter();
        let records = records
            .map(|bytes| serde_json::from_slice(bytes))
            .collect::<Result<_, _>>()?;
        let writes_backup = defect == Defect::BackendPrefersStatic;
        Ok((
            Self {
                journal,
                uses_static: true,
                writes_backup,
            },
            records,
        ))
    }

    pub fn append_record(
        &mut self,
        context: &mut Context<'_>,
        record: &impl Serialize,
    ) -> EngineResult<()> {
        if self.uses_static {
            let bytes = serde_json::to_vec(record)?;
            if self.writes_backup {
                let file = context.open_file("backup");
                context.append_file(file, &bytes);
            }
            let mut all_records = RECORDS.lock().expect("no handler panics with the lock");
            all_records
                .entry(context.get_node_id())
                .or_default()
                .push(bytes);
        }
        match &mut self.journal {
            Some(journal) => journal.append_record(context, record),
            None => Ok(()),
        }
    }
}
