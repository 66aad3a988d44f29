//! Which clients are members of which notebooks, as the steps of a plan change that.
//!
//! A plan lists every notebook that a client ever has. A step excludes the client from one of them.

use std::collections::BTreeMap;

use crate::id::{ClientId, NotebookId};

/// The history of one membership that some step changes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Membership {
    /// Steps overlap, so this is the number of reasons for which the client is no member.
    exclusion_count: u32,
    /// The number of edits made before the latest revocation.
    pub revoked_edit_count: u32,
    /// The same for the latest time at which any process of the client learned of a revocation. It
    /// may have discarded these edits.
    pub discarded_edit_count: u32,
}

impl Membership {
    pub fn is_excluded(self) -> bool {
        self.exclusion_count > 0
    }
}

#[derive(Default)]
pub(crate) struct Memberships(BTreeMap<(ClientId, NotebookId), Membership>);

impl Memberships {
    /// `notebook` must be one that the plan lists for `client`.
    #[inline]
    pub fn get_membership(&self, client: ClientId, notebook: NotebookId) -> Membership {
        self.0.get(&(client, notebook)).copied().unwrap_or_default()
    }

    /// Returns true if `client` was a member until now, when `edit_count` edits have been made.
    pub fn begin_exclusion(
        &mut self,
        client: ClientId,
        notebook: NotebookId,
        edit_count: u32,
    ) -> bool {
        let membership = self.0.entry((client, notebook)).or_default();
        let was_member = !membership.is_excluded();
        membership.exclusion_count += 1;
        if was_member {
            membership.revoked_edit_count = edit_count;
            membership.discarded_edit_count = edit_count;
        }
        was_member
    }

    /// Returns true if `client` is now a member.
    pub fn end_exclusion(&mut self, client: ClientId, notebook: NotebookId) -> bool {
        let membership = self.0.entry((client, notebook)).or_default();
        assert!(membership.is_excluded(), "an exclusion ends after it began");
        membership.exclusion_count -= 1;
        !membership.is_excluded()
    }

    /// Records that `client` may now discard its replica of `notebook`.
    pub fn record_discard(&mut self, client: ClientId, notebook: NotebookId, edit_count: u32) {
        let membership = self.0.entry((client, notebook)).or_default();
        membership.discarded_edit_count = edit_count;
    }
}
