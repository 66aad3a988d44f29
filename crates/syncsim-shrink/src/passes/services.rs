//! Removes the services that the backend also works without.

use crate::search::{Search, SearchResult};

pub(super) fn remove_optional_services(search: &mut Search<'_>) -> SearchResult {
    let services = search.contract.services.iter();
    let optional_names: Vec<_> = services
        .filter(|service| service.is_optional)
        .map(|service| service.name.clone())
        .collect();
    let is_optional = |name: &str| optional_names.iter().any(|optional| optional == name);
    if search.get_plan().list_services().any(is_optional) {
        search.try_change(|plan| plan.remove_services(is_optional))?;
    }
    Ok(())
}
