//! Each defect of the engine must be reported by the right oracle, and the correct engine by none.
#![cfg(unix)]

mod harness;

mod access;

mod acknowledgements;

mod background;
mod client_kinds;
mod conflicts;

mod connections;

mod correct_engine;

mod delayed_reads;

mod environment;

mod isolation;

mod excuses;
mod tab_conflicts;

mod hidden_edits;

mod public_reports;

mod subscriptions;

mod values;

mod view;
