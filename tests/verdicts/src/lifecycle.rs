//! A client that gives up its connection when its app leaves the foreground.

use syncsim::{AppState, Context};

use crate::defect::Defect;

#[derive(Default)]
pub struct Lifecycle {
    /// `None` until the first event of this start.
    state: Option<AppState>,
    is_paused: bool,
    was_connected: bool,
    has_started_in_background: bool,
}

impl Lifecycle {
    /// Returns whether the contract of `defect` has the fault `background`.
    pub fn is_declared(defect: Defect) -> bool {
        matches!(
            defect,
            Defect::PausesInBackground
                | Defect::ResumesOnlyIfConnected
                | Defect::BackgroundStartNeverSyncs
        )
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    pub fn is_in_background(&self) -> bool {
        matches!(self.state, Some(AppState::Background { .. }))
    }

    /// `is_starting` is true if no time has passed since the start of the process.
    pub fn change_state(
        &mut self,
        context: &mut Context<'_>,
        state: AppState,
        is_connected: bool,
        is_starting: bool,
        defect: Defect,
    ) {
        let was_in_background = self.is_in_background();
        self.state = Some(state);
        if state == AppState::Foreground {
            context.assert_always("return_follows_background", was_in_background);
            context.assert_sometimes("return_to_foreground", true);
            self.is_paused = match defect {
                Defect::ResumesOnlyIfConnected => self.is_paused && !self.was_connected,
                Defect::BackgroundStartNeverSyncs => self.has_started_in_background,
                _ => false,
            };
            return;
        }
        context.assert_sometimes("start_in_background", is_starting);
        context.assert_sometimes("resumption_in_background", was_in_background);
        self.has_started_in_background |= is_starting;
        self.was_connected = is_connected;
        // A launch in the background exists in order to sync.
        self.is_paused =
            !was_in_background || self.is_paused && defect != Defect::PausesInBackground;
    }
}
