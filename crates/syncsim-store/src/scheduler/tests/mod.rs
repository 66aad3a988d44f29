mod confinement;
mod faults;
mod fixture;
mod policy;
mod sharing;
mod shrinking;
