//! Adapts every design to syncsim's traits, for either model.

use std::marker::PhantomData;
use std::rc::Rc;

use syncsim::{
    AccessChange, BackendConfig, Client, ClientConfig, Context, Contract, DeviceEvent, EditId,
    EditKind, Engine, EngineError, EngineOptions, EngineResult, Event, FaultKind, ItemId, Node,
    NotebookId, Query, SyncScope,
};
use syncsim_core::contract::{ClientKind, ClientShare};

use crate::background_client::BackgroundClient;
use crate::delta_sync::{DeltaBackend, DeltaClient};
use crate::designs::{DESIGNS, Design, Protocol};
use crate::gossip::GossipNode;
use crate::log_sync::{LogBackend, LogClient, LogOptions};
use crate::models::RecordModel;
use crate::record::{Change, Record};
use crate::record_sync::{CachingClient, RecordBackend, StoringClient};
use crate::slow_client::SlowClient;
use crate::waiting_client::WaitingClient;

/// A client that is independent of the model.
pub trait RecordClient: Node {
    fn list_visible_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> Vec<ItemId>;
    fn get_visible_record(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> Option<Rc<Record>>;
    fn submit_change(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
        edit: EditId,
        change: Change,
    );
}

pub struct CorrectEngine<M> {
    /// With their names.
    designs: Vec<(&'static str, Design)>,
    /// Whether every client applies its query to its reads. That makes each design a correct subscriber.
    filters_reads: bool,
    model: PhantomData<M>,
}

pub struct BoxedClient {
    client: Box<dyn RecordClient>,
    filters_reads: bool,
}

impl BoxedClient {
    fn find_filter(&self, context: &Context<'_>, notebook: NotebookId) -> Option<Query> {
        self.filters_reads.then(|| context.find_query(notebook))?
    }
}

pub struct BoxedBackend(Box<dyn Node>);

fn create_contract<M: RecordModel>(design: &Design) -> Contract {
    let mut contract = Contract {
        edit_kinds: &EditKind::list_model_kinds(M::NAME)
            - &[syncsim::OptionalEditKind::RecreateItem.into()].into(),
        ..design.contract.clone()
    };
    // To a design that ignores the status, an error response is a closed connection.
    if (contract.survived_faults).contains(&FaultKind::ConnectionReset) {
        (contract.survived_faults).extend([FaultKind::ErrorResponse, FaultKind::PermanentError]);
    }
    // Every design exits after a storage error or an eviction, and then recovers as from a crash or a wipe.
    let faults = &mut contract.survived_faults;
    if faults.contains(&FaultKind::ClientCrash) && faults.contains(&FaultKind::BackendCrash) {
        faults.insert(FaultKind::StorageError);
    }
    if faults.contains(&FaultKind::Wipe) {
        faults.insert(FaultKind::Eviction);
    }
    if design.protocol.allows_tabs() {
        faults.insert(FaultKind::Tab);
    }
    faults.insert(FaultKind::ReadOnlyMember);
    contract.exits_on_storage_error = true;
    contract
}

impl<M: RecordModel> Engine for CorrectEngine<M> {
    type Model = M;
    type Client = BoxedClient;
    type Backend = BoxedBackend;

    /// `design=A+B` selects one kind of client for each design, and the backend of the first.
    /// `filters_reads=true` declares the fault `subscription` for each, and `bandwidth=true` declares
    /// `bandwidth_limit`. A design that repeats its requests at a fixed interval does not survive that.
    /// `clones=true` declares `device_clone` for each design that survives a restore.
    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        let names = options.get("design").map_or("rebase", String::as_str);
        let is_enabled = |key| options.get(key).is_some_and(|value| value == "true");
        let filters_reads = is_enabled("filters_reads");
        let build_design = |name| {
            let entry = DESIGNS
                .iter()
                .find(|entry| entry.name == name && entry.models.contains(&M::NAME));
            let entry = entry.ok_or_else(|| {
                EngineError::new(format!("the {} model has no design {name}", M::NAME))
            })?;
            let mut design = (entry.build_design)();
            if filters_reads {
                design
                    .contract
                    .survived_faults
                    .insert(FaultKind::Subscription);
            }
            if is_enabled("bandwidth") {
                let faults = &mut design.contract.survived_faults;
                faults.insert(FaultKind::BandwidthLimit);
            }
            let faults = &mut design.contract.survived_faults;
            if is_enabled("clones") && faults.contains(&FaultKind::Restore) {
                faults.insert(FaultKind::DeviceClone);
            }
            Ok((entry.name, design))
        };
        Ok(Self {
            designs: names
                .split('+')
                .map(build_design)
                .collect::<EngineResult<_>>()?,
            filters_reads,
            model: PhantomData,
        })
    }

    fn get_contract(&self) -> Contract {
        let contracts = self
            .designs
            .iter()
            .map(|(_, design)| create_contract::<M>(design));
        let contracts = Vec::from_iter(contracts);
        let mut combined = Contract::combine_kinds(&contracts).expect("there is a design");
        if contracts.len() > 1 {
            for ((name, _), contract) in self.designs.iter().zip(&contracts) {
                let share = ClientShare {
                    name: name.to_string(),
                    weight: 1,
                    max_count: None,
                };
                combined.client_kinds.push(ClientKind::new(share, contract));
            }
        }
        combined
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<BoxedClient> {
        let (_, design) = &self.designs[context.get_client_kind_index() as usize];
        let policy = design.contract.conflict_policy;
        let client: Box<dyn RecordClient> = match design.protocol {
            Protocol::Log(options) => {
                Box::new(LogClient::start(context, config, options, policy.deletion))
            }
            Protocol::StoredRecords => Box::new(StoringClient::start(context, config, policy)),
            Protocol::StoredSubset(query_change_policy) => Box::new(
                StoringClient::start_with_queries(context, config, policy, query_change_policy),
            ),
            Protocol::WaitingEdits => Box::new(WaitingClient::new(StoringClient::start(
                context, config, policy,
            ))),
            Protocol::SlowStart(delay) => {
                Box::new(SlowClient::start(context, config, policy, delay))
            }
            Protocol::Background(traffic) => {
                Box::new(BackgroundClient::start(context, config, traffic))
            }
            Protocol::CachedRecords => Box::new(CachingClient::start(context, config)),
            Protocol::Delta => Box::new(DeltaClient::start(context, config, &design.contract)),
            Protocol::Gossip(role) => Box::new(GossipNode::start_client(
                context,
                config,
                role,
                policy.deletion,
            )),
        };
        Ok(BoxedClient {
            client,
            filters_reads: self.filters_reads,
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<BoxedBackend> {
        // After a process crash, unsynced writes are readable but not yet safe to serve.
        context.sync_blocking(SyncScope::All);
        let (_, design) = &self.designs[0];
        let deletion = design.contract.conflict_policy.deletion;
        Ok(BoxedBackend(match design.protocol {
            Protocol::Log(options) => {
                Box::new(LogBackend::start(context, config, options, deletion))
            }
            Protocol::SlowStart(_)
            | Protocol::WaitingEdits
            | Protocol::StoredRecords
            | Protocol::StoredSubset(_)
            | Protocol::CachedRecords => Box::new(RecordBackend {
                deletion,
                serves_queries: matches!(design.protocol, Protocol::StoredSubset(_)),
            }),
            Protocol::Background(_) => Box::new(LogBackend::start(
                context,
                config,
                LogOptions::default(),
                deletion,
            )),
            Protocol::Delta => {
                Box::new(DeltaBackend::start(config, design.contract.restore_policy))
            }
            Protocol::Gossip(role) => {
                Box::new(GossipNode::start_backend(context, config, role, deletion))
            }
        }))
    }
}

impl Node for BoxedBackend {
    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        self.0.handle_access_change(context, change)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.0.handle_event(context, event)
    }
}

impl Node for BoxedClient {
    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        if event == DeviceEvent::StorageEvicted {
            context.exit_process();
            return Ok(());
        }
        self.client.handle_device_event(context, event)
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        self.client.handle_access_change(context, change)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.client.handle_event(context, event)
    }
}

impl<M: RecordModel> Client<M> for BoxedClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &M::Edit,
    ) -> EngineResult<()> {
        let item = M::get_target(edit);
        let change = M::convert_edit(
            edit,
            &self
                .client
                .get_visible_record(context, notebook, item)
                .unwrap_or_default(),
        );
        self.client
            .submit_change(context, notebook, item, id, change);
        Ok(())
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        let mut items = self.client.list_visible_items(context, notebook);
        if let Some(query) = self.find_filter(context, notebook) {
            items.retain(|&item| {
                let record = self.client.get_visible_record(context, notebook, item);
                record.is_some_and(|record| record.matches_query(Some(&query)))
            });
        }
        Ok(items)
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<M::Item>> {
        let query = self.find_filter(context, notebook);
        Ok(M::render_item(item, &mut |id| {
            let record = self.client.get_visible_record(context, notebook, id);
            record.filter(|record| record.matches_query(query.as_ref()))
        }))
    }
}
