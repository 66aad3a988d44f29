//! Memberships of notebooks.

pub(super) mod grant;
pub(super) mod read_only_member;
pub(super) mod revoke;
pub(super) mod subscribe;
