mod faults;
mod fixture;
mod policy;
