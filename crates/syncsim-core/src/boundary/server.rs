//! Answers a remote engine's calls with the context of the world.

use std::collections::BTreeMap;

use serde::Serialize;

use super::bytes::Bytes;
use super::call::Call;
use super::calls::types::*;
use super::context::Context;
use super::file_delta::FileDelta;
use super::timer_names::TimerNames;

/// No read of a stream returns more, because a stream's window is smaller.
const MAX_STREAM_READ_BYTES: usize = 16 << 20;

/// The encoded result of a call, or `None` for a call that has none. It fails for invalid arguments.
type Answer<'a> = postcard::Result<Option<&'a [u8]>>;

/// Answers the calls of one remote engine.
#[derive(Default)]
pub struct CallServer {
    /// What each instance last read of each file.
    file_contents: BTreeMap<(u32, FileId), Vec<u8>>,
    timer_names: TimerNames,
    result: Vec<u8>,
}

/// One call whose answer is due.
struct PendingCall<'a, 'w> {
    context: &'a mut Context<'w>,
    instance: u32,
    arguments: &'a [u8],
}

macro_rules! answer_with {
    ($server:ident, $call:expr) => {{
        $call;
        Ok(None)
    }};
    ($server:ident, $call:expr, $result:ty) => {
        $server.encode_result($call)
    };
}

macro_rules! define_dispatch {
    (
        $($section:ident { $(
            $(#[$doc:meta])*
            fn $name:ident(&$(mut)? self $(, $argument:ident: $type:ty)*) $(-> $result:ty)?;
        )* })*
        [custom: $($custom_name:ident),*]
    ) => {
        impl CallServer {
            /// Makes `call` for `instance`, and returns its encoded result if it has one.
            pub fn answer_call(
                &mut self,
                context: &mut Context<'_>,
                instance: u32,
                call: Call,
                arguments: &[u8],
            ) -> Answer<'_> {
                match call {
                    $($(Call::$name => {
                        let ($($argument,)*): ($($type,)*) = postcard::from_bytes(arguments)?;
                        answer_with!(self, context.$name($($argument),*) $(, $result)?)
                    })*)*
                    $(Call::$custom_name => self.$custom_name(PendingCall { context, instance, arguments }),)*
                }
            }
        }
    };
}

crate::with_declared_calls!(define_dispatch);

impl CallServer {
    /// Frees what was kept for `instance`, which has stopped.
    pub fn remove_instance(&mut self, instance: u32) {
        (self.file_contents).retain(|&(owner, _), _| owner != instance);
    }

    fn encode_result(&mut self, result: impl Serialize) -> Answer<'_> {
        self.result.clear();
        self.result = postcard::to_extend(&result, std::mem::take(&mut self.result))?;
        Ok(Some(&self.result))
    }
}

/// The calls of the section `custom`.
impl CallServer {
    /// Like `read_file`, for a remote engine in this address space.
    fn borrow_file(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        let content = call
            .context
            .read_file(postcard::from_bytes(call.arguments)?);
        self.encode_result((content.as_ptr().expose_provenance(), content.len()))
    }

    /// The engine's side subtracts the time of the boot, except in the builds of earlier releases.
    fn get_monotonic_time(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        self.encode_result(call.context.get_simulator_time())
    }

    /// Like `get_monotonic_time`, it continues across boots.
    fn get_suspended_time(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        self.encode_result(call.context.get_total_suspended_time())
    }

    fn get_process_plan(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        self.encode_result(serde_json::json!(call.context.get_process_plan()).to_string())
    }

    fn list_service_names(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        self.encode_result(Vec::from_iter(call.context.list_service_names()))
    }

    fn log(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        let message = String::from_utf8_lossy(call.arguments);
        call.context.log(format_args!("{message}"));
        Ok(None)
    }

    fn read_file(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        let file = postcard::from_bytes(call.arguments)?;
        let content = self.file_contents.entry((call.instance, file)).or_default();
        let delta = FileDelta::between(content, call.context.read_file(file));
        delta.apply_to(content);
        self.encode_result(delta)
    }

    fn read_stream(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        let (stream, max_length): (_, usize) = postcard::from_bytes(call.arguments)?;
        let mut buffer = vec![0; max_length.min(MAX_STREAM_READ_BYTES)];
        let length = call.context.read_stream(stream, &mut buffer);
        self.encode_result(length.map(|length| Bytes(&buffer[..length])))
    }

    fn scan_prefix(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        let prefix = postcard::from_bytes(call.arguments)?;
        self.encode_result(Vec::from_iter(call.context.scan_prefix(prefix)))
    }

    fn set_timer(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        let (name, token, delay) = postcard::from_bytes(call.arguments)?;
        let name = self.timer_names.intern_name(name);
        self.encode_result(call.context.set_timer(name, token, delay))
    }

    fn write_batch(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        let batch: Vec<_> = postcard::from_bytes(call.arguments)?;
        call.context.write_batch(&batch);
        Ok(None)
    }

    fn try_write_batch(&mut self, call: PendingCall<'_, '_>) -> Answer<'_> {
        let batch: Vec<_> = postcard::from_bytes(call.arguments)?;
        self.encode_result(call.context.try_write_batch(&batch))
    }
}
