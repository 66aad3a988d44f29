//! What the earlier records of a trace tell about a later one.

use std::collections::BTreeMap;

use syncsim_core::engine::ConnectionId;
use syncsim_core::id::NodeId;
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::{TraceEvent, TraceRecord};

use crate::stream_text::StreamDecoder;

/// The oldest connection beyond this many loses its names, which bounds memory.
const MAX_CONNECTION_COUNT: usize = 1 << 20;

/// A node, and the name of one of its processes if it has several.
type ProcessKey = (Option<NodeId>, Option<String>);

#[derive(Default)]
pub struct Annotation {
    /// What to show in place of a message's payload.
    pub decoded_payload: Option<Vec<u8>>,
    /// The service or the tab at the other end of the record's connection.
    pub peer_process: Option<String>,
    /// The file of the sync that has completed.
    pub synced_file: Option<String>,
}

/// It must see all records of one trace, in order.
#[derive(Default)]
pub struct TraceAnnotator {
    decoder: StreamDecoder,
    connection_ends: BTreeMap<ConnectionId, [ProcessKey; 2]>,
    /// The end, the process and the file of each sync that is running, in the order of their starts.
    running_syncs: Vec<(VirtualTime, ProcessKey, Option<String>)>,
}

impl TraceAnnotator {
    pub fn annotate_record(&mut self, record: &TraceRecord<'_>) -> Annotation {
        let mut annotation = Annotation {
            decoded_payload: self.decoder.decode_record(record),
            ..Annotation::default()
        };
        let own_key = (record.node, record.process.as_deref().map(String::from));
        match &record.event {
            TraceEvent::Connecting {
                connection,
                peer,
                peer_process,
            } if peer_process.is_some() || record.process.is_some() => {
                let peer_key = (Some(*peer), peer_process.as_deref().map(String::from));
                self.connection_ends
                    .insert(*connection, [own_key, peer_key]);
                if self.connection_ends.len() > MAX_CONNECTION_COUNT {
                    self.connection_ends.pop_first();
                }
            }
            TraceEvent::ConnectionOpened { connection, .. }
            | TraceEvent::ConnectionClosed { connection, .. }
            | TraceEvent::MessageSent { connection, .. }
            | TraceEvent::MessageDelivered { connection, .. } => {
                let mut ends = self.connection_ends.get(connection).into_iter().flatten();
                annotation.peer_process = ends
                    .find(|&key| *key != own_key)
                    .and_then(|key| key.1.clone());
            }
            TraceEvent::SyncStarted { file, duration, .. } => {
                self.running_syncs.retain(|(end, ..)| *end >= record.time);
                (self.running_syncs).push((
                    record.time + *duration,
                    own_key,
                    file.as_deref().map(String::from),
                ));
            }
            TraceEvent::SyncCompleted => {
                let mut syncs = self.running_syncs.iter();
                let index = syncs.position(|(end, key, _)| *end == record.time && *key == own_key);
                annotation.synced_file = index.and_then(|index| self.running_syncs.remove(index).2);
            }
            _ => {}
        }
        annotation
    }
}
