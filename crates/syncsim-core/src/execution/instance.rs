//! The engine's memory of one process.

use crate::boundary::Context;
use crate::engine::stream::StreamEvent;
use crate::engine::{AccessChange, DeviceEvent, Engine, EngineResult, ErrorResponse, Event, Node};

pub(crate) enum Instance<E: Engine> {
    Stopped,
    Backend(E::Backend),
    Client(E::Client),
}

impl<E: Engine> Instance<E> {
    #[inline(always)]
    pub(super) fn handle_event(
        &mut self,
        context: &mut Context<'_>,
        event: Event<'_>,
    ) -> EngineResult<()> {
        match self {
            Self::Backend(backend) => backend.handle_event(context, event),
            Self::Client(client) => client.handle_event(context, event),
            Self::Stopped => unreachable!("a ready process has an instance"),
        }
    }

    pub(super) fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        match self {
            Self::Backend(backend) => backend.handle_stream_event(context, event),
            Self::Client(client) => client.handle_stream_event(context, event),
            Self::Stopped => unreachable!("a ready process has an instance"),
        }
    }

    pub(super) fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        match self {
            Self::Backend(backend) => backend.handle_access_change(context, change),
            Self::Client(client) => client.handle_access_change(context, change),
            Self::Stopped => unreachable!("a ready process has an instance"),
        }
    }

    pub(super) fn handle_error_response(
        &mut self,
        context: &mut Context<'_>,
        response: ErrorResponse,
    ) -> EngineResult<()> {
        (self.get_client_mut()).handle_error_response(context, response)
    }

    pub(super) fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        match self {
            Self::Backend(backend) => backend.handle_device_event(context, event),
            Self::Client(client) => client.handle_device_event(context, event),
            Self::Stopped => unreachable!("a ready process has an instance"),
        }
    }

    pub(super) fn get_client_mut(&mut self) -> &mut E::Client {
        match self {
            Self::Client(client) => client,
            Self::Backend(_) | Self::Stopped => {
                unreachable!("only running clients are read and edited")
            }
        }
    }
}
