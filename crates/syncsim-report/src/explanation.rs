//! A plan as numbered steps, each with what the trace shows about it.

use std::collections::BTreeMap;

use syncsim_core::id::{EditId, NodeId, StepId};
use syncsim_core::plan::{Plan, Step, Topology};
use syncsim_core::trace::{TraceEvent, TraceRecord};

use crate::text::get_level_name;
use crate::text::{escape_control_characters, format_timestamp, truncate_text};

const MAX_EDIT_CHARACTER_COUNT: usize = 200;

/// The steps of a plan by ID, each with its position from 1, which is the number that users see.
#[derive(Default)]
pub struct NumberedSteps {
    steps: BTreeMap<StepId, (usize, Step)>,
    topology: Option<Topology>,
}

impl NumberedSteps {
    pub fn new(plan: &Plan) -> Self {
        let steps = plan.steps.iter().zip(1..);
        Self {
            steps: steps
                .map(|(step, number)| (step.id, (number, step.clone())))
                .collect(),
            topology: plan.topology.clone(),
        }
    }

    pub fn describe_step(&self, step: &Step) -> String {
        step.describe_action(self.topology.as_ref())
    }

    /// Returns the name of the kind of the client `node`, if the plan has one.
    pub fn find_client_kind(&self, node: Option<NodeId>) -> Option<&str> {
        self.topology.as_ref()?.find_client_kind(node?)
    }

    /// Returns the step `id`, or the bulk step that has that edit.
    pub fn find_step(&self, id: StepId) -> Option<(usize, &Step)> {
        let (_, (number, step)) = self.steps.range(..=id).next_back()?;
        step.has_id(id).then_some((*number, step))
    }
}

/// Returns the suffix of a step's description. It is empty in a shrunk plan, whose IDs are its numbers.
pub fn format_step_id(id: StepId, number: usize) -> String {
    if id.0 as usize == number {
        return String::new();
    }
    format!(" (ID {})", id.0)
}

/// All text is free of control characters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExplainedStep {
    /// The position in the plan, from 1.
    pub number: usize,
    pub id: StepId,
    pub time: String,
    pub description: String,
    /// For an edit: its content and its acknowledgements.
    pub observations: Vec<String>,
    /// True for the edit that the oracle's finding is about.
    pub is_witness: bool,
}

/// Collects the content and the acknowledgements of edits from a trace.
#[derive(Default)]
pub struct StepExplainer {
    observations: BTreeMap<EditId, Vec<String>>,
}

impl StepExplainer {
    pub fn add_record(&mut self, record: &TraceRecord<'_>) {
        let time = || format_timestamp(record.time.0);
        let (edit, observation) = match &record.event {
            TraceEvent::Edit { id, edit, .. } => {
                let content = truncate_text(edit, MAX_EDIT_CHARACTER_COUNT);
                (id, format!("{id}: {}", escape_control_characters(&content)))
            }
            TraceEvent::Acknowledged { edit, level } => (
                edit,
                format!("acknowledged ({}) at {}", get_level_name(*level), time()),
            ),
            TraceEvent::Rejected { edit } => (edit, format!("rejected at {}", time())),
            _ => return,
        };
        // An engine may repeat an acknowledgement without bound.
        let observations = self.observations.entry(*edit).or_default();
        if observations.len() < 4 {
            observations.push(observation);
        }
    }

    pub fn explain_steps(mut self, plan: &Plan, witness: Option<EditId>) -> Vec<ExplainedStep> {
        let numbered_steps = plan.steps.iter().zip(1..);
        numbered_steps
            .map(|(step, number)| {
                // A bulk step shows its witness edit, or else its first.
                let witness = witness.filter(|edit| step.has_id(StepId(edit.0)));
                ExplainedStep {
                    number,
                    id: step.id,
                    time: format_timestamp(step.at.0),
                    description: escape_control_characters(
                        &step.describe_action(plan.topology.as_ref()),
                    )
                    .into_owned(),
                    observations: self
                        .observations
                        .remove(&witness.unwrap_or(EditId(step.id.0)))
                        .unwrap_or_default(),
                    is_witness: witness.is_some(),
                }
            })
            .collect()
    }
}
