//! One running node: a kernel with its processes, and the requests to its driver.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use syncsim::runner::report_unsupported_call;
use syncsim_core::boundary::ClientRequest;
use syncsim_core::engine::stream::StreamEvent;
use syncsim_core::engine::{AccessChange, Client, Context, DeviceEvent, EngineResult, Event, Node};
use syncsim_core::id::{EditId, ItemId, NotebookId};
use syncsim_core::model::{Model, NotebookState};
use syncsim_stdio::{parse_item, parse_notebook};

use crate::linux::build_step::{accept_all_connections, log_output_file};
use crate::linux::crash::{describe_ending, describe_panic, describe_silent_panic};
use crate::linux::driver::{Notification, RequestLine, parse_json, report_unrequested_result};
use crate::linux::kernel::clock::Boot;
use crate::linux::kernel::description::DescriptionId;
use crate::linux::kernel::error::CallError;
use crate::linux::kernel::readiness::READABLE;
use crate::linux::kernel::state::{Kernel, NodeSettings};
use crate::linux::kernel::thread::WaitKey;
use crate::linux::machine::process::{end_handler, has_other_hosts};
use crate::linux::refusal::{report_refusals, report_required_calls, report_required_file};
use crate::linux::scheduler::run_threads;
use crate::manifest::Program;

/// The ID of a main process is drawn from this range, as it differs between real starts.
const MAIN_PROCESS_IDS: std::ops::Range<u64> = 1_000..30_000;

/// A client or a service of the backend that runs in the process host.
pub struct ProcessNode {
    kernel: Box<Kernel>,
    /// `None` if no program runs.
    driver_socket: Option<DescriptionId>,
    /// The request that the driver did not answer within its handler.
    deferred_request: Option<ClientRequest>,
    /// The late answer to a read, which the simulator may ask for again.
    late_answer: Option<(ClientRequest, Box<RawValue>)>,
    /// The time of the latest handler, if that was a read in which no other thread or timer ran.
    quiet_read_time: Option<Duration>,
}

/// Returns the driver's socket, or `None` if the start has failed, and is to be repeated.
fn start_program(
    kernel: &mut Kernel,
    context: &mut Context<'_>,
    program: &Program,
    variables: &BTreeMap<String, String>,
) -> Option<DescriptionId> {
    let result = (kernel.clear_volatile_directories(context))
        .and_then(|()| kernel.install_initial_files(context, program))
        .and_then(|()| kernel.launch_program(context, program, variables));
    match result {
        Ok(socket) => Some(socket),
        // The program has not run, so it cannot handle this storage error.
        Err(error @ CallError::Errno(libc::EIO | libc::ENOSPC)) => {
            context.log(format_args!("the start is repeated after: {error}"));
            context.restart_process();
            None
        }
        Err(error) => report_unsupported_call(&format!(
            "the process host cannot start {}: {error}",
            program.command[0]
        )),
    }
}

impl ProcessNode {
    pub(crate) fn start(
        context: &mut Context<'_>,
        settings: NodeSettings,
        program: Option<&Program>,
        variables: &BTreeMap<String, String>,
        notification: &Notification<'_>,
    ) -> EngineResult<Self> {
        let id_count = MAIN_PROCESS_IDS.end - MAIN_PROCESS_IDS.start;
        let process_id = MAIN_PROCESS_IDS.start + context.generate_random_u64() % id_count;
        let boot = Boot::read_latest(context, settings.device);
        let mut kernel = Box::new(Kernel::new(settings, process_id as u32, boot));
        kernel.begin_handler(context);
        let driver_socket = match program {
            Some(program) => start_program(&mut kernel, context, program, variables),
            None => {
                accept_all_connections(context);
                None
            }
        };
        let mut node = Self {
            kernel,
            driver_socket,
            deferred_request: None,
            late_answer: None,
            quiet_read_time: None,
        };
        node.notify_driver(context, notification)?;
        Ok(node)
    }

    /// Applies `change` to the kernel, and runs the node until all its threads wait. Returns the
    /// result that the driver has sent meanwhile.
    fn run_handler(
        &mut self,
        context: &mut Context<'_>,
        change: impl FnOnce(&mut Kernel, &mut Context<'_>),
    ) -> EngineResult<Option<Box<RawValue>>> {
        self.quiet_read_time = None;
        let kernel = &mut *self.kernel;
        kernel.begin_handler(context);
        change(kernel, context);
        kernel.reload_mapped_files(context);
        run_threads(kernel, context);
        kernel.flush_mapped_files(context);
        kernel.announce_woken_futexes(context);
        kernel.end_handler(context);
        if let Some(path) = &kernel.settings.output_path
            && kernel
                .ending
                .as_ref()
                .is_some_and(|ending| ending.status == 0)
        {
            log_output_file(context, path);
        }
        end_handler();
        if has_other_hosts() {
            // Another host could end the execution with a verdict that a refused call has caused.
            report_refusals();
        }
        let absent_calls = std::mem::take(&mut kernel.absent_calls);
        let missing_files = kernel.missing_files.take();
        let thread_id = kernel.latest_thread_id;
        kernel.output.has_handler_output = false;
        self.take_handler_result(context).inspect_err(|error| {
            report_required_calls(&absent_calls, error);
            if let Some(files) = missing_files {
                report_required_file(&files, thread_id, error);
            }
        })
    }

    /// Returns the driver's result, or the error or crash of the handler that has just run.
    fn take_handler_result(
        &mut self,
        context: &mut Context<'_>,
    ) -> EngineResult<Option<Box<RawValue>>> {
        let kernel = &mut *self.kernel;
        let result = kernel.driver_output.take_result()?;
        let child_crash = kernel.child_crash.take();
        let panic_backtrace = kernel.panic_backtrace.take();
        let panic_error = match kernel.output.panic_report.take() {
            Some(report) => Some(describe_panic(&report)),
            None => panic_backtrace
                .map(|frames| describe_silent_panic(&frames, &kernel.output.get_tail())),
        };
        let describe =
            |subject, ending| describe_ending(subject, ending, &kernel.output.get_tail());
        match (&kernel.ending, &child_crash, panic_error) {
            (None, None, None) => Ok(result),
            // After a storage error, the program may also give up only a child or a thread.
            (None, ..) if context.may_exit_process() => Ok(result),
            (Some(_), ..) if context.may_exit_process() => {
                context.exit_process();
                Ok(None)
            }
            (_, Some(crash), _) => Err(describe("a child process", crash)),
            (Some(ending), ..) => Err(describe("the process", ending)),
            (None, None, Some(error)) => Err(error),
        }
    }

    /// Like `run_handler`, for an event, in which the driver may answer a deferred request.
    fn handle_change(
        &mut self,
        context: &mut Context<'_>,
        change: impl FnOnce(&mut Kernel, &mut Context<'_>),
    ) -> EngineResult<()> {
        if let Some(result) = self.run_handler(context, change)? {
            let request = self
                .deferred_request
                .take()
                .ok_or_else(report_unrequested_result)?;
            self.late_answer = Some((request, result));
            context.complete_operation();
        }
        Ok(())
    }

    /// Returns the change that passes `message` to the driver.
    fn create_delivery<T: Serialize>(
        &self,
        message: &T,
    ) -> impl FnOnce(&mut Kernel, &mut Context<'_>) + use<T> {
        let socket = self.driver_socket;
        let mut line = serde_json::to_vec(message).expect("a message serializes");
        line.push(b'\n');
        move |kernel, _| {
            // A server may have closed the descriptor that it knows nothing of.
            if let Some(socket) = socket.filter(|id| kernel.descriptions.contains_key(id)) {
                kernel.get_channel(socket).received.extend(line);
                kernel.notify_watchers(socket, READABLE);
            }
        }
    }

    fn notify_driver(
        &mut self,
        context: &mut Context<'_>,
        notification: &Notification<'_>,
    ) -> EngineResult<()> {
        self.handle_change(context, self.create_delivery(notification))
    }

    fn deliver_request(
        &mut self,
        context: &mut Context<'_>,
        request: &ClientRequest,
    ) -> EngineResult<Option<Box<RawValue>>> {
        let is_read = !matches!(request, ClientRequest::ApplyEdit { .. });
        let time = context.get_monotonic_time();
        let is_unchanged = is_read && self.quiet_read_time == Some(time);
        let wake_count = self.kernel.wake_count;
        let was_runnable = !self.kernel.runnable_threads.is_empty();
        self.kernel.driver_output.expect_result(is_read);
        let result = self.run_handler(
            context,
            self.create_delivery(&RequestLine {
                request,
                is_unchanged,
            }),
        )?;
        // The request itself wakes the driver's thread. Another tab may write at the same time.
        let is_quiet = is_read
            && !self.kernel.shares_device()
            && result.is_some()
            && self.kernel.wake_count == wake_count + 1
            && !was_runnable;
        self.quiet_read_time = is_quiet.then_some(time);
        Ok(result)
    }

    /// Returns `None` if the request is deferred.
    fn send_request<T: DeserializeOwned>(
        &mut self,
        context: &mut Context<'_>,
        request: ClientRequest,
    ) -> EngineResult<Option<T>> {
        let result = match self.late_answer.take() {
            Some((answered, result)) if answered == request => Some(result),
            _ => self.deliver_request(context, &request)?,
        };
        if result.is_none() && self.kernel.ending.is_none() {
            context.defer_operation(request.get_description());
            self.deferred_request = Some(request);
        }
        result
            .map(|json| parse_json(json.get().as_bytes()))
            .transpose()
    }
}

impl Drop for ProcessNode {
    /// A crash inside a handler undoes the later changes on the disk, which other nodes' mappings still show.
    fn drop(&mut self) {
        self.kernel.invalidate_mapped_files();
    }
}

impl Node for ProcessNode {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::Timer { .. } => self.handle_change(context, |_, _| {}),
            Event::SyncCompleted { sync } => self.handle_change(context, |kernel, _| {
                kernel.wake_waiters(WaitKey::Sync(sync), Some(0))
            }),
            Event::ConnectivityChanged { is_online } => {
                self.notify_driver(context, &Notification::ConnectivityChanged { is_online })
            }
            Event::ConnectionOpened { .. }
            | Event::ConnectionClosed { .. }
            | Event::Message { .. } => report_unsupported_call(
                "a node of the process host has only byte streams, but a peer opened a connection of messages to it",
            ),
        }
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        // `start_client` has had only the queries of the notebooks that the client had then.
        if change.is_member
            && let query @ Some(_) = context.find_query(change.notebook)
        {
            let notebook = change.notebook;
            self.notify_driver(context, &Notification::QueryChanged { notebook, query })?;
        }
        self.notify_driver(context, &Notification::AccessChanged(change))
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        if let DeviceEvent::QueryChanged { notebook } = event {
            let query = context.find_query(notebook);
            return self.notify_driver(context, &Notification::QueryChanged { notebook, query });
        }
        if let DeviceEvent::AppStateChanged(state) = event {
            return self.notify_driver(context, &Notification::AppStateChanged(state.into()));
        }
        self.handle_change(context, |kernel, _| match event {
            DeviceEvent::SyncFailed { sync, error } => {
                kernel.invalidate_mapped_files();
                kernel.wake_waiters(
                    WaitKey::Sync(sync),
                    Some(-i64::from(error.get_linux_errno())),
                );
            }
            DeviceEvent::LockReleased => {
                kernel.wake_waiters(WaitKey::Lock, None);
                kernel.wake_waiters(WaitKey::NodeStop, None);
            }
            DeviceEvent::Notification { payload } => kernel.wake_announced_futexes(payload),
            _ => {}
        })
    }

    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        self.handle_change(context, |kernel, context| {
            kernel.handle_stream_event(context, event)
        })
    }
}

impl<M: Model> Client<M> for ProcessNode {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &M::Edit,
    ) -> EngineResult<()> {
        let request = ClientRequest::from_edit(notebook, id, edit)?;
        self.send_request::<serde::de::IgnoredAny>(context, request)
            .map(drop)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        Ok(
            (self.send_request(context, ClientRequest::ListItems { notebook })?)
                .unwrap_or_default(),
        )
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<M::Item>> {
        let result = self.send_request(context, ClientRequest::ReadItem { notebook, item })?;
        result.map_or(Ok(None), parse_item::<M>)
    }

    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<NotebookState<M>> {
        let result = self.send_request(context, ClientRequest::ReadNotebook { notebook })?;
        result.map_or_else(|| Ok(BTreeMap::new()), parse_notebook::<M>)
    }
}
