//! A correct engine for a schema with a list and a counter, which shows an edit only once the backend
//! has confirmed it. A client sends all of its operations, and gets all of its notebooks' in return.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use syncsim::model::NotebookState;
use syncsim::model::schema::*;
use syncsim::*;

const POLL_INTERVAL: Duration = Duration::from_secs(60);
const RECONNECT_DELAY: Duration = Duration::from_secs(5);

/// The notebook, a Lamport timestamp and the edit.
type Key = (NotebookId, u64, EditId);
/// Each edit, with the element after which it places its own.
type Operations = BTreeMap<Key, (Edit, Option<ElementId>)>;
type State = NotebookState<SchemaModel>;

/// The engine and its variants. `configure` returns the first.
#[derive(Clone, Copy, PartialEq)]
pub enum ListEngine {
    /// No replica returns a counter of 0.
    Correct,
    /// Correct too: clients with an odd ID return a counter of 0, which the others leave out.
    ReturnsZeroCounters,
    /// A defect, for the test that delayed reads hide no lost move: every replica ignores moves.
    IgnoresMoves,
}

fn load_operations(context: &mut Context<'_>) -> EngineResult<Operations> {
    context.sync_blocking(SyncScope::All);
    let operations = context.get_value(b"state").map(postcard::from_bytes);
    Ok(operations.transpose()?.unwrap_or_default())
}

fn save_operations(context: &mut Context<'_>, operations: &Operations) -> EngineResult<()> {
    let bytes = postcard::to_stdvec(operations)?;
    if context.get_value(b"state") != Some(&bytes) {
        context.put_value(b"state", &bytes);
        context.sync_blocking(SyncScope::All);
    }
    Ok(())
}

/// A placed element follows its `left` neighbor, wherever that is.
fn apply_list_change(list: &mut Vec<Element>, change: &Change, left: Option<ElementId>) {
    let mut remove_element = |id| list.extract_if(.., |other| other.id == id).last();
    let placed_element = match change.clone() {
        Change::InsertElement { element, value, .. } => Some(Element {
            id: element,
            value,
            counter: 0,
        }),
        Change::MoveElement { element, .. } => remove_element(element),
        Change::DeleteElement { element, .. } => remove_element(element).and(None),
        Change::SetElement { element, value, .. } => {
            if let Some(target) = list.iter_mut().find(|other| other.id == element) {
                target.value = value;
            }
            None
        }
        _ => None,
    };
    if let Some(element) = placed_element {
        let find_next_index = |id| {
            let position = list.iter().position(|other| other.id == id);
            position.map_or(list.len(), |index| index + 1)
        };
        list.insert(left.map_or(0, find_next_index), element);
    }
}

impl Engine for ListEngine {
    type Model = SchemaModel;
    type Client = ListClient;
    type Backend = ListBackend;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Ok(Self::Correct)
    }

    fn get_contract(&self) -> Contract {
        let fields = [
            Field::new("steps", FieldType::List(ElementType::Register)),
            Field::new("votes", FieldType::Counter),
        ];
        Contract {
            acknowledgement_levels: [AcknowledgementLevel::Backend].into(),
            ..Contract::from_schema(Schema::new([Collection::new("task", fields)]).unwrap())
        }
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<ListClient> {
        let operations = load_operations(context)?;
        context.connect(NodeId::Backend);
        context.set_timer("poll", 0, POLL_INTERVAL);
        Ok(ListClient {
            engine: *self,
            id: config.client,
            operations,
            pending_keys: BTreeSet::new(),
            connection: None,
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<ListBackend> {
        Ok(ListBackend {
            operations: load_operations(context)?,
            members: config.members.clone(),
        })
    }
}

pub struct ListBackend {
    operations: Operations,
    members: BTreeMap<NotebookId, Vec<ClientId>>,
}

impl Node for ListBackend {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if let Event::Message {
            connection,
            peer: NodeId::Client(client),
            payload,
        } = event
        {
            (self.operations).extend(postcard::from_bytes::<Operations>(payload)?);
            save_operations(context, &self.operations)?;
            let mut operations = self.operations.clone();
            operations.retain(|key, _| self.members[&key.0].contains(&client));
            context.send(connection, &postcard::to_stdvec(&operations)?);
        }
        Ok(())
    }
}

pub struct ListClient {
    engine: ListEngine,
    id: ClientId,
    operations: Operations,
    /// The operations of this process that the backend has not confirmed.
    pending_keys: BTreeSet<Key>,
    connection: Option<ConnectionId>,
}

impl ListClient {
    fn send_operations(&self, context: &mut Context<'_>) -> EngineResult<()> {
        if let Some(connection) = self.connection {
            context.send(connection, &postcard::to_stdvec(&self.operations)?);
        }
        Ok(())
    }

    fn replay_operations(&self, notebook: NotebookId) -> State {
        let mut state = State::new();
        let operations = (self.operations.iter())
            .filter(|(key, _)| key.0 == notebook && !self.pending_keys.contains(key));
        for (_, (edit, left)) in operations {
            match (&edit.change, state.get_mut(&edit.item)) {
                (Change::Create { .. }, _) => {
                    let mut item = Item::new("task");
                    if self.engine == ListEngine::ReturnsZeroCounters && self.id.0 % 2 == 1 {
                        item.set_field("votes", Value::Number(0));
                    }
                    state.insert(edit.item, item);
                }
                (Change::Delete {}, _) => _ = state.remove(&edit.item),
                (Change::MoveElement { .. }, _) if self.engine == ListEngine::IgnoresMoves => {}
                (Change::Increment { amount }, Some(item)) => {
                    let sum = item.get_number("votes").unwrap_or(0) + amount;
                    item.set_field("votes", Value::Number(sum));
                }
                (change, Some(item)) => {
                    let mut list = item.get_list("steps").to_vec();
                    apply_list_change(&mut list, change, *left);
                    item.set_field("steps", Value::List(list));
                }
                (_, None) => {}
            }
        }
        state
    }
}

impl Node for ListClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::ConnectionOpened { connection, .. } => {
                self.connection = Some(connection);
                self.send_operations(context)?;
            }
            Event::ConnectionClosed { .. } => {
                self.connection = None;
                context.set_timer("reconnect", 0, RECONNECT_DELAY);
            }
            Event::Timer { name: "poll", .. } => {
                context.set_timer("poll", 0, POLL_INTERVAL);
                self.send_operations(context)?;
            }
            Event::Timer { .. } => _ = context.connect(NodeId::Backend),
            Event::Message { payload, .. } => {
                let confirmed: Operations = postcard::from_bytes(payload)?;
                self.operations.extend(confirmed.clone());
                save_operations(context, &self.operations)?;
                for key in (self.pending_keys).extract_if(.., |key| confirmed.contains_key(key)) {
                    context.acknowledge_edit(key.2, AcknowledgementLevel::Backend);
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Client<SchemaModel> for ListClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &Edit,
    ) -> EngineResult<()> {
        let left = match edit.change {
            Change::InsertElement { element, index, .. }
            | Change::MoveElement {
                element,
                new_index: index,
                ..
            } => {
                let state = self.replay_operations(notebook);
                let list = state[&edit.item].get_list("steps");
                let ids = list.iter().map(|other| other.id);
                ids.filter(|&id| id != element).take(index).last()
            }
            _ => None,
        };
        let timestamp = 1 + self.operations.keys().map(|key| key.1).max().unwrap_or(0);
        let key = (notebook, timestamp, id);
        self.operations.insert(key, (edit.clone(), left));
        self.pending_keys.insert(key);
        save_operations(context, &self.operations)?;
        self.send_operations(context)
    }

    fn list_items(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        Ok(self.replay_operations(notebook).into_keys().collect())
    }

    fn read_item(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Item>> {
        Ok(self.replay_operations(notebook).remove(&item))
    }

    fn read_notebook(&mut self, _: &mut Context<'_>, notebook: NotebookId) -> EngineResult<State> {
        Ok(self.replay_operations(notebook))
    }
}
