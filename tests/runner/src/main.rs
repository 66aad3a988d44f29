//! The reference engine, except that one client performs the option `action` whenever it starts.
//! The option `client` selects it; the default is client 1. The option `model_action` is performed
//! when the model is created. With `needs_stored_data`, only a restart on a used disk performs
//! `action`. The option `assertion_count` enlarges the result's coverage. Each client has
//! `panicking_destructor_count` fields that panic when they are dropped.

mod actions;
mod guarded_client;
#[cfg(target_os = "linux")]
mod process_state;
#[cfg(target_os = "linux")]
mod startup;

use syncsim::model::notebook::NotebookModel;
use syncsim::model::{Model, Plan};
use syncsim::{
    BackendConfig, ClientConfig, ClientId, Context, Contract, Engine, EngineOptions, EngineResult,
};
use syncsim_reference::ReferenceEngine;

use self::guarded_client::{GuardedClient, PanickingGuard};

struct MisbehavingEngine {
    inner: ReferenceEngine,
    action: Option<String>,
    model_action: Option<String>,
    client: ClientId,
    needs_stored_data: bool,
    assertion_count: u32,
    panicking_destructor_count: u32,
}

impl Engine for MisbehavingEngine {
    type Model = NotebookModel;
    type Client = GuardedClient;
    type Backend = <ReferenceEngine as Engine>::Backend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        let mut options = options.clone();
        if let Some(action) = options.remove("configure_action") {
            actions::perform_action(&action);
        }
        Ok(Self {
            action: options.remove("action"),
            needs_stored_data: options.remove("needs_stored_data").is_some(),
            model_action: options.remove("model_action"),
            client: ClientId(
                options
                    .remove("client")
                    .map_or(Ok(1), |text| text.parse())?,
            ),
            assertion_count: (options.remove("assertion_count"))
                .map_or(Ok(0), |text| text.parse())?,
            panicking_destructor_count: (options.remove("panicking_destructor_count"))
                .map_or(Ok(0), |text| text.parse())?,
            inner: ReferenceEngine::configure(&options)?,
        })
    }

    fn get_contract(&self) -> Contract {
        self.inner.get_contract()
    }

    fn create_model(&self, plan: &Plan, contract: &Contract) -> NotebookModel {
        if let Some(action) = &self.model_action {
            actions::perform_action(action);
        }
        NotebookModel::new(plan, contract)
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Self::Client> {
        if let Some(action) = &self.action
            && config.client == self.client
            && (!self.needs_stored_data
                || !context.list_files().is_empty()
                || context.scan_prefix(b"").next().is_some())
        {
            actions::return_error(action)?;
            if action == "crash_in_simulator" {
                actions::crash_in_simulator(context);
            } else if action == "write_large_record" {
                actions::write_large_record(context);
            }
            // The action must observe the same side effects of this with and without a trace.
            let allocating_text = std::fmt::from_fn(|formatter| {
                if action == "read_hash_order" {
                    std::hint::black_box(std::hash::RandomState::new());
                }
                formatter.write_str(format!("about to {action}").leak())
            });
            context.log(format_args!("{allocating_text}"));
            let observation = actions::perform_action(action);
            context.put_value(b"observation", observation.as_bytes());
            context.log(format_args!("observed {observation}"));
        }
        for index in 0..self.assertion_count {
            context.assert_sometimes(&format!("{index:0100}"), true);
        }
        Ok(GuardedClient {
            inner: self.inner.start_client(context, config)?,
            _guards: (0..self.panicking_destructor_count)
                .map(|_| PanickingGuard)
                .collect(),
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Self::Backend> {
        self.inner.start_backend(context, config)
    }
}

syncsim::define_main!(MisbehavingEngine);
