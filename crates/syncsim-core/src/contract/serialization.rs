//! The `Serialize` implementation of [`Contract`].

use serde::ser::SerializeStruct;
use serde::{Serialize, Serializer};

use super::Contract;

/// Takes the fields before `client_kinds`, in their order of declaration, which postcard depends on.
macro_rules! implement_serialize {
    ($($field:ident,)+) => {
        /// JSON omits an empty `client_kinds`, because earlier releases reject an unknown field.
        /// `skip_serializing_if` would also omit it in postcard, which has no field names.
        impl Serialize for Contract {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                // The pattern is exhaustive, so a field that the list lacks is a compile error.
                let Self { $($field,)+ client_kinds, part_transport_timeouts: _ } = self;
                let has_kinds = !client_kinds.is_empty() || !serializer.is_human_readable();
                let field_count = [$(stringify!($field)),+].len() + usize::from(has_kinds);
                let mut fields = serializer.serialize_struct("Contract", field_count)?;
                $(fields.serialize_field(stringify!($field), $field)?;)+
                if has_kinds {
                    fields.serialize_field("client_kinds", client_kinds)?;
                }
                fields.end()
            }
        }
    };
}

implement_serialize! {
    transport_mode,
    transport_timeout,
    edit_kinds,
    acknowledgement_levels,
    rejects_edits,
    conflict_policy,
    schema,
    forbids_interleaving,
    max_convergence_time,
    idle_budget,
    survived_faults,
    sometimes_assertions,
    fault_points,
    services,
    previous_versions,
    upgrade_order,
    max_client_process_count,
    persistence_delay,
    partial_cache,
    disabled_checks,
    resumes_acknowledgements,
    restore_policy,
    isolates_notebooks,
    hides_revoked_notebooks,
    exits_on_storage_error,
}
