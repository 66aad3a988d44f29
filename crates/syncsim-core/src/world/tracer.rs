//! The trace hash and the observer of an execution.

use crate::time::VirtualTime;
use crate::trace::hasher::TraceHasher;
use crate::trace::progress::Progress;
use crate::trace::{HandlerFrame, Interest, Observer};

pub(crate) struct Tracer {
    pub(crate) hasher: TraceHasher,
    pub(crate) observer: Box<dyn Observer>,
    /// The number of `Handler::Edit` frames.
    pub(super) edit_count: u32,
    /// Read once, so that an observer cannot change the simulator's path during an execution.
    interest: Interest,
    /// The observer's latest answer to `get_frame_target`.
    frame_target: Option<(&'static Progress, VirtualTime)>,
}

impl Tracer {
    pub(crate) fn new(observer: Box<dyn Observer>) -> Self {
        Self {
            hasher: TraceHasher::new(),
            interest: observer.get_interest(),
            observer,
            frame_target: None,
            edit_count: 0,
        }
    }

    #[inline(always)]
    pub(super) fn get_interest(&self) -> Interest {
        self.interest
    }

    /// Returns where a frame of the time `now` may be stored instead of being reported.
    #[inline(always)]
    pub(super) fn find_frame_target(&self, now: VirtualTime) -> Option<&'static Progress> {
        let (progress, end_time) = self.frame_target?;
        (now < end_time).then_some(progress)
    }

    #[inline(always)]
    pub(super) fn report_frame(&mut self, frame: &HandlerFrame) {
        self.observer.enter_handler(frame);
        self.frame_target = self.observer.get_frame_target();
    }

    #[inline(always)]
    pub(crate) fn exit_handler(&mut self) {
        match self.frame_target {
            Some((progress, _)) => progress.enter_model(),
            None => self.observer.enter_model(),
        }
    }
}
