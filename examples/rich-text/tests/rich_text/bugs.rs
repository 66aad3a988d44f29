//! The verdicts of the correct designs and of each bug.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;

use strum::VariantArray;
use syncsim::{Contract, Engine};
use syncsim_core::plan::Plan;
use syncsim_core::result::{Coverage, ExecutionResult, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::{FiredFault, Interest, NullObserver, Observer, TraceRecord};
use syncsim_rich_text_example::{Bug, Design};
use syncsim_shrink::{CandidateExecutor, Recording, ShrinkOptions, ShrinkOutcome, shrink_plan};

use crate::wrapper::CorruptingEngine;
use crate::{create_engine, generate_quick_plan};

const CORRECT_SEED_COUNT: u64 = 400;
const MAX_SEED_COUNT: u64 = 2_000;
const MAX_SHRUNK_STEP_COUNT: usize = 12;

struct Recorder(Rc<RefCell<Recording>>);

impl Observer for Recorder {
    fn get_interest(&self) -> Interest {
        Interest {
            fired_faults: true,
            trace: true,
        }
    }

    fn record_fired_fault(&mut self, fault: &FiredFault) {
        self.0.borrow_mut().add_fired_fault(*fault);
    }

    fn record_trace(&mut self, record: &TraceRecord<'_>) {
        self.0.borrow_mut().add_trace_record(record);
    }
}

impl CandidateExecutor for CorruptingEngine {
    type Error = Infallible;

    fn get_contract(&self) -> Contract {
        Engine::get_contract(self)
    }

    fn execute_candidate(
        &mut self,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, Infallible> {
        let Some(recording) = recording else {
            return Ok(Some(execute_plan(self, plan, Box::new(NullObserver))));
        };
        let recorded = Rc::new(RefCell::new(recording.clone()));
        let result = execute_plan(self, plan, Box::new(Recorder(recorded.clone())));
        recording.clone_from(&recorded.borrow());
        Ok(Some(result))
    }
}

#[test]
fn each_design_passes_every_edit_kind() {
    for design in Design::VARIANTS {
        let engine = create_engine("design", design);
        let mut coverage = Coverage::default();
        for seed in 0..CORRECT_SEED_COUNT {
            let plan = generate_quick_plan(&engine, seed);
            let result = execute_plan(&engine, &plan, Box::new(NullObserver));
            assert_eq!(result.outcome, Outcome::Pass, "seed {seed} of {design}");
            coverage.merge(&result.coverage);
        }
        for kind in ["mark_text(note.body)", "undo(note.body)"] {
            assert!(
                coverage.edit_counts[kind] > CORRECT_SEED_COUNT,
                "{kind} is rare"
            );
        }
    }
}

/// The engine's undo takes the top of its stack, which lacks a rejected edit and keeps that of a rejected undo.
#[test]
fn each_design_passes_with_rejected_edits() {
    for design in Design::VARIANTS {
        let mut engine = create_engine("design", design);
        engine.rejects_edits = true;
        for seed in 0..CORRECT_SEED_COUNT / 2 {
            let plan = generate_quick_plan(&engine, seed);
            let result = execute_plan(&engine, &plan, Box::new(NullObserver));
            assert_eq!(result.outcome, Outcome::Pass, "seed {seed} of {design}");
        }
    }
}

#[test]
fn each_bug_is_found_and_shrinks_to_a_plan_that_its_design_passes() {
    for &bug in Bug::VARIANTS {
        let expected_kind = match bug {
            Bug::DeletedEndExtendsMark | Bug::InsertionSplitsLink => "wrong_mark",
            Bug::AuthorOrdersMarks | Bug::UndoUsesStaleRange => "missing_edit",
            Bug::UndoClearsMark | Bug::UndoDropsMarks => "wrong_undo",
        };
        let mut engine = create_engine("bug", bug);
        let mut plans = (0..MAX_SEED_COUNT).map(|seed| generate_quick_plan(&engine, seed));
        let plan = plans.find(|plan| {
            let outcome = execute_plan(&engine, plan, Box::new(NullObserver)).outcome;
            matches!(outcome, Outcome::Fail(violation) if violation.kind == expected_kind)
        });
        let plan = plan.unwrap_or_else(|| panic!("no seed of {bug} fails with {expected_kind}"));
        let Ok(ShrinkOutcome::Shrunk(shrunk)) =
            shrink_plan(&mut engine, &plan, ShrinkOptions::default())
        else {
            panic!("seed {} of {bug} was not shrunk", plan.seed);
        };
        let context = format!("seed {} of {bug}: {:#?}", plan.seed, shrunk.plan.steps);
        assert!(
            shrunk.plan.steps.len() <= MAX_SHRUNK_STEP_COUNT,
            "{context}"
        );
        let correct_engine = create_engine("design", bug.get_design());
        let result = execute_plan(&correct_engine, &shrunk.plan, Box::new(NullObserver));
        assert_eq!(result.outcome, Outcome::Pass, "{context}");
    }
}
