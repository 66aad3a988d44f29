//! Everything that a handler can do.

use std::fmt;

use super::bytes::{Argument, IntoEncodable};
use super::call::Call;
use super::calls::types::*;
use super::link::RemoteLink;
use crate::plan::ProcessPlan;
use crate::world::World;
use crate::world::calls::WorldContext;

/// A handler's access to time, randomness, timers, connections, storage and the oracles.
///
/// A misuse of a call that returns no `Result`, such as a write to a deleted file, fails the
/// `engine_error` oracle once the handler has returned.
///
/// - **Listeners and byte streams:** no call blocks. Their events go to
///   [`Node::handle_stream_event`](crate::engine::Node::handle_stream_event).
/// - **Named files, the key-value store and syncs:** under the fault `storage_error` their reads never
///   fail, and a change or a blocking sync that fails calls [`Context::exit_process`]. The same call with
///   `try_` returns the error instead.
/// - **Paths and handles:** a path starts at the root of the device's disk, with or without a leading
///   slash. Each call fails as the Linux call that it names does. Its change of a directory is sure to be
///   durable only after a sync of that directory, or after the background writeback 35 s later.
pub struct Context<'a>(Target<'a>);

enum Target<'a> {
    World(WorldContext<'a>),
    Remote(&'a mut RemoteLink),
}

impl<'a> Context<'a> {
    #[inline(always)]
    pub(crate) fn new(world: &'a mut World) -> Self {
        Self(Target::World(WorldContext { world }))
    }

    /// Returns the context of one handler of `instance`, a number that identifies one process start.
    #[doc(hidden)]
    pub fn for_remote_handler(link: &'a mut RemoteLink, instance: u32) -> Self {
        link.select_instance(instance);
        Self(Target::Remote(link))
    }
}

/// The receiver and the result of a declaration select how a remote engine makes the call.
macro_rules! define_method {
    ($(#[$doc:meta])* $name:ident(&self $($parameters:tt)*) -> $result:ty) => {
        define_method!($(#[$doc])* [] request_borrowed $name($($parameters)*) -> $result);
    };
    ($(#[$doc:meta])* $name:ident(&mut self $($parameters:tt)*) -> $result:ty) => {
        define_method!($(#[$doc])* [mut] request $name($($parameters)*) -> $result);
    };
    ($(#[$doc:meta])* $name:ident(&mut self $($parameters:tt)*)) => {
        define_method!($(#[$doc])* [mut] post $name($($parameters)*));
    };
    (
        $(#[$doc:meta])* [$($mutability:tt)?] $send:ident
        $name:ident($(, $argument:ident: $type:ty)*) $(-> $result:ty)?
    ) => {
        $(#[$doc])*
        #[inline(always)]
        pub fn $name(&$($mutability)? self $(, $argument: $type)*) $(-> $result)? {
            match &$($mutability)? self.0 {
                Target::World(world) => world.$name($($argument),*),
                Target::Remote(link) => link.$send(Call::$name, ($(Argument($argument).into_encodable(),)*)),
            }
        }
    };
}

macro_rules! define_methods {
    (
        $($section:ident { $($(#[$doc:meta])* fn $name:ident $parameters:tt $(-> $result:ty)?;)* })*
        [custom: $($custom_name:ident),*]
    ) => {
        impl Context<'_> {
            $($(define_method!($(#[$doc])* $name $parameters $(-> $result)?);)*)*
        }
    };
}

crate::with_declared_calls!(define_methods);

/// Calls whose arguments or results are converted for a remote engine, and combinations of calls.
impl Context<'_> {
    /// Returns the device's monotonic clock, which restarts at 0 after a power loss, a wipe or a restore.
    /// It does not advance inside a handler.
    #[inline]
    pub fn get_monotonic_time(&self) -> Duration {
        self.get_simulator_time() - self.get_boot_times().0
    }

    /// Returns the part of the monotonic clock for which the device was suspended.
    pub fn get_suspended_time(&self) -> Duration {
        self.get_total_suspended_time() - self.get_boot_times().1
    }

    /// Returns the time since the start of the execution, which is equal on all nodes. No real device
    /// has this clock, so use it only in test code, such as an assertion.
    #[inline]
    pub fn get_simulator_time(&self) -> Duration {
        match &self.0 {
            Target::World(world) => world.get_simulator_time(),
            Target::Remote(link) => link.request_borrowed(Call::get_monotonic_time, ()),
        }
    }

    pub(super) fn get_total_suspended_time(&self) -> Duration {
        match &self.0 {
            Target::World(world) => world.get_total_suspended_time(),
            Target::Remote(link) => link.request_borrowed(Call::get_suspended_time, ()),
        }
    }

    /// Returns the row of the plan's topology that describes the running process.
    pub fn get_process_plan(&self) -> &ProcessPlan {
        match &self.0 {
            Target::World(world) => world.get_process_plan(),
            Target::Remote(link) => link.get_process_plan(),
        }
    }

    /// Returns the names of the backend's services, that of its main process first.
    pub fn list_service_names(&self) -> impl Iterator<Item = &str> {
        let (local_items, remote_items) = match &self.0 {
            Target::World(world) => (Some(world.list_service_names()), Vec::new()),
            Target::Remote(link) => (None, link.request_borrowed(Call::list_service_names, ())),
        };
        local_items.into_iter().flatten().chain(remote_items)
    }

    /// Adds a line to the trace, but not to its hash. Every execution formats it, so that
    /// the side effects of formatting are the same with and without a trace.
    #[inline]
    pub fn log(&mut self, message: fmt::Arguments<'_>) {
        match &mut self.0 {
            Target::World(world) => world.log(message),
            Target::Remote(link) => link.log(message),
        }
    }

    /// The whole content, unsynced writes included. A deleted file is empty.
    #[inline]
    pub fn read_file(&self, file: FileId) -> &[u8] {
        match &self.0 {
            Target::World(world) => world.read_file(file),
            Target::Remote(link) => link.read_file(file),
        }
    }

    /// Like `recv`: returns the number of bytes that it put into `buffer`, or 0 at the end of the
    /// peer's data. The bytes of one write may arrive in parts, or together with those of others.
    pub fn read_stream(&mut self, stream: StreamId, buffer: &mut [u8]) -> StreamResult<usize> {
        match &mut self.0 {
            Target::World(world) => world.read_stream(stream, buffer),
            Target::Remote(link) => link.read_stream(stream, buffer),
        }
    }

    /// The entries whose keys start with `prefix`, ascending.
    pub fn scan_prefix<'s>(
        &'s self,
        prefix: &'s [u8],
    ) -> impl Iterator<Item = (&'s [u8], &'s [u8])> {
        let (local_items, remote_items) = match &self.0 {
            Target::World(world) => (Some(world.scan_prefix(prefix)), Vec::new()),
            Target::Remote(link) => (None, link.request_borrowed(Call::scan_prefix, prefix)),
        };
        local_items.into_iter().flatten().chain(remote_items)
    }

    /// `name` appears in traces and reports; `token` is for the engine.
    #[inline(always)]
    pub fn set_timer(&mut self, name: &'static str, token: u64, delay: Duration) -> TimerId {
        match &mut self.0 {
            Target::World(world) => world.set_timer(name, token, delay),
            Target::Remote(link) => link.request(Call::set_timer, (name, token, delay)),
        }
    }

    /// Atomically puts (`Some`) and deletes (`None`). A crash keeps a prefix of the batches.
    pub fn write_batch(&mut self, batch: &[(&[u8], Option<&[u8]>)]) {
        match &mut self.0 {
            Target::World(world) => world.write_batch(batch),
            Target::Remote(link) => link.post(Call::write_batch, batch),
        }
    }

    /// Like [`Context::write_batch`]. A batch of deletions succeeds on a full disk.
    pub fn try_write_batch(&mut self, batch: &[(&[u8], Option<&[u8]>)]) -> StorageResult<()> {
        match &mut self.0 {
            Target::World(world) => world.try_write_batch(batch),
            Target::Remote(link) => link.request(Call::try_write_batch, batch),
        }
    }

    /// Removes `key`. The removal is durable only after a sync.
    pub fn delete_value(&mut self, key: &[u8]) {
        self.write_batch(&[(key, None)]);
    }

    /// Sets the value of `key`. It is durable only after a sync.
    pub fn put_value(&mut self, key: &[u8], value: &[u8]) {
        self.write_batch(&[(key, Some(value))]);
    }

    /// Returns the same context with a shorter lifetime, for code that must store it by value.
    #[inline]
    pub fn reborrow(&mut self) -> Context<'_> {
        match &mut self.0 {
            Target::World(context) => Context::new(context.world),
            Target::Remote(link) => Context(Target::Remote(link)),
        }
    }

    /// Like [`Context::get_value`].
    pub fn try_get_value(&self, key: &[u8]) -> StorageResult<Option<&[u8]>> {
        self.check_storage_read()?;
        Ok(self.get_value(key))
    }

    /// Like [`Context::read_file`].
    pub fn try_read_file(&self, file: FileId) -> StorageResult<&[u8]> {
        self.check_storage_read()?;
        Ok(self.read_file(file))
    }

    /// Like [`Context::scan_prefix`].
    pub fn try_scan_prefix<'s>(
        &'s self,
        prefix: &'s [u8],
    ) -> StorageResult<impl Iterator<Item = (&'s [u8], &'s [u8])>> {
        self.check_storage_read()?;
        Ok(self.scan_prefix(prefix))
    }
}
