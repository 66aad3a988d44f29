//! Wraps the engine, records what its clients read and get, and replaces the final text of one note.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use syncsim::model::rich_text::{RichEdit, RichItem, RichTextModel, Span};
use syncsim::{
    AccessChange, BackendConfig, Client, ClientConfig, Context, Contract, EditId, Engine,
    EngineOptions, EngineResult, Event, ItemId, Node, NodeId, NotebookId,
};
use syncsim_core::time::VirtualTime;
use syncsim_rich_text_example::RichTextEngine;

/// A text with one span for each atom.
pub type Atoms = Vec<Span>;

pub struct ObservedEdit {
    pub id: EditId,
    /// It is equal for edits of one client with no restart or change of access between them.
    pub process: (usize, usize),
    pub edit: RichEdit,
    /// The body as its author read it.
    pub seen: Atoms,
}

#[derive(Default)]
pub struct Recording {
    pub edits: Vec<ObservedEdit>,
    /// The latest read of each note, on any client.
    pub latest_reads: BTreeMap<ItemId, Option<Atoms>>,
    /// The edits that the backend has acknowledged.
    pub acknowledged_edits: BTreeSet<EditId>,
    pub corruption: Option<Corruption>,
    /// The client of each revocation so far. It need not learn of a short one.
    pub revoked_clients: Vec<NodeId>,
    process_count: usize,
}

/// After the `barrier` and all `edit_count` edits, of which some may wait beyond it, each client that has the first text of `note` returns the second.
pub struct Corruption {
    pub note: ItemId,
    pub barrier: VirtualTime,
    pub edit_count: usize,
    pub texts: [Atoms; 2],
}

pub struct CorruptingEngine {
    engine: RichTextEngine,
    /// Whether a client rejects every fifth edit instead of applying it.
    pub rejects_edits: bool,
    /// `None` records and changes nothing.
    pub recording: Option<Rc<RefCell<Recording>>>,
}

pub struct CorruptingClient {
    client: <RichTextEngine as Engine>::Client,
    process: usize,
    rejects_edits: bool,
    recording: Option<Rc<RefCell<Recording>>>,
}

fn allocate_process(recording: Option<&RefCell<Recording>>) -> usize {
    recording.map_or(0, |recording| {
        recording.borrow_mut().process_count += 1;
        recording.borrow().process_count
    })
}

fn split_atoms(item: &RichItem) -> Atoms {
    let mut atoms = Atoms::new();
    for span in item.list_spans("body") {
        atoms.extend(span.text.split_inclusive(' ').map(|text| Span {
            text: text.into(),
            marks: span.marks.clone(),
        }));
    }
    atoms
}

impl Engine for CorruptingEngine {
    type Model = RichTextModel;
    type Client = CorruptingClient;
    type Backend = <RichTextEngine as Engine>::Backend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        Ok(Self {
            engine: RichTextEngine::configure(options)?,
            rejects_edits: false,
            recording: None,
        })
    }

    fn get_contract(&self) -> Contract {
        Contract {
            rejects_edits: self.rejects_edits,
            ..self.engine.get_contract()
        }
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<CorruptingClient> {
        Ok(CorruptingClient {
            client: self.engine.start_client(context, config)?,
            process: allocate_process(self.recording.as_deref()),
            rejects_edits: self.rejects_edits,
            recording: self.recording.clone(),
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Self::Backend> {
        self.engine.start_backend(context, config)
    }
}

impl Node for CorruptingClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.client.handle_event(context, event)
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        // A client may discard its replica when it learns of a revocation.
        self.process = allocate_process(self.recording.as_deref());
        self.client.handle_access_change(context, change)
    }
}

impl Client<RichTextModel> for CorruptingClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &RichEdit,
    ) -> EngineResult<()> {
        if self.rejects_edits && id.0.is_multiple_of(5) {
            context.reject_edit(id);
            return Ok(());
        }
        if let Some(recording) = &self.recording {
            let seen = self
                .client
                .read_item(context, notebook, edit.get_target().1)?;
            let recording = &mut *recording.borrow_mut();
            let revocations = recording.revoked_clients.iter();
            let revocation_count = revocations
                .filter(|&&node| node == context.get_node_id())
                .count();
            recording.edits.push(ObservedEdit {
                id,
                process: (self.process, revocation_count),
                edit: edit.clone(),
                seen: seen.as_ref().map(split_atoms).unwrap_or_default(),
            });
        }
        self.client.apply_edit(context, notebook, id, edit)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        self.client.list_items(context, notebook)
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: ItemId,
    ) -> EngineResult<Option<RichItem>> {
        let mut item = self.client.read_item(context, notebook, id)?;
        let Some(recording) = &self.recording else {
            return Ok(item);
        };
        let recording = &mut *recording.borrow_mut();
        let atoms = item.as_ref().map(split_atoms);
        let now = VirtualTime(context.get_simulator_time().as_micros() as u64);
        if let (Some(item), Some(corruption)) = (&mut item, &recording.corruption)
            && corruption.note == id
            && recording.edits.len() == corruption.edit_count
            && now > corruption.barrier
            && atoms.as_ref() == Some(&corruption.texts[0])
        {
            item.set_spans("body", corruption.texts[1].iter().cloned());
        }
        recording.latest_reads.insert(id, atoms);
        Ok(item)
    }
}
