mod confinement;
mod faults;
pub(super) mod fixture;
mod machines;
mod policy;
mod rejections;
mod scale;
mod sharing;
mod shrinking;
