//! The backend as several services: API instances in front of the database.
//!
//! A plan has either all of them or the database alone, which then serves the clients itself.

mod api_instance;
mod database;

use syncsim::stream::StreamEvent;
use syncsim::{
    AccessChange, BackendConfig, ConnectionId, Context, EngineResult, Event, Node, NodeId, Service,
};

use self::api_instance::ApiInstance;
use self::database::Database;
use crate::backend::ReferenceBackend;
use crate::defects::Defects;

const DATABASE_NAME: &str = "database";
const API_INSTANCE_NAMES: [&str; 2] = ["api-1", "api-2"];

/// Returns the contract's services.
pub(crate) fn list_services() -> Vec<Service> {
    let names = [DATABASE_NAME].into_iter().chain(API_INSTANCE_NAMES);
    let create_service = |name| Service {
        is_optional: true,
        ..Service::new(name)
    };
    names.map(create_service).collect()
}

/// Connects a client to a random API instance, as a load balancer would, or else to the database.
pub(crate) fn connect_to_backend(context: &mut Context<'_>) -> ConnectionId {
    if context.list_service_names().nth(1).is_none() {
        return context.connect(NodeId::Backend);
    }
    let index = context.generate_random_u64() as usize % API_INSTANCE_NAMES.len();
    context.connect_to_service(API_INSTANCE_NAMES[index])
}

/// One process of the backend.
pub struct ReferenceService(Role);

enum Role {
    WholeBackend(ReferenceBackend),
    Database(Database),
    ApiInstance(ApiInstance),
}

impl ReferenceService {
    pub(crate) fn start(
        context: &mut Context<'_>,
        config: &BackendConfig,
        defects: Defects,
    ) -> EngineResult<Self> {
        let name = context.get_process_plan().name.as_str();
        if API_INSTANCE_NAMES.contains(&name) {
            return Ok(Self(Role::ApiInstance(ApiInstance::default())));
        }
        let is_database = name == DATABASE_NAME;
        let backend = ReferenceBackend::start(context, config, defects)?;
        Ok(Self(if is_database {
            Role::Database(Database::new(backend, defects))
        } else {
            Role::WholeBackend(backend)
        }))
    }

    /// Returns `None` for a service without the logs.
    fn find_backend(&mut self) -> Option<&mut ReferenceBackend> {
        match &mut self.0 {
            Role::WholeBackend(backend) => Some(backend),
            Role::Database(database) => Some(&mut database.backend),
            Role::ApiInstance(_) => None,
        }
    }
}

impl Node for ReferenceService {
    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        (self.find_backend()).map_or(Ok(()), |backend| {
            backend.handle_stream_event(context, event)
        })
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        (self.find_backend()).map_or(Ok(()), |backend| {
            backend.handle_access_change(context, change)
        })
    }

    #[inline]
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match &mut self.0 {
            Role::WholeBackend(backend) => backend.handle_event(context, event),
            Role::Database(database) => database.handle_event(context, event),
            Role::ApiInstance(instance) => instance.handle_event(context, event),
        }
    }
}
