//! The oracles that do not depend on a model, one a file. `durability` and `model` are methods of
//! [`Model`](crate::model::Model).

pub(crate) mod acknowledgement;
pub(crate) mod classification;
pub(crate) mod convergence;
mod difference;
pub(crate) mod digest;
pub(crate) mod engine_error;
pub(crate) mod isolation;
pub(crate) mod recovery;
pub(crate) mod settlement;
pub(super) mod sync_status;
mod unfinished_start;
pub(crate) mod view;
