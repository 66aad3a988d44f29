//! A connection or a timer for each creation: a leak, or what each document needs. The only client
//! keeps its documents to itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde_json::{Value, json};
use syncsim_core::contract::{AcknowledgementLevel, Contract, EditKind, FaultKind};
use syncsim_core::engine::*;
use syncsim_core::id::{EditId, ItemId, NodeId, NotebookId, Seed};
use syncsim_core::model::StateReader;
use syncsim_core::model::convergence::{ConvergenceModel, Workload};
use syncsim_core::plan::{Action, EditIntent};
use syncsim_core::result::{Outcome, UNJUDGED_CREATIONS_COUNTER};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;

use crate::plans::*;

const TIMER_PERIOD: Duration = Duration::from_secs(3_600);

/// An edit has its kind, its selector and its document, whose content is the ID of its last edit.
#[derive(Default)]
struct Documents;

impl Workload for Documents {
    type Edit = (String, u32, ItemId);
    type Item = Value;

    fn prepare_edit(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        _: &mut dyn StateReader<ConvergenceModel<Self>>,
    ) -> EngineResult<Option<Self::Edit>> {
        let document = intent.target.unwrap_or(ItemId(edit.0));
        Ok(Some((intent.kind.to_string(), intent.selector, document)))
    }
}

/// When the client opens a connection or starts a timer.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trigger {
    /// For each document, at its creation and at each start.
    Start,
    /// For each document, at its first edit since the start.
    FirstEdit,
    /// The same, but `rename` does not count.
    FirstContentEdit,
    /// In each creation, up to 200 times.
    PooledCreation,
    EachCreation,
    /// The same, and in each of the first 8 updates since the start.
    EachCreationBesidePool,
    EachEdit,
}

#[derive(Clone)]
struct DocumentEngine {
    trigger: Trigger,
    /// Whether one item has all documents in an array, so that an update selects its document itself.
    has_single_item: bool,
    uses_timers: bool,
    /// Whether each edit also starts a timer that fires once.
    has_timeouts: bool,
    edit_kinds: Vec<EditKind>,
}

struct DocumentNode {
    engine: DocumentEngine,
    documents: BTreeMap<ItemId, EditId>,
    open_documents: BTreeSet<ItemId>,
    update_count: u32,
}

impl DocumentNode {
    fn open_document(&mut self, context: &mut Context<'_>, document: ItemId) {
        self.open_documents.insert(document);
        match self.engine.uses_timers {
            true => _ = context.set_timer("watch", 0, TIMER_PERIOD),
            false => _ = context.connect(NodeId::Backend),
        }
    }
}

impl DocumentEngine {
    fn start_node(&self, context: &mut Context<'_>) -> EngineResult<DocumentNode> {
        let documents = context.get_value(b"documents").map(serde_json::from_slice);
        let mut node = DocumentNode {
            engine: self.clone(),
            documents: documents.transpose()?.unwrap_or_default(),
            open_documents: BTreeSet::new(),
            update_count: 0,
        };
        if self.trigger == Trigger::Start {
            for document in node.documents.clone().into_keys() {
                node.open_document(context, document);
            }
        }
        Ok(node)
    }
}

impl Engine for DocumentEngine {
    type Model = ConvergenceModel<Documents>;
    type Client = DocumentNode;
    type Backend = DocumentNode;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        unreachable!("each test constructs its engine")
    }

    fn get_contract(&self) -> Contract {
        Contract {
            edit_kinds: self.edit_kinds.iter().cloned().collect(),
            survived_faults: [FaultKind::ClientCrash, FaultKind::BackendCrash].into(),
            acknowledgement_levels: [AcknowledgementLevel::Local].into(),
            ..Contract::default()
        }
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        _: &ClientConfig,
    ) -> EngineResult<DocumentNode> {
        self.start_node(context)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        _: &BackendConfig,
    ) -> EngineResult<DocumentNode> {
        self.start_node(context)
    }
}

impl Node for DocumentNode {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if let Event::Timer { name: "watch", .. } = event {
            context.set_timer("watch", 0, TIMER_PERIOD);
        }
        Ok(())
    }
}

impl Client<ConvergenceModel<Documents>> for DocumentNode {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        _: NotebookId,
        id: EditId,
        (kind, selector, document): &(String, u32, ItemId),
    ) -> EngineResult<()> {
        let selected = self
            .documents
            .keys()
            .cycle()
            .nth(*selector as usize)
            .copied();
        let is_selected = self.engine.has_single_item && kind != "create";
        let document = &selected.filter(|_| is_selected).unwrap_or(*document);
        let is_new = self.documents.insert(*document, id).is_none();
        self.update_count += u32::from(!is_new);
        if self.engine.has_timeouts {
            context.set_timer("timeout", 0, Duration::from_secs(300));
        }
        let is_closed = !self.open_documents.contains(document);
        let is_triggered = match self.engine.trigger {
            Trigger::Start | Trigger::FirstEdit => is_closed,
            Trigger::FirstContentEdit => is_closed && kind != "rename",
            Trigger::PooledCreation => is_new && self.open_documents.len() < 200,
            Trigger::EachCreation => is_new,
            Trigger::EachCreationBesidePool => is_new || self.update_count <= 8,
            Trigger::EachEdit => true,
        };
        if is_triggered {
            self.open_document(context, *document);
        }
        context.put_value(b"documents", &serde_json::to_vec(&self.documents)?);
        context.sync_blocking(SyncScope::KeyValueStore);
        context.acknowledge_edit(id, AcknowledgementLevel::Local);
        Ok(())
    }

    fn list_items(&mut self, _: &mut Context<'_>, _: NotebookId) -> EngineResult<Vec<ItemId>> {
        Ok(match self.engine.has_single_item {
            true => vec![ItemId(0)],
            false => self.documents.keys().copied().collect(),
        })
    }

    fn read_item(
        &mut self,
        _: &mut Context<'_>,
        _: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Value>> {
        Ok(match self.engine.has_single_item {
            true => {
                (item == ItemId(0)).then(|| json!({"documents": Vec::from_iter(&self.documents)}))
            }
            false => self.documents.get(&item).map(|edit| json!(edit)),
        })
    }
}

fn create_custom_kinds() -> Vec<EditKind> {
    Vec::from(["create", "rename", "write"].map(|name| EditKind::Custom(name.into())))
}

/// Executes 20 edits of the first of `edit_kinds`, which create documents unless they have a `target`.
/// Asserts that some seeds end with `expected`, which is `pass`, `unjudged` or `leak`, and the others pass.
fn assert_outcome(
    trigger: Trigger,
    edit_kinds: &[EditKind],
    target: Option<ItemId>,
    expected: &str,
) {
    let mut edit = create_edit(AUTHOR);
    if let Action::Edit(intent) = &mut edit {
        intent.kind = edit_kinds[0].clone();
        intent.target = target;
    }
    let mut plan = create_plan((1..=20).map(|index| (index * 1_000, edit.clone())));
    plan.clients.truncate(1);
    let is_custom = matches!(edit_kinds[0], EditKind::Custom(_));
    for (has_single_item, uses_timers, has_timeouts, leak_kind) in [
        (false, false, false, "connection_leak"),
        (is_custom, false, false, "connection_leak"),
        (false, true, false, "timer_leak"),
        (is_custom, true, true, "timer_leak"),
    ] {
        let engine = DocumentEngine {
            trigger,
            has_single_item,
            uses_timers,
            has_timeouts,
            edit_kinds: edit_kinds.to_vec(),
        };
        let outcomes = BTreeSet::from_iter((0..32).map(|seed| {
            plan.seed = Seed(seed);
            let result = execute_plan(&engine, &plan, Box::new(NullObserver));
            let is_unjudged =
                (result.coverage.check_counts).contains_key(UNJUDGED_CREATIONS_COUNTER);
            match result.outcome {
                Outcome::Pass if is_unjudged => "unjudged",
                Outcome::Pass => "pass",
                Outcome::Fail(violation) if violation.kind == leak_kind => "leak",
                outcome => panic!("seed {seed}: {outcome:?}"),
            }
        }));
        let description =
            format!("{trigger:?}, {edit_kinds:?}, {leak_kind}, {has_single_item}, {has_timeouts}");
        assert_eq!(outcomes, ["pass", expected].into(), "{description}");
    }
}

#[test]
fn resource_for_each_creation_fails_unless_its_document_needs_it() {
    for edit_kinds in [
        vec![EditKind::CreateNote, EditKind::SetTitle],
        create_custom_kinds(),
    ] {
        for (trigger, expected) in [
            (Trigger::Start, "pass"),
            (Trigger::FirstEdit, "pass"),
            (Trigger::FirstContentEdit, "pass"),
            (Trigger::PooledCreation, "pass"),
            (Trigger::EachCreation, "leak"),
            (Trigger::EachCreationBesidePool, "leak"),
        ] {
            assert_outcome(trigger, &edit_kinds, None, expected);
        }
    }
}

#[test]
fn resource_for_each_edit_fails_although_the_plan_has_only_creations() {
    for edit_kinds in [
        vec![EditKind::CreateNote, EditKind::SetTitle],
        create_custom_kinds(),
    ] {
        assert_outcome(Trigger::EachEdit, &edit_kinds, None, "leak");
    }
}

#[test]
fn resource_for_each_custom_edit_that_creates_nothing_fails() {
    assert_outcome(
        Trigger::EachEdit,
        &create_custom_kinds()[2..],
        Some(ItemId(0)),
        "leak",
    );
}

#[test]
fn resource_for_each_creation_is_counted_if_no_edit_kind_updates() {
    assert_outcome(
        Trigger::FirstEdit,
        &[EditKind::CreateNote],
        None,
        "unjudged",
    );
}
