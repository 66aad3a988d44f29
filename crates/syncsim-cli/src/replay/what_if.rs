//! Derives a changed plan from `--without-step` and `--drop-message`.

use std::ops::ControlFlow;

use syncsim_core::id::{MessageKey, StepId};
use syncsim_core::plan::action::MessageFaultPlan;
use syncsim_core::plan::{MessageFault, MessageSelector, Plan, Step};
use syncsim_core::trace::{DropCause, TraceEvent, TraceRecord};
use syncsim_executor::PlanSource;
use syncsim_runner::plan_contract::check_plan_contract;
use syncsim_runner::retry::RetryScope;

use super::subject::{ChangedPlan, ReplaySubject};
use crate::arguments::PlanVariantArguments;
use crate::error::{CliError, CliResult};

impl ReplaySubject {
    /// Applies the options that replace the selected plan by another one.
    pub fn apply_plan_changes(&mut self, arguments: &PlanVariantArguments) -> CliResult<()> {
        self.is_edited = arguments.edited;
        if !arguments.has_changes() {
            return Ok(());
        }
        let mut plan = self.engine.resolve_plan(self.get_plan_source())?;
        // A new step must not take the ID of a removed one, which keys random choices.
        let max_id = plan.steps.iter().map(|step| step.id.0).max();
        let mut descriptions = Vec::new();
        for &id in &arguments.removed_steps {
            let step = remove_step(&mut plan, StepId(id))?;
            let action = step.describe_action(plan.topology.as_ref());
            descriptions.push(format!("Without step {id}: {action}"));
        }
        for (&key, offset) in arguments.dropped_messages.iter().zip(1..) {
            let id = StepId(max_id.unwrap_or(0).saturating_add(offset));
            let step = self.drop_message(&mut plan, key, id)?;
            let action = step.describe_action(plan.topology.as_ref());
            descriptions.push(format!("With step {}: {action}", id.0));
        }
        self.is_edited = true;
        self.changed_plan = Some(ChangedPlan { plan, descriptions });
        Ok(())
    }

    /// Adds the step `id` to `plan`, and returns it.
    fn drop_message(&self, plan: &mut Plan, key: MessageKey, id: StepId) -> CliResult<Step> {
        let create_error = |cause: &dyn std::fmt::Display| {
            CliError::InvalidInput(format!("--drop-message {key}: {cause}"))
        };
        let sending = self.find_record(plan, |record| match record.event {
            TraceEvent::MessageSent { message, to, .. } if message == key => {
                Some((record.time, record.node?, to))
            }
            _ => None,
        })?;
        let Some((time, from, to)) = sending else {
            return Err(create_error(
                &"no message has that key; `syncsim trace` with the other options lists the messages",
            ));
        };
        let fault = MessageFaultPlan {
            from,
            to,
            message: MessageSelector::Key(key),
            fault: MessageFault::Drop,
        };
        let step = Step {
            id,
            at: time.min(plan.barrier),
            action: fault.into(),
            process: None,
        };
        let index = plan.steps.partition_point(|other| other.at <= step.at);
        plan.steps.insert(index, step.clone());
        check_plan_contract(plan, &self.engine.description.contract)
            .map_err(|mismatch| create_error(&mismatch))?;
        // Otherwise the result would be reported for a loss that has not happened.
        let loss = self.find_record(plan, |record| {
            let is_loss = matches!(
                record.event,
                TraceEvent::MessageDropped { message, cause: DropCause::Fault, .. } if message == key
            );
            is_loss.then_some(())
        })?;
        match loss {
            Some(()) => Ok(step),
            None if time > plan.barrier => Err(create_error(&format_args!(
                "it is sent at {time}, and no fault applies after the plan's barrier at {}",
                plan.barrier
            ))),
            None => Err(create_error(
                &"no fault can drop it; its connection may be broken already",
            )),
        }
    }

    /// Traces `plan` until `select_record` returns a value.
    fn find_record<T>(
        &self,
        plan: &Plan,
        select_record: impl Fn(&TraceRecord<'_>) -> Option<T>,
    ) -> CliResult<Option<T>> {
        let mut found = None;
        let mut visit_record = |record: TraceRecord<'_>| {
            found = select_record(&record);
            match found {
                Some(_) => ControlFlow::Break(()),
                None => ControlFlow::Continue(()),
            }
        };
        let source = PlanSource::Plan(plan);
        let scope = RetryScope::HostFaultsAndLimits;
        self.engine
            .trace_plan(source, self.limits, scope, false, &mut visit_record)?;
        Ok(found)
    }
}

fn remove_step(plan: &mut Plan, id: StepId) -> CliResult<Step> {
    if let Some(index) = plan.steps.iter().position(|step| step.id == id) {
        return Ok(plan.steps.remove(index));
    }
    Err(CliError::InvalidInput(format!(
        "--without-step {}: the plan has no step with that ID; `syncsim replay` and `syncsim trace` \
         print a step's ID where it differs from its number",
        id.0
    )))
}
