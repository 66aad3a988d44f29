//! Corrupts the result of one mark or undo in each execution, on all clients alike, and requires a failure unless
//! the specification allows the text.
//!
//! `CORRUPTION_SEEDS=START..END` replaces the sample of `quick` seeds. With `--no-capture`, the test prints its counts.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use strum::VariantArray;
use syncsim::AcknowledgementLevel;
use syncsim::model::rich_text::{RichEdit, Span};
use syncsim::model::schema::Change;
use syncsim_core::plan::{Action, Plan};
use syncsim_core::random::RandomKey;
use syncsim_core::result::{Oracle, Outcome};
use syncsim_core::simulator::Execution;
use syncsim_core::stage::Stage;
use syncsim_core::trace::{Interest, Observer, TraceEvent, TraceRecord};
use syncsim_rich_text_example::Design;

use crate::specification::{Specification, find_atom};
use crate::wrapper::{Atoms, CorruptingEngine, Corruption, ObservedEdit, Recording};
use crate::{create_engine, generate_quick_plan};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
enum CorruptionKind {
    /// The atoms of a mark keep their old values.
    DropMark,
    /// A mark also takes the atom after its range.
    ExtendMark,
    /// A mark lacks the first atom of its range.
    ShortenMark,
    /// The undone edit stays in effect.
    DropUndo,
    /// An undo also removes the marks of the atoms that it concerns.
    ClearMarksInUndo,
}

struct Recorder(Rc<RefCell<Recording>>);

impl Observer for Recorder {
    fn get_interest(&self) -> Interest {
        Interest {
            trace: true,
            ..Interest::default()
        }
    }

    fn record_trace(&mut self, record: &TraceRecord<'_>) {
        match record.event {
            TraceEvent::Acknowledged {
                edit,
                level: AcknowledgementLevel::Backend,
            } => {
                self.0.borrow_mut().acknowledged_edits.insert(edit);
            }
            TraceEvent::AccessChanged {
                client,
                is_member: false,
                ..
            } => {
                self.0.borrow_mut().revoked_clients.push(client.into());
            }
            _ => {}
        }
    }
}

fn execute_with_corruption(
    engine: &mut CorruptingEngine,
    plan: &Plan,
    corruption: Option<Corruption>,
) -> (Outcome, Recording) {
    let recording = engine.recording.insert(Rc::default()).clone();
    recording.borrow_mut().corruption = corruption;
    let mut execution = Execution::new(engine, plan, Box::new(Recorder(recording.clone())));
    // The later stages make further edits, and execute the plan again.
    (
        execution.run_through(Stage::FinalState).outcome,
        recording.take(),
    )
}

/// Gives each of `sources` that `atoms` has the value of the mark `name` that `select_value` returns for it.
fn write_marks(
    atoms: &mut Atoms,
    sources: &[Span],
    name: &str,
    select_value: impl Fn(&Span) -> Option<String>,
) {
    for atom in atoms {
        if let Some(source) = find_atom(sources, &atom.text) {
            atom.marks.remove(name);
            atom.marks
                .extend(select_value(source).map(|value| (name.into(), value)));
        }
    }
}

/// Returns the final text `atoms` with one corruption of `edit`. It is unchanged if `kind` does not apply.
fn corrupt_text(
    kind: CorruptionKind,
    edit: &ObservedEdit,
    undone: Option<&ObservedEdit>,
    mut atoms: Atoms,
) -> Atoms {
    let base = undone.unwrap_or(edit);
    let (covered, following) =
        base.seen[base.find_range().start..].split_at(base.find_range().len());
    match (kind, &base.edit, undone.is_some()) {
        (
            CorruptionKind::DropMark | CorruptionKind::ShortenMark,
            RichEdit::MarkText(mark),
            false,
        ) => {
            let count = if kind == CorruptionKind::DropMark {
                covered.len()
            } else {
                1
            };
            write_marks(&mut atoms, &covered[..count], &mark.name, |seen| {
                seen.marks.get(&mark.name).cloned()
            });
        }
        (CorruptionKind::ExtendMark, RichEdit::MarkText(mark), false) => {
            write_marks(
                &mut atoms,
                &following[..following.len().min(1)],
                &mark.name,
                |_| mark.value.clone(),
            );
        }
        (CorruptionKind::DropUndo, RichEdit::MarkText(mark), true) => {
            write_marks(&mut atoms, covered, &mark.name, |_| mark.value.clone());
        }
        (CorruptionKind::DropUndo, _, true) => match base.find_change() {
            Some(Change::InsertText { text, .. }) => atoms.push(Span {
                text: text.clone(),
                ..Span::default()
            }),
            _ => atoms.retain(|atom| find_atom(covered, &atom.text).is_none()),
        },
        (CorruptionKind::ClearMarksInUndo, _, true) => {
            let concerned_atoms = atoms
                .iter_mut()
                .filter(|atom| find_atom(covered, &atom.text).is_some());
            concerned_atoms.for_each(|atom| atom.marks.clear());
        }
        _ => {}
    }
    atoms
}

/// Returns each corruption that changes the final text of a note whose edits are all required, and whether the
/// specification allows it.
fn list_corruptions(
    kind: CorruptionKind,
    plan: &Plan,
    recording: &Recording,
) -> Vec<(Corruption, bool)> {
    let mut corruptions = Vec::new();
    for (&note, correct) in &recording.latest_reads {
        let edits = recording
            .edits
            .iter()
            .filter(|edit| edit.edit.get_target().1 == note);
        let is_recreated = edits
            .clone()
            .filter(|edit| edit.edit.get_target().2.is_empty())
            .count()
            > 1;
        let are_required = edits
            .clone()
            .all(|edit| recording.acknowledged_edits.contains(&edit.id));
        let Some(correct) = correct.as_ref().filter(|_| are_required && !is_recreated) else {
            continue;
        };
        let specification = Specification(
            edits
                .filter(|edit| edit.edit.get_target().2 == "body")
                .collect(),
        );
        for edit in &specification.0 {
            let corrupted = corrupt_text(
                kind,
                edit,
                specification.find_undone_edit(edit),
                correct.clone(),
            );
            if corrupted != *correct {
                let is_allowed = specification.allows_text(correct, &corrupted);
                let corruption = Corruption {
                    note,
                    barrier: plan.barrier,
                    edit_count: recording.edits.len(),
                    texts: [correct.clone(), corrupted],
                };
                corruptions.push((corruption, is_allowed));
            }
        }
    }
    corruptions
}

#[test]
fn no_forbidden_corruption_of_a_mark_or_an_undo_passes() {
    let seeds = std::env::var("CORRUPTION_SEEDS").map_or(0..120, |text| {
        let (start, end) = text.split_once("..").unwrap();
        start.parse().unwrap()..end.parse().unwrap()
    });
    let mut counts = BTreeMap::<_, u64>::new();
    let mut holes = Vec::new();
    for (seed, design) in seeds.zip(Design::VARIANTS.iter().cycle()) {
        let mut engine = create_engine("design", design);
        let mut plan = generate_quick_plan(&engine, seed);
        // The specification is cubic in the length of a text.
        for step in &mut plan.steps {
            if let Action::Edit(intent) = &mut step.action {
                intent.size_bytes = intent.size_bytes.min(24);
            }
        }
        let (outcome, recording) = execute_with_corruption(&mut engine, &plan, None);
        assert_eq!(outcome, Outcome::Pass, "seed {seed} of {design}");
        for &kind in CorruptionKind::VARIANTS {
            let corruptions = list_corruptions(kind, &plan, &recording);
            let index = RandomKey(seed)
                .derive(kind as u64)
                .draw_below(corruptions.len().max(1) as u64);
            let Some((corruption, is_allowed)) = corruptions.into_iter().nth(index as usize) else {
                continue;
            };
            let description = format!(
                "seed {seed} of {design}: {kind:?} in {}: {:?}",
                corruption.note, corruption.texts
            );
            let classification =
                match execute_with_corruption(&mut engine, &plan, Some(corruption)).0 {
                    Outcome::Fail(violation)
                        if matches!(violation.oracle, Oracle::Durability | Oracle::Model) =>
                    {
                        "detected"
                    }
                    _ if is_allowed => "allowed",
                    outcome => {
                        holes.push(format!("{description}: {outcome:?}"));
                        "hole"
                    }
                };
            *counts.entry((kind, classification)).or_default() += 1;
        }
    }
    println!("{counts:#?}");
    assert!(holes.is_empty(), "{holes:#?}");
    for &kind in CorruptionKind::VARIANTS {
        assert!(
            counts.contains_key(&(kind, "detected")),
            "no {kind:?} was detected"
        );
    }
}
