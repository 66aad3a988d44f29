mod confinement;
mod faults;
mod fixture;
mod machines;
mod policy;
mod sharing;
mod shrinking;
