//! Process isolation and containment of nondeterminism for syncsim runners.
