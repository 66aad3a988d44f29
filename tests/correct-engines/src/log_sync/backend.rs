use std::collections::{BTreeMap, BTreeSet};

use syncsim::{
    BackendConfig, ClientId, ConnectionId, Context, DeletionPolicy, EditId, EngineResult, Event,
    Node, NodeId, NotebookId, SyncScope,
};

use super::{LogOptions, Operation, Page, Request, Response, Retention, Snapshot, Validation};
use crate::encoding::{
    build_key, decode_value, encode_value, load_table, send_message, write_entries,
};
use crate::record::Change;

const OPERATION_TABLE: u8 = b'o';
const DECISION_TABLE: u8 = b'd';
const SNAPSHOT_TABLE: u8 = b's';

/// `Validation::Arbitrary` refuses the edits whose ID is a multiple of this.
const REFUSED_EDIT_MODULUS: u32 = 7;

#[derive(Default)]
struct Log {
    /// Replaces the operations before `operations`. It has no records under `UnconfirmedSuffix`.
    base: Snapshot,
    operations: Vec<Operation>,
    head: Snapshot,
    /// Whether each edit was accepted.
    decisions: BTreeMap<EditId, bool>,
    durable_cursors: BTreeMap<ClientId, u32>,
    subscribers: BTreeSet<ConnectionId>,
}

pub struct LogBackend {
    options: LogOptions,
    deletion: DeletionPolicy,
    logs: BTreeMap<NotebookId, Log>,
}

impl Log {
    fn load(
        context: &Context<'_>,
        notebook: NotebookId,
        members: &[ClientId],
        deletion: DeletionPolicy,
    ) -> Self {
        let base: Snapshot = context
            .get_value(&build_key(SNAPSHOT_TABLE, notebook, 0))
            .map(decode_value)
            .unwrap_or_default();
        let mut log = Self {
            head: base.clone(),
            base,
            decisions: load_table(context, DECISION_TABLE, notebook)
                .into_iter()
                .map(|(id, is_accepted)| (EditId(id), is_accepted))
                .collect(),
            durable_cursors: members.iter().map(|&member| (member, 0)).collect(),
            ..Self::default()
        };
        for (_, operation) in load_table(context, OPERATION_TABLE, notebook) {
            log.head.apply_operation(&operation, deletion);
            log.operations.push(operation);
        }
        log
    }

    fn is_valid(
        &self,
        operation: &Operation,
        validation: Validation,
        deletion: DeletionPolicy,
    ) -> bool {
        let record = self
            .head
            .records
            .get(&operation.item)
            .filter(|record| record.is_visible(deletion));
        match (validation, &operation.change) {
            (Validation::AcceptAll, _) => true,
            (Validation::CompareVersion, _) => {
                self.head.get_version(operation.item) == operation.base_version
            }
            (Validation::Arbitrary, _) if operation.edit.0.is_multiple_of(REFUSED_EDIT_MODULUS) => {
                false
            }
            (Validation::Arbitrary, Change::Create(_)) => true,
            (Validation::Arbitrary, Change::InsertText(Some(anchor), _)) => {
                record.is_some_and(|record| record.text.contains_anchor(*anchor))
            }
            (Validation::Arbitrary, _) => record.is_some(),
        }
    }

    fn build_page(&self, cursor: u32, retention: Retention) -> Page {
        let start = cursor.max(self.base.length);
        let needs_snapshot = cursor < start && retention != Retention::UnconfirmedSuffix;
        Page {
            snapshot: needs_snapshot.then(|| self.base.clone()),
            start,
            operations: self.operations[(start - self.base.length) as usize..].to_vec(),
            ..Page::default()
        }
    }

    fn compact_operations(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        retention: Retention,
    ) {
        let confirmed_length = self.durable_cursors.values().copied().min().unwrap_or(0);
        let base = match retention {
            Retention::Snapshot(max_length) if self.operations.len() >= max_length => {
                self.head.clone()
            }
            Retention::UnconfirmedSuffix if confirmed_length > self.base.length => Snapshot {
                length: confirmed_length,
                ..Snapshot::default()
            },
            _ => return,
        };
        let mut entries: Vec<_> = (self.base.length..base.length)
            .map(|index| (build_key(OPERATION_TABLE, notebook, index), None))
            .collect();
        self.operations.drain(..entries.len());
        entries.push((
            build_key(SNAPSHOT_TABLE, notebook, 0),
            Some(encode_value(&base)),
        ));
        write_entries(context, &entries);
        self.base = base;
    }
}

impl LogBackend {
    pub fn start(
        context: &Context<'_>,
        config: &BackendConfig,
        options: LogOptions,
        deletion: DeletionPolicy,
    ) -> Self {
        let logs = config.members.iter().map(|(&notebook, members)| {
            (notebook, Log::load(context, notebook, members, deletion))
        });
        Self {
            options,
            deletion,
            logs: logs.collect(),
        }
    }

    fn handle_request(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        client: ClientId,
        request: Request,
    ) {
        let notebook = request.notebook;
        let log = self
            .logs
            .get_mut(&notebook)
            .expect("the notebook is in the backend's config");
        let previous_length = log.head.length;
        let mut entries = Vec::new();
        for operation in &request.outbox {
            if log.decisions.contains_key(&operation.edit) {
                continue;
            }
            let is_accepted = log.is_valid(operation, self.options.validation, self.deletion);
            log.decisions.insert(operation.edit, is_accepted);
            entries.push((
                build_key(DECISION_TABLE, notebook, operation.edit.0),
                Some(encode_value(&is_accepted)),
            ));
            if is_accepted {
                entries.push((
                    build_key(OPERATION_TABLE, notebook, log.head.length),
                    Some(encode_value(operation)),
                ));
                log.head.apply_operation(operation, self.deletion);
                log.operations.push(operation.clone());
            }
        }
        if !entries.is_empty() {
            write_entries(context, &entries);
            context.sync_blocking(SyncScope::All);
        }

        let mut page = log.build_page(request.cursor, self.options.retention);
        (page.accepted_edits, page.refused_edits) = request
            .outbox
            .iter()
            .map(|operation| operation.edit)
            .partition(|edit| log.decisions[edit]);
        send_message(
            context,
            connection,
            &Response {
                notebook,
                is_broadcast: false,
                page,
            },
        );
        log.subscribers.insert(connection);
        if self.options.pushes_changes && log.head.length > previous_length {
            let page = log.build_page(previous_length, self.options.retention);
            let payload = encode_value(&Response {
                notebook,
                is_broadcast: true,
                page,
            });
            for &subscriber in log
                .subscribers
                .iter()
                .filter(|&&subscriber| subscriber != connection)
            {
                context.send(subscriber, &payload);
            }
        }
        log.durable_cursors.insert(client, request.durable_cursor);
        log.compact_operations(context, notebook, self.options.retention);
    }
}

impl Node for LogBackend {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::Message {
                connection,
                peer: NodeId::Client(client),
                payload,
            } => self.handle_request(context, connection, client, decode_value(payload)),
            Event::ConnectionClosed { connection, .. } => {
                for log in self.logs.values_mut() {
                    log.subscribers.remove(&connection);
                }
            }
            _ => {}
        }
        Ok(())
    }
}
