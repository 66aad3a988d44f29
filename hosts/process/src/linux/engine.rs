//! The `Engine` whose nodes are the programs of a manifest.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::rc::{Rc, Weak};

use syncsim_core::contract::Contract;
use syncsim_core::engine::{
    BackendConfig, ClientConfig, Context, Engine, EngineError, EngineOptions, EngineResult,
};
use syncsim_core::id::NodeId;
use syncsim_core::index::DeviceIndex;
use syncsim_core::model::Model;

use crate::linux::driver::Notification;
use crate::linux::image::Image;
use crate::linux::kernel::address::{get_node_address, get_service_address};
use crate::linux::kernel::loading::Templates;
use crate::linux::kernel::lock_wait::LockWaits;
use crate::linux::kernel::network::DEFAULT_SEND_TIMEOUT;
use crate::linux::kernel::state::{MappedFiles, NodeSettings};
use crate::linux::kernel::synthetic_file::BACKEND_HOST_NAME;
use crate::linux::node::ProcessNode;
use crate::manifest::{Manifest, Program};
use crate::part::ProcessPart;

/// The programs of one build. Create and use it within [`run_with_guests`](crate::run_with_guests).
pub struct ProcessEngine<M> {
    manifest: Manifest,
    contract: Contract,
    image: Rc<Image>,
    templates: Rc<Templates>,
    mapped_files: Rc<MappedFiles>,
    lock_waits: Rc<LockWaits>,
    device_tokens: RefCell<BTreeMap<DeviceIndex, Weak<()>>>,
    model: PhantomData<M>,
}

impl<M: Model> ProcessEngine<M> {
    /// Returns the engine that runs the programs of `part`.
    pub fn new(part: ProcessPart) -> Self {
        Self {
            manifest: part.manifest,
            contract: part.contract,
            image: Rc::new(Image::new(part.root_directory)),
            templates: Rc::default(),
            mapped_files: Rc::default(),
            lock_waits: Rc::default(),
            device_tokens: RefCell::default(),
            model: PhantomData,
        }
    }

    fn start_node(
        &self,
        context: &mut Context<'_>,
        program: Option<&Program>,
        notification: &Notification<'_>,
    ) -> EngineResult<ProcessNode> {
        let plan = context.get_process_plan();
        let service_names = Vec::from_iter(context.list_service_names().map(str::to_owned));
        let node = context.get_node_id();
        let (host_name, address) = match (
            node,
            service_names
                .iter()
                .position(|service| *service == plan.name),
        ) {
            (NodeId::Client(client), _) => (format!("client-{}", client.0), get_node_address(node)),
            (NodeId::Backend, Some(index)) if !plan.name.is_empty() => {
                (plan.name.clone(), get_service_address(index))
            }
            (NodeId::Backend, _) => (BACKEND_HOST_NAME.into(), get_node_address(node)),
        };
        let mut variables: BTreeMap<_, _> = self.manifest.options.clone();
        variables.insert("host_name".into(), host_name.clone());
        let build_step = self.manifest.build_step.as_ref();
        let settings = NodeSettings {
            image: self.image.clone(),
            templates: self.templates.clone(),
            mapped_files: self.mapped_files.clone(),
            lock_waits: self.lock_waits.clone(),
            device: plan.device,
            device_token: self.acquire_device_token(plan.device),
            host_name,
            address,
            service_names,
            host_names: self.manifest.host_names.clone(),
            send_timeout: match self.manifest.contract.contains_key("transport_timeout") {
                true => self.contract.transport_timeout.into(),
                false => DEFAULT_SEND_TIMEOUT,
            },
            output_path: build_step.and_then(|step| step.output_path.clone()),
        };
        ProcessNode::start(context, settings, program, &variables, notification)
    }

    fn acquire_device_token(&self, device: DeviceIndex) -> Rc<()> {
        let mut tokens = self.device_tokens.borrow_mut();
        let token = (tokens.get(&device).and_then(Weak::upgrade)).unwrap_or_default();
        tokens.insert(device, Rc::downgrade(&token));
        token
    }

    /// Returns `None` for an idle node of a build step.
    fn require_program<'a>(&self, program: Option<&'a Program>, key: &str) -> Option<&'a Program> {
        if program.is_none() && self.manifest.build_step.is_none() {
            syncsim::runner::report_unsupported_call(&format!(
                "the syncsim.toml of {} has no `[{key}]`; add it, or compose this project with one that has it",
                self.manifest.name
            ))
        }
        program
    }
}

impl<M: Model> Engine for ProcessEngine<M> {
    type Model = M;
    type Client = ProcessNode;
    type Backend = ProcessNode;

    fn configure(_options: &EngineOptions) -> EngineResult<Self> {
        Err(EngineError::new(
            "an engine of the process host is created by `ProcessEngine::new`",
        ))
    }

    fn get_contract(&self) -> Contract {
        self.contract.clone()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<ProcessNode> {
        let notification = Notification::StartClient {
            client: config.client,
            notebooks: &config.notebooks,
            read_only_members: context.list_read_only_members(),
            is_online: context.is_online(),
            queries: config
                .notebooks
                .iter()
                .filter_map(|&notebook| Some((notebook, context.find_query(notebook)?)))
                .collect(),
        };
        self.start_node(
            context,
            self.require_program(self.manifest.client.as_ref(), "client"),
            &notification,
        )
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<ProcessNode> {
        let notification = Notification::StartBackend {
            members: &config.members,
            restore_count: context.get_restore_count(),
            read_only_members: context.list_read_only_members(),
        };
        self.start_node(
            context,
            self.require_program(self.manifest.backend.as_ref(), "backend"),
            &notification,
        )
    }
}
