mod confinement;
mod faults;
pub(super) mod fixture;
mod machines;
mod policy;
mod sharing;
mod shrinking;
