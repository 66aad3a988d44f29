//! The conformance engine on the Rust SDK. ../../README.md describes its behavior.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::{
    AcknowledgementLevel, BackendConfig, Client, ClientConfig, ConnectionId, Context, Contract,
    EditId, EditKind, Engine, EngineError, EngineOptions, EngineResult, Event, ItemId, Node,
    NodeId, NotebookId, SyncId, SyncScope,
};

type Records = BTreeMap<String, String>;

const EXTRA_NOTE: ItemId = ItemId(4_000_000);

fn format_records(records: &Records) -> String {
    records
        .iter()
        .map(|(key, title)| format!("{key} {title}\n"))
        .collect()
}

fn parse_records(data: &[u8], skip_count: usize) -> Records {
    let text = String::from_utf8_lossy(data);
    let pairs = text
        .lines()
        .skip(skip_count)
        .filter_map(|line| line.split_once(' '));
    pairs
        .map(|(key, title)| (key.into(), title.into()))
        .collect()
}

fn send_records(context: &mut Context<'_>, connection: ConnectionId, records: &Records) {
    let text = format!(
        "{}\n{}",
        context.get_wall_clock().as_millis(),
        format_records(records)
    );
    context.send(connection, text.as_bytes());
}

fn read_records(context: &Context<'_>, prefix: &str) -> Records {
    let decode_text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    let entries = context.scan_prefix(prefix.as_bytes());
    entries
        .map(|(key, title)| (decode_text(key), decode_text(title)))
        .collect()
}

struct Backend {
    config: BackendConfig,
    records: Records,
}

impl Node for Backend {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        let Event::Message {
            connection,
            peer: NodeId::Client(client),
            payload,
        } = event
        else {
            return Ok(());
        };
        if context.should_inject_fault("drop_request") {
            context.close(connection);
            return Ok(());
        }
        let record_count = self.records.len();
        self.records.extend(parse_records(payload, 1));
        context.assert_sometimes("new_records", self.records.len() > record_count);
        if self.records.len() > record_count {
            let file = context.open_file("new");
            context.set_file_length(file, 0);
            context.write_file(file, 0, format_records(&self.records).as_bytes());
            context.sync_blocking(SyncScope::All);
            context.rename_file("new", "records");
            context.sync_blocking(SyncScope::All);
        }
        let mut visible = self.records.clone();
        for (notebook, members) in &self.config.members {
            if !members.contains(&client) {
                visible.retain(|key, _| !key.starts_with(&format!("{}/", notebook.0)));
            }
        }
        send_records(context, connection, &visible);
        Ok(())
    }
}

#[derive(Default)]
enum ConnectionState {
    #[default]
    Closed,
    Connecting,
    Open(ConnectionId),
}

#[derive(Default)]
struct Device {
    defect: String,
    state: ConnectionState,
    pending_edits: BTreeMap<String, EditId>,
    syncs: BTreeMap<SyncId, EditId>,
    reply_count: u32,
}

impl Device {
    fn handle_timer(&mut self, context: &mut Context<'_>) {
        context.set_timer("exchange", 0, Duration::from_secs(60));
        self.exchange_records(context);
    }

    fn exchange_records(&mut self, context: &mut Context<'_>) {
        match self.state {
            ConnectionState::Open(connection) => {
                send_records(context, connection, &read_records(context, ""));
            }
            ConnectionState::Closed if context.is_online() => {
                context.connect(NodeId::Backend);
                self.state = ConnectionState::Connecting;
            }
            _ => {}
        }
    }

    fn receive_records(&mut self, context: &mut Context<'_>, payload: &[u8]) {
        self.reply_count += 1;
        for (key, title) in parse_records(payload, 1) {
            if context.get_value(key.as_bytes()).is_none() && self.defect != "ignore_replies" {
                context.put_value(key.as_bytes(), title.as_bytes());
            }
            if let Some(edit) = self
                .pending_edits
                .remove(&key)
                .filter(|_| self.defect != "no_ack")
            {
                context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
            }
        }
    }
}

impl Node for Device {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::Timer { .. } => self.handle_timer(context),
            Event::ConnectionOpened { connection, .. } => {
                self.state = ConnectionState::Open(connection);
                self.exchange_records(context);
            }
            Event::ConnectionClosed { .. } => self.state = ConnectionState::Closed,
            Event::ConnectivityChanged { .. } => self.exchange_records(context),
            Event::Message { payload, .. } => self.receive_records(context, payload),
            Event::SyncCompleted { sync } => {
                context.acknowledge_edit(self.syncs[&sync], AcknowledgementLevel::Local);
            }
        }
        Ok(())
    }
}

impl Client<NotebookModel> for Device {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &NoteEdit,
    ) -> EngineResult<()> {
        let (NoteEdit::CreateNote { note, title }, false) = (edit, self.defect == "error") else {
            return Err(EngineError::new("injected error"));
        };
        context.assert_always("no_defect", self.defect != "assertion");
        let key = format!("{}/{}", notebook.0, note.0);
        context.log(format_args!("creating {key}"));
        context.put_value(key.as_bytes(), title.as_bytes());
        self.pending_edits.insert(key, id);
        if self.defect == "ack_before_sync" {
            context.acknowledge_edit(id, AcknowledgementLevel::Local);
        } else {
            self.syncs
                .insert(context.start_sync(SyncScope::KeyValueStore), id);
        }
        Ok(())
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        let prefix = format!("{}/", notebook.0);
        let mut notes = Vec::from_iter((self.defect == "extra_note").then_some(EXTRA_NOTE));
        for key in read_records(context, &prefix).keys() {
            notes.push(ItemId(key[prefix.len()..].parse()?));
        }
        Ok(notes)
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Note>> {
        let stored = context.get_value(format!("{}/{}", notebook.0, item.0).as_bytes());
        let Some(title) = stored.or((item == EXTRA_NOTE).then_some(b"extra")) else {
            return Ok(None);
        };
        let mut title = String::from_utf8(title.to_vec())?;
        if self.defect == "unsettled" {
            title += &self.reply_count.to_string();
        }
        Ok(Some(Note {
            title,
            ..Note::default()
        }))
    }
}

struct Conformance {
    defect: String,
}

impl Engine for Conformance {
    type Model = NotebookModel;
    type Client = Device;
    type Backend = Backend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        if let Some(name) = options.keys().find(|name| *name != "defect") {
            return Err(EngineError::new(format!("unknown engine option {name:?}")));
        }
        let defect = options.get("defect").cloned().unwrap_or_default();
        Ok(Self { defect })
    }

    fn get_contract(&self) -> Contract {
        Contract {
            edit_kinds: [EditKind::CreateNote].into(),
            sometimes_assertions: ["new_records".into()].into(),
            fault_points: ["drop_request".into()].into(),
            ..Contract::default()
        }
    }

    fn start_client(&self, context: &mut Context<'_>, _: &ClientConfig) -> EngineResult<Device> {
        if self.defect == "program_name" {
            let name = std::env::args().next().unwrap_or_default();
            return Err(EngineError::with_kind(name, "the kind is `argv[0]`"));
        }
        let mut device = Device {
            defect: self.defect.clone(),
            ..Device::default()
        };
        device.handle_timer(context);
        Ok(device)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Backend> {
        let stored = context
            .find_file("records")
            .map(|file| context.read_file(file));
        let records = parse_records(stored.unwrap_or_default(), 0);
        context.sync_blocking(SyncScope::All);
        Ok(Backend {
            config: config.clone(),
            records,
        })
    }
}

syncsim::define_main!(Conformance);
