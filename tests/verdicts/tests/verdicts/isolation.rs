//! Leaks in encoded messages, and notebooks that return from a cache. The engine only creates notes,
//! and its backend sends the whole state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::*;
use syncsim_core::result::{
    ExecutionResult, Outcome, UNDECODED_VALUES_COUNTER, VALUELESS_MESSAGES_COUNTER,
};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

const SEED_COUNT: u64 = 60;
const POLL_INTERVAL: Duration = Duration::from_secs(200);

/// The notebook, the ID and the title of each note.
type Notes = BTreeSet<(NotebookId, ItemId, String)>;
type Encoder = fn(&[u8]) -> Vec<u8>;

#[derive(Clone, Copy, Default)]
struct SnapshotEngine {
    /// The backend appends the notes of all notebooks in this encoding.
    leak_encoder: Option<Encoder>,
    /// The backend precedes each response with a constant message that spells every title.
    sends_constant_message: bool,
    /// The backend reverses the titles of odd IDs.
    masks_titles: bool,
    /// A client shows all of its cache until the first response since its start.
    shows_whole_cache: bool,
}

struct SnapshotClient {
    engine: SnapshotEngine,
    notebooks: Vec<NotebookId>,
    notes: Notes,
    has_response: bool,
}

struct SnapshotBackend {
    engine: SnapshotEngine,
    members: BTreeMap<NotebookId, Vec<ClientId>>,
    notes: Notes,
}

fn update_list<T: PartialEq>(list: &mut Vec<T>, element: T, is_contained: bool) {
    list.retain(|other| *other != element);
    list.extend(is_contained.then_some(element));
}

impl SnapshotEngine {
    /// A second call restores the titles.
    fn mask_titles(self, notes: impl IntoIterator<Item = (NotebookId, ItemId, String)>) -> Notes {
        let mask_title = |(notebook, item, title): (_, ItemId, String)| match self.masks_titles
            && item.0 % 2 == 1
        {
            true => (notebook, item, title.chars().rev().collect()),
            false => (notebook, item, title),
        };
        notes.into_iter().map(mask_title).collect()
    }
}

impl Engine for SnapshotEngine {
    type Model = NotebookModel;
    type Client = SnapshotClient;
    type Backend = SnapshotBackend;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Ok(Self::default())
    }

    fn get_contract(&self) -> Contract {
        Contract {
            edit_kinds: [EditKind::CreateNote].into(),
            survived_faults: [
                FaultKind::Offline,
                FaultKind::ClientCrash,
                FaultKind::Grant,
                FaultKind::Revoke,
            ]
            .into(),
            acknowledgement_levels: [AcknowledgementLevel::Local].into(),
            transport_mode: TransportMode::Ordered,
            isolates_notebooks: true,
            hides_revoked_notebooks: true,
            ..Contract::default()
        }
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<SnapshotClient> {
        context.set_timer("poll", 0, Duration::from_secs(1));
        let cache = context.get_value(b"notes").map(serde_json::from_slice);
        Ok(SnapshotClient {
            engine: *self,
            notebooks: config.notebooks.clone(),
            notes: cache.transpose()?.unwrap_or_default(),
            has_response: false,
        })
    }

    fn start_backend(
        &self,
        _: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<SnapshotBackend> {
        Ok(SnapshotBackend {
            engine: *self,
            members: config.members.clone(),
            notes: Notes::new(),
        })
    }
}

impl Node for SnapshotBackend {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        let Event::Message {
            connection,
            peer: NodeId::Client(client),
            payload,
        } = event
        else {
            return Ok(());
        };
        let is_accessible = |note: &(NotebookId, _, _)| self.members[&note.0].contains(&client);
        let uploaded_notes: Notes = serde_json::from_slice(payload)?;
        self.notes
            .extend(uploaded_notes.into_iter().filter(is_accessible));
        let notes = self
            .notes
            .iter()
            .filter(|note| is_accessible(note))
            .cloned();
        let mut response = serde_json::to_vec(&self.engine.mask_titles(notes))?;
        if let Some(encode) = self.engine.leak_encoder {
            response.extend(b"\ndebug");
            response.extend(encode(&serde_json::to_vec(&self.notes)?));
        }
        if self.engine.sends_constant_message {
            let message = [b"[]\n".to_vec(), spell_titles(|_| vec![5])].concat();
            context.send(connection, &message);
        }
        context.send(connection, &response);
        context.close(connection);
        Ok(())
    }

    fn handle_access_change(
        &mut self,
        _: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        update_list(
            self.members.entry(change.notebook).or_default(),
            change.client,
            change.is_member,
        );
        Ok(())
    }
}

impl SnapshotClient {
    fn add_notes(&mut self, context: &mut Context<'_>, notes: Notes) -> EngineResult<()> {
        if !notes.is_subset(&self.notes) {
            self.notes.extend(notes);
            context.write_batch(&[(b"notes", Some(&serde_json::to_vec(&self.notes)?))]);
            context.sync_blocking(SyncScope::All);
        }
        Ok(())
    }
}

impl Node for SnapshotClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::Timer { .. } => {
                context.connect(NodeId::Backend);
                context.set_timer("poll", 0, POLL_INTERVAL);
            }
            Event::ConnectionOpened { connection, .. } => {
                context.send(connection, &serde_json::to_vec(&self.notes)?);
            }
            Event::Message { payload, .. } => {
                self.has_response = true;
                let first_line = payload.split(|&byte| byte == b'\n').next().unwrap();
                let notes: Notes = serde_json::from_slice(first_line)?;
                self.add_notes(context, self.engine.mask_titles(notes))?;
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_access_change(
        &mut self,
        _: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        update_list(&mut self.notebooks, change.notebook, change.is_member);
        Ok(())
    }
}

impl Client<NotebookModel> for SnapshotClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &NoteEdit,
    ) -> EngineResult<()> {
        let title = edit
            .apply_to(None)
            .expect("every edit creates a note")
            .title;
        self.add_notes(context, [(notebook, edit.get_note_id(), title)].into())?;
        context.acknowledge_edit(id, AcknowledgementLevel::Local);
        Ok(())
    }

    fn list_items(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        let is_shown = self.notebooks.contains(&notebook)
            || self.engine.shows_whole_cache && !self.has_response;
        let notes = self
            .notes
            .iter()
            .filter(|note| is_shown && note.0 == notebook);
        Ok(notes.map(|note| note.1).collect())
    }

    fn read_item(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Note>> {
        let note = self.notes.range((notebook, item, String::new())..).next();
        let note = note.filter(|note| (note.0, note.1) == (notebook, item));
        Ok(note.map(|note| Note {
            title: note.2.clone(),
            ..Note::default()
        }))
    }
}

/// Executes the `quick` preset with few edits, because each message has the whole state.
fn execute_seeds(engine: SnapshotEngine) -> impl Iterator<Item = ExecutionResult> {
    let mut scenario = Scenario::get_preset("quick").unwrap();
    scenario.edit_count = Scenario::parse("edit_count = 30").unwrap().edit_count;
    (0..SEED_COUNT).map(move |seed| {
        let plan = generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap();
        execute_plan(&engine, &plan, Box::new(NullObserver))
    })
}

fn has_failure_kind(result: &ExecutionResult, kind: &str) -> bool {
    matches!(&result.outcome, Outcome::Fail(violation) if violation.kind == kind)
}

fn encode_hex(bytes: &[u8]) -> Vec<u8> {
    bytes
        .iter()
        .flat_map(|byte| format!("{byte:02x}").into_bytes())
        .collect()
}

#[test]
fn correct_engine_passes_with_every_value_found() {
    for result in execute_seeds(SnapshotEngine::default()) {
        assert_eq!(result.outcome, Outcome::Pass);
        assert_eq!(
            result.coverage.check_counts.get(UNDECODED_VALUES_COUNTER),
            None
        );
    }
}

#[test]
fn leak_in_a_common_encoding_fails() {
    let encoders: [(&str, Encoder); 8] = [
        ("hexadecimal", encode_hex),
        ("upper-case hexadecimal", |bytes| {
            encode_hex(bytes).to_ascii_uppercase()
        }),
        ("base64", |bytes| STANDARD.encode(bytes).into()),
        ("URL-safe base64", |bytes| {
            URL_SAFE_NO_PAD.encode(bytes).into()
        }),
        ("hexadecimal in base64", |bytes| {
            STANDARD.encode(encode_hex(bytes)).into()
        }),
        ("JSON array", |bytes| serde_json::to_vec(bytes).unwrap()),
        ("UTF-16LE", |bytes| {
            bytes.iter().flat_map(|&byte| [byte, 0]).collect()
        }),
        ("UTF-16BE", |bytes| {
            bytes.iter().flat_map(|&byte| [0, byte]).collect()
        }),
    ];
    for (name, encoder) in encoders {
        let engine = SnapshotEngine {
            leak_encoder: Some(encoder),
            ..SnapshotEngine::default()
        };
        let has_leak = |result| has_failure_kind(&result, "leaked_value");
        assert!(execute_seeds(engine).take(10).any(has_leak), "{name}");
    }
}

/// Returns records whose column name and binary integers spell every title, each after `create_prefix` of
/// that title's length.
fn spell_titles(create_prefix: fn(u8) -> Vec<u8>) -> Vec<u8> {
    let create_record = |id| {
        let title = format!("title-{id}");
        [create_prefix(title.len() as u8), title.into(), vec![0]].concat()
    };
    (0..200).flat_map(create_record).collect()
}

/// Replaces each quote of `json`, so that no value is delimited.
fn replace_quotes(json: &[u8], delimiter: u8) -> Vec<u8> {
    let replace_quote = |&byte| if byte == b'"' { delimiter } else { byte };
    json.iter().map(replace_quote).collect()
}

#[test]
fn binary_data_that_spells_a_value_by_chance_passes() {
    let encoders: [(&str, Encoder); 5] = [
        ("name with its length", |_| spell_titles(|_| vec![5])),
        ("name with 4 bytes of length", |_| {
            spell_titles(|_| vec![5, 0, 0, 0])
        }),
        ("name without a length", |_| spell_titles(|_| Vec::new())),
        ("tag that equals the value's length", |_| {
            spell_titles(|length| vec![length])
        }),
        ("base64", |_| {
            STANDARD.encode(spell_titles(|_| vec![5])).into()
        }),
    ];
    for (name, encoder) in encoders {
        let engine = SnapshotEngine {
            leak_encoder: Some(encoder),
            ..SnapshotEngine::default()
        };
        for result in execute_seeds(engine).take(10) {
            assert_eq!(result.outcome, Outcome::Pass, "{name}");
        }
    }
}

#[test]
fn constant_message_that_spells_a_value_passes() {
    let engine = SnapshotEngine {
        sends_constant_message: true,
        ..SnapshotEngine::default()
    };
    for result in execute_seeds(engine) {
        assert_eq!(result.outcome, Outcome::Pass);
    }
}

#[test]
fn leak_that_resembles_a_match_by_chance_fails_in_the_same_seeds_as_one_in_json() {
    let list_failures = |encoder: Encoder| {
        let results = execute_seeds(SnapshotEngine {
            leak_encoder: Some(encoder),
            ..SnapshotEngine::default()
        });
        Vec::from_iter((results.take(10)).map(|result| has_failure_kind(&result, "leaked_value")))
    };
    let expected = list_failures(<[u8]>::to_vec);
    assert!(expected.contains(&true));
    let encoders: [Encoder; 3] = [
        |json| replace_quotes(json, 0),
        |json| replace_quotes(json, 5),
        |json| [spell_titles(|_| vec![5]), replace_quotes(json, 5)].concat(),
    ];
    for encoder in encoders {
        assert_eq!(list_failures(encoder), expected);
    }
}

#[test]
fn values_in_an_unknown_encoding_are_counted_beside_those_that_are_found() {
    let engine = SnapshotEngine {
        masks_titles: true,
        ..SnapshotEngine::default()
    };
    let is_partly_searched = |result: ExecutionResult| {
        assert_eq!(result.outcome, Outcome::Pass);
        let counts = result.coverage.check_counts;
        counts["isolation"] > 0 && counts.contains_key(UNDECODED_VALUES_COUNTER)
    };
    assert!(execute_seeds(engine).take(10).any(is_partly_searched));
}

#[test]
fn revoked_notebook_that_returns_after_an_offline_restart_fails() {
    let engine = SnapshotEngine {
        shows_whole_cache: true,
        ..SnapshotEngine::default()
    };
    let failures = execute_seeds(engine).filter(|result| has_failure_kind(result, "revoked_item"));
    let failure_count = failures.count();
    assert!(
        failure_count >= 3,
        "{failure_count} of {SEED_COUNT} seeds failed"
    );
}

#[test]
fn encrypted_message_that_only_repeats_values_is_counted() {
    fn encrypt_bytes(bytes: &[u8]) -> Vec<u8> {
        let key = syncsim_core::random::RandomKey::from_seed(Seed(0));
        let encrypt_byte =
            |(index, byte): (u64, &u8)| byte ^ key.derive(index).draw_below(256) as u8;
        (0..).zip(bytes).map(encrypt_byte).collect()
    }
    let encoders: [Encoder; 2] = [encrypt_bytes, |bytes| {
        STANDARD.encode(encrypt_bytes(bytes)).into()
    }];
    for encoder in encoders {
        let mut results = execute_seeds(SnapshotEngine {
            leak_encoder: Some(encoder),
            ..SnapshotEngine::default()
        });
        assert!(results.any(|result| {
            let counts = &result.coverage.check_counts;
            counts["isolation"] > 0 && counts.contains_key(UNDECODED_VALUES_COUNTER)
        }));
    }
}

#[test]
fn leak_in_an_unknown_encoding_that_does_not_look_random_is_counted() {
    let encoders: [Encoder; 2] = [
        |bytes| bytes.iter().rev().copied().collect(),
        |bytes| bytes.iter().map(|byte| byte ^ 1).collect(),
    ];
    for encoder in encoders {
        let mut results = execute_seeds(SnapshotEngine {
            leak_encoder: Some(encoder),
            ..SnapshotEngine::default()
        });
        assert!(results.any(|result| {
            let counts = &result.coverage.check_counts;
            counts["isolation"] > 0
                && counts.contains_key(VALUELESS_MESSAGES_COUNTER)
                && counts.contains_key(UNDECODED_VALUES_COUNTER)
        }));
    }
}
