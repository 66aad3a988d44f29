//! Checking a scenario: the limit of each key, and those that involve several keys.

use syncsim_core::contract::EditKind;
use syncsim_core::distribution::{Distribution, Quantity};
use syncsim_core::plan::{
    MAX_CLIENT_COUNT, MAX_DURATION, MAX_EVENT_LIMIT, MAX_GENERATED_STEP_COUNT, MAX_MEMBERSHIP_COUNT,
};
use syncsim_core::time::VirtualDuration;

use super::keys::{
    InvalidValue, Limit, MAX_ENTRY_COUNT, MAX_WEIGHT, Section, Table, Validation, check_range,
};
use super::sections::{Count, Period};
use super::{Phase, SCENARIO_VERSION, Scenario};

fn require(condition: bool, path: &str, describe_problem: impl Fn() -> String) -> Validation {
    if condition {
        return Ok(());
    }
    Err(InvalidValue {
        path: path.to_owned(),
        problem: describe_problem(),
    })
}

fn prefix_path(prefix: &str, index: usize) -> impl Fn(InvalidValue) -> InvalidValue {
    move |error| InvalidValue {
        path: format!("{prefix}.{index}.{}", error.path),
        ..error
    }
}

fn get_highest<T: Quantity>(distribution: &Distribution<T>) -> u64 {
    distribution.get_parameter_range().1.to_units() as u64
}

pub(super) fn check_scenario(scenario: &Scenario) -> Validation {
    require(scenario.version == SCENARIO_VERSION, "version", || {
        let version = scenario.version;
        format!("{version} is not supported; this syncsim reads version {SCENARIO_VERSION}")
    })?;
    require(
        (1..=MAX_EVENT_LIMIT).contains(&scenario.event_limit),
        "event_limit",
        || {
            format!(
                "{} is not between 1 and {MAX_EVENT_LIMIT}",
                scenario.event_limit
            )
        },
    )?;
    scenario.check_keys()?;
    check_notebooks(scenario)?;
    check_edit_weights(scenario)?;
    let connectivity = &scenario.connectivity;
    let periods = (
        &connectivity.online_duration,
        &connectivity.offline_duration,
    );
    check_connectivity_cycles(scenario, "connectivity", periods)?;
    check_client_classes(scenario)?;
    let phase_count = Count::Constant(scenario.phases.len() as u32);
    check_range("phases", &phase_count, 0, MAX_ENTRY_COUNT)?;
    for (index, phase) in scenario.phases.iter().enumerate() {
        check_phase(scenario, phase).map_err(prefix_path("phases", index))?;
    }
    Ok(())
}

fn check_notebooks(scenario: &Scenario) -> Validation {
    let tier_count = scenario.notebooks.len();
    require(
        (1..=MAX_ENTRY_COUNT as usize).contains(&tier_count),
        "notebooks",
        || format!("there are {tier_count} tiers; 1 to {MAX_ENTRY_COUNT} are needed"),
    )?;
    let client_count = get_highest(&scenario.client_count);
    let mut membership_count = 0;
    for (index, tier) in scenario.notebooks.iter().enumerate() {
        let mut check_tier = || {
            tier.check_keys()?;
            let member_count = get_highest(&tier.member_count).min(client_count);
            membership_count += match &tier.notebook_count {
                Some(notebook_count) => get_highest(notebook_count) * member_count,
                None => client_count + member_count,
            };
            require(
                membership_count <= MAX_MEMBERSHIP_COUNT,
                "notebook_count",
                || {
                    format!(
                        "the tiers have {membership_count} memberships (notebook_count times \
                     member_count); the limit is {MAX_MEMBERSHIP_COUNT}"
                    )
                },
            )
        };
        check_tier().map_err(prefix_path("notebooks", index))?;
    }
    let has_weight = scenario
        .notebooks
        .iter()
        .any(|tier| !tier.edit_weight.is_zero());
    require(has_weight, "notebooks.0.edit_weight", || {
        "every tier has the weight 0; at least one must be above 0".to_owned()
    })
}

fn check_edit_weights(scenario: &Scenario) -> Validation {
    let workload = &scenario.workload;
    let built_in = workload.edit_weights.iter();
    let built_in = built_in.map(|(kind, weight)| ("edit_weights", kind.to_string(), weight));
    let custom = workload.custom_edit_weights.iter();
    let custom = custom.map(|(name, weight)| ("custom_edit_weights", name.clone(), weight));
    let mut has_weight = false;
    for (table, name, weight) in built_in.chain(custom) {
        has_weight |= !weight.is_zero();
        check_range(&format!("workload.{table}.{name}"), weight, 0, MAX_WEIGHT)?;
    }
    let has_custom = workload
        .edit_weights
        .keys()
        .any(|kind| matches!(kind, EditKind::Custom(_)));
    require(has_weight && !has_custom, "workload.edit_weights", || {
        "only built-in edit kinds are allowed, and at least one weight must be above 0".to_owned()
    })
}

fn check_client_classes(scenario: &Scenario) -> Validation {
    let classes = &scenario.client_classes;
    let class_count = Count::Constant(classes.len() as u32);
    check_range("client_classes", &class_count, 0, MAX_ENTRY_COUNT)?;
    for (index, class) in classes.iter().enumerate() {
        let table = format!("client_classes.{index}");
        Table.check_value(&table, class)?;
        let is_repeated = classes[..index]
            .iter()
            .any(|other| other.name == class.name);
        require(
            !class.name.is_empty() && !is_repeated,
            &format!("{table}.name"),
            || format!("{:?} is empty, or the name of an earlier class", class.name),
        )?;
        let periods = (&class.online_duration, &class.offline_duration);
        check_connectivity_cycles(scenario, &table, periods)?;
    }
    let has_weight = classes.iter().any(|class| !class.weight.is_zero());
    require(
        has_weight || classes.is_empty(),
        "client_classes.0.weight",
        || "every class has the weight 0; at least one must be above 0".to_owned(),
    )
}

/// `periods` are the values of `online_duration` and `offline_duration` in `table`.
fn check_connectivity_cycles(
    scenario: &Scenario,
    table: &str,
    periods: (&Option<Period>, &Option<Period>),
) -> Validation {
    let (online, offline) = match periods {
        (Some(online), Some(offline)) => (online, offline),
        (None, None) => return Ok(()),
        (online, _) => {
            let key = if online.is_some() {
                "online_duration"
            } else {
                "offline_duration"
            };
            return Err(InvalidValue {
                path: format!("{table}.{key}"),
                problem: "online_duration and offline_duration must both be set".to_owned(),
            });
        }
    };
    let get_typical = |period: &Period| match period {
        Distribution::LogNormal { median, .. } => median.0,
        _ => get_highest(period).div_ceil(2),
    };
    let device_time = (get_highest(&scenario.client_count) * get_highest(&scenario.duration)).min(
        scenario
            .sessions
            .max_device_time
            .as_ref()
            .map_or(u64::MAX, get_highest),
    );
    let cycle_count = device_time / (get_typical(online) + get_typical(offline));
    require(
        cycle_count <= MAX_GENERATED_STEP_COUNT as u64,
        &format!("{table}.online_duration"),
        || {
            format!(
                "{online} gives about {cycle_count} offline periods, and a plan has at most \
             {MAX_GENERATED_STEP_COUNT} steps; raise it, or lower duration or client_count"
            )
        },
    )
}

fn check_phase(scenario: &Scenario, phase: &Phase) -> Validation {
    let zero = VirtualDuration::ZERO;
    let duration = scenario.duration.get_parameter_range().1;
    check_range("start", &phase.start, zero, duration)?;
    check_range("duration", &phase.duration, zero, MAX_DURATION)?;
    check_range(
        "reconnect_window",
        &phase.reconnect_window,
        zero,
        MAX_DURATION,
    )?;
    check_range(
        "offline_client_count",
        &phase.offline_client_count,
        0,
        MAX_CLIENT_COUNT,
    )?;
    Table.check_value("network", &phase.network)
}
