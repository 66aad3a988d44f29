//! Publishes an execution's progress, and streams what the executor asked for.

use std::borrow::Cow;
use std::fmt;

use syncsim_core::id::NodeId;
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::Checkpoints;
use syncsim_core::trace::inspection::InspectionRecord;
use syncsim_core::trace::progress::Progress;
use syncsim_core::trace::{FiredFault, HandlerFrame, Interest, Observer, TraceEvent, TraceRecord};
use syncsim_runner::protocol::{TaskMessage, TaskSettings};
use syncsim_sandbox::{
    NodePart, enter_handler, format_log_message, get_progress, run_destructors,
    run_on_observer_heap, set_leaked_parts, stop_in_debugger, write_message,
};

pub struct TaskObserver {
    progress: &'static Progress,
    settings: TaskSettings,
    /// Whether a node is the engine's own value, and not a host's handle of a child process.
    is_engine_linked: bool,
    barrier: VirtualTime,
    checkpoint_count: usize,
    /// Handlers before this time need nothing but their frame published.
    next_inspection_time: VirtualTime,
}

impl TaskObserver {
    pub fn new(settings: TaskSettings, barrier: VirtualTime, is_engine_linked: bool) -> Self {
        if is_engine_linked {
            set_leaked_parts(settings.leaked_part_mask);
        }
        Self {
            progress: get_progress(),
            settings,
            is_engine_linked,
            barrier,
            checkpoint_count: 0,
            next_inspection_time: VirtualTime(0),
        }
    }

    fn get_checkpoint_time(&self) -> VirtualTime {
        match self.checkpoint_count {
            Checkpoints::COUNT => VirtualTime(u64::MAX),
            index => Checkpoints::get_time(index, self.barrier),
        }
    }

    #[cold]
    fn inspect_frame(&mut self, frame: &HandlerFrame) {
        // The previous event may have run no code of the engine.
        #[cfg(unix)]
        syncsim_sandbox::exit_if_inspector_stop_is_pending();
        while self.checkpoint_count < Checkpoints::COUNT && frame.time >= self.get_checkpoint_time()
        {
            self.progress
                .set_checkpoint(self.checkpoint_count, frame.trace_hash);
            self.checkpoint_count += 1;
        }
        if self.settings.streams_frames {
            run_on_observer_heap(&mut || write_message(&TaskMessage::Frame(*frame)));
        } else if self.settings.breakpoint_event_index == Some(frame.event_index) {
            stop_in_debugger(format_args!(
                "event {} is next: the {} handler of {} at virtual time {}",
                frame.event_index, frame.handler, frame.node, frame.time
            ));
        } else if self.settings.breakpoint_event_index.is_none() {
            self.next_inspection_time = self.get_checkpoint_time();
        }
    }
}

impl Observer for TaskObserver {
    fn get_interest(&self) -> Interest {
        Interest {
            trace: self.settings.streams_trace,
            fired_faults: self.settings.streams_fired_faults,
        }
    }

    /// A wasm runner has to call its host before every handler.
    fn get_frame_target(&self) -> Option<(&'static Progress, VirtualTime)> {
        cfg!(unix).then_some((self.progress, self.next_inspection_time))
    }

    fn enter_handler(&mut self, frame: &HandlerFrame) {
        self.progress.set_frame(frame);
        enter_handler();
        if frame.time >= self.next_inspection_time {
            self.inspect_frame(frame);
        }
    }

    fn enter_model(&mut self) {
        self.progress.enter_model();
    }

    fn drop_stopped_node(&mut self, drop_node: &mut dyn FnMut()) {
        match self.is_engine_linked {
            true => run_destructors(NodePart::Node, drop_node),
            false => drop_node(),
        }
    }

    fn begin_probe(&mut self) {
        run_on_observer_heap(&mut || write_message(&TaskMessage::ProbeStarted));
    }

    fn record_trace(&mut self, record: &TraceRecord<'_>) {
        run_on_observer_heap(&mut || write_message(&TaskMessage::Trace(record.clone())));
    }

    fn record_log(
        &mut self,
        event_index: u64,
        time: VirtualTime,
        node: NodeId,
        process: Option<&str>,
        message: fmt::Arguments<'_>,
    ) {
        let mut message = format_log_message(message);
        run_on_observer_heap(&mut || {
            let message = std::mem::take(&mut message).into();
            write_message(&TaskMessage::Trace(TraceRecord {
                event_index,
                time,
                node: Some(node),
                event: TraceEvent::Log { message },
                process: process.map(Into::into),
            }));
        });
    }

    fn record_inspection(&mut self, record: &InspectionRecord) {
        run_on_observer_heap(&mut || {
            write_message(&TaskMessage::Inspection(Cow::Borrowed(record)));
        });
    }

    fn record_fired_fault(&mut self, fault: &FiredFault) {
        run_on_observer_heap(&mut || write_message(&TaskMessage::FiredFault(*fault)));
    }
}
