mod confinement;
mod faults;
mod fixture;
mod policy;
mod shrinking;
