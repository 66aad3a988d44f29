//! A [`Context`] whose world is in another process.
//!
//! An engine that cannot be linked with the simulator runs as a *remote engine*. Its context has an empty
//! world, and each call begins with `forward_call!`, which sends the call's name and its arguments
//! to a [`CallServer`] beside the real world. So both sides behave as if they were linked.
//!
//! Saved builds are remote engines of later releases: a call keeps its name and the encoding of its
//! arguments and its result.

mod file_delta;
pub(super) mod link;
mod server;
mod timer_names;

pub use self::link::CallChannel;
use self::link::RemoteLink;
pub use self::server::{CallError, CallServer};
pub use self::timer_names::TimerNames;
use super::context::Context;
use super::world::World;
use crate::contract::Contract;
use crate::id::Seed;
use crate::plan::{PLAN_VERSION, Plan, SettlementPlan, Topology};
use crate::trace::NullObserver;

/// The remote engine's substitute for the world.
pub struct RemoteWorld(World);

impl RemoteWorld {
    /// Creates a world whose contexts call over `channel`.
    pub fn new(channel: &'static dyn CallChannel) -> Self {
        // Without any process, a call that is not forwarded panics instead of using this world.
        let plan = Plan {
            version: PLAN_VERSION,
            seed: Seed(0),
            clients: Vec::new(),
            steps: Vec::new(),
            barrier: Default::default(),
            settlement: SettlementPlan {
                timeout: Default::default(),
                quiescence_period: Default::default(),
            },
            event_limit: 0,
            topology: Some(Topology {
                devices: Vec::new(),
                processes: Vec::new(),
            }),
        };
        let mut world = World::new(&plan, &Contract::default(), Box::new(NullObserver));
        world.remote_link = Some(Box::new(RemoteLink::new(channel)));
        Self(world)
    }

    /// Returns the context of one handler of `instance`, a number that identifies one process start.
    pub fn enter_handler(&mut self, instance: u32) -> Context<'_> {
        self.get_link().select_instance(instance);
        Context { world: &mut self.0 }
    }

    /// Frees what was kept for `instance`, which has stopped.
    pub fn remove_instance(&mut self, instance: u32) {
        self.get_link().remove_instance(instance);
    }

    fn get_link(&mut self) -> &mut RemoteLink {
        (self.0.remote_link.as_deref_mut()).expect("a remote world has a link")
    }
}
