//! Where the attempts of a task run. No backend repeats an attempt that it has reported.

pub(crate) mod farm;
pub(crate) mod inline;
pub(crate) mod interface;
pub(crate) mod interruptible;
pub(crate) mod local;
