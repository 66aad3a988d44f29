//! Reference models, and every type that an implementation of [`Model`] has to name.
//!
//! The shortest model of your own is a [`convergence::Workload`]:
//!
//! ```
//! use syncsim::model::convergence::{ConvergenceModel, Workload};
//! use syncsim::model::{EditIntent, StateReader};
//! use syncsim::{EditId, EngineResult};
//!
//! #[derive(Default)]
//! struct Cards;
//!
//! impl Workload for Cards {
//!     type Edit = String;
//!     type Item = String;
//!
//!     fn prepare_edit(
//!         &mut self,
//!         edit: EditId,
//!         intent: &EditIntent,
//!         _reader: &mut dyn StateReader<ConvergenceModel<Self>>,
//!     ) -> EngineResult<Option<String>> {
//!         Ok(Some(format!("{edit} in column {}", intent.selector % 3)))
//!     }
//! }
//! ```

pub use syncsim_core::ledger::{EditRecord, Ledger, Requirement};
pub use syncsim_core::model::*;
pub use syncsim_core::plan::{EditIntent, Plan};
pub use syncsim_core::result::{Coverage, Oracle, Violation, Witness};
pub use syncsim_generator::schema_file::{MAX_SCHEMA_BYTES, SchemaDeclaration, parse_schema};
