# One module for each fault kind

## Problem

A trial `DiskFull` fault once compiled with three latent errors. A kind was spread over matches in the plan,
the simulator and five shrink passes, and over hand-kept lists in `FaultKind::ALL`, the generator's `add_faults` and the limits of
scenario keys. Many of those matches had a wildcard arm.

## Options

| Option | Result |
| --- | --- |
| Keep the matches, and spell out the wildcard arms | The compiler finds every place, but there are still a dozen. Not built. |
| One module that also changes `World` | The plan and the simulator would import each other. Not built. |
| One module for a kind in each of plan, simulator, generator and shrinker | Four files for each kind. Not built. |
| One module in the core whose effect uses the trait `Environment`, and one in the generator | Chosen. |

The generator's half cannot join the core's, because the core holds only what runs inside an execution. The released keys stay
in `scenario/sections.rs`: their tables mix several kinds, and `serde(flatten)` does not work with postcard. Instead a key now
states its limit where it is declared, and the two lists of limits are gone.

`FaultKind::ALL` is the default contract, so it must not grow. One macro defines it and `FaultKind::KNOWN`, which coverage and
the list of untested faults use.

The table of weaker faults became a chain in which each kind names only the next one: restore, wipe, crash, offline, reset.

## Checks

- 3,300 plans of both presets, a third of them for a restricted contract, are equal before and after, with their descriptions.
  So are the results and traces of 3,000 executions of the reference engine, half of them with a bug.
- Calls through `dyn ActionKind` cost 0.2% of the instructions of the relay workload and 0.1% of a full-scale execution.
- **Wrong guess:** a newtype variant around a renamed struct would leave the runner's layout alone. The layout used Rust's type
  names, so the action `Network` collided with the scenario's table `Network`, and 14 tests failed. The tracer now takes a
  serde name of the form `Enum::variant`.

## The trial

`link_flap` takes a client's link down and up at once. With only the first three files below, the build failed in one place:
`FaultKind::LinkFlap` was not covered in `register_faults!`. With all six, the default contract got no such step and listed the
kind as disabled. Once declared, it fired 500 times in 100 passing seeds, and a count of 500,000 was refused with its line.
The trial was then removed. It needed no new state in the world; one that does also adds an operation to `Environment`.

```diff
--- a/crates/syncsim-core/src/contract/fault_kind.rs
+++ b/crates/syncsim-core/src/contract/fault_kind.rs
@@ -65,3 +65,6 @@ define_fault_kinds! {
     }
-    optional {}
+    optional {
+        /// A client's link goes down and comes up at once.
+        LinkFlap,
+    }
 }
--- /dev/null
+++ b/crates/syncsim-core/src/plan/action/link_flap.rs
@@ -0,0 +1,62 @@
+//! A link that goes down and comes up at once.
+
+use std::fmt::{self, Formatter};
+
+use serde::{Deserialize, Serialize};
+
+use super::environment::Environment;
+use super::kind::{ActionKind, Fields, WeakerFault};
+use super::{Action, ResetConnections};
+use crate::contract::FaultKind;
+use crate::id::{ClientId, NodeId, StepId};
+use crate::time::VirtualTime;
+
+/// The client is told that it is offline, loses its connections, and is told that it is online.
+#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
+#[serde(rename = "Action::flap_link", deny_unknown_fields)]
+pub struct FlapLink {
+    /// The client whose link flaps.
+    pub client: ClientId,
+}
+
+impl ActionKind for FlapLink {
+    fn get_name(&self) -> &'static str {
+        "link_flap"
+    }
+
+    fn find_node(&self) -> Option<NodeId> {
+        Some(self.client.into())
+    }
+
+    fn get_fields(&mut self) -> Fields<'_> {
+        Fields::new(Some(&mut self.client), None)
+    }
+
+    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
+        write!(output, "the link of {} flaps", self.client)
+    }
+
+    fn begin(&self, environment: &mut dyn Environment) {
+        environment.count_fault(FaultKind::LinkFlap, 1);
+        environment.begin_outage();
+        environment.break_connections(&|_, _| true);
+        environment.end_outage();
+    }
+
+    fn restarts_process(&self) -> bool {
+        false
+    }
+
+    fn list_simpler_actions(&self) -> Vec<Action> {
+        Vec::new()
+    }
+
+    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
+        let client = self.client;
+        Some(WeakerFault {
+            kind: FaultKind::ConnectionReset,
+            at,
+            action: ResetConnections { client }.into(),
+        })
+    }
+}
--- a/crates/syncsim-core/src/plan/action/mod.rs
+++ b/crates/syncsim-core/src/plan/action/mod.rs
@@ -16,2 +16,3 @@ mod kind;
 mod late_join;
+mod link_flap;
 mod message_fault;
@@ -91,2 +92,3 @@ define_actions! {
     Read(read::Read),
+    FlapLink(link_flap::FlapLink),
 }
--- /dev/null
+++ b/crates/syncsim-generator/src/generator/faults/link_flap.rs
@@ -0,0 +1,19 @@
+//! Links that flap.
+
+use syncsim_core::contract::FaultKind;
+use syncsim_core::plan::action::FlapLink;
+
+use super::FaultGenerator;
+
+pub(super) const LINK_FLAP: FaultGenerator = FaultGenerator {
+    is_stated: |scenario| !scenario.connectivity.flap_count.is_zero(),
+    add_initial_steps: None,
+    add_aimed_steps: Some(|generator, _| {
+        let count = &generator.scenario.connectivity.flap_count;
+        for key in generator.draw_fault_keys("flaps", FaultKind::LinkFlap, count) {
+            let moment = generator.moments.draw_moment(key);
+            let client = moment.client;
+            generator.add_step(moment.time, FlapLink { client }.into());
+        }
+    }),
+};
--- a/crates/syncsim-generator/src/generator/faults/mod.rs
+++ b/crates/syncsim-generator/src/generator/faults/mod.rs
@@ -9,2 +9,3 @@ mod half_open_connection;
 mod late_join;
+mod link_flap;
 mod message;
@@ -64,2 +65,3 @@ register_faults! {
     ClockJump => clock::CLOCK_JUMP,
+    LinkFlap => link_flap::LINK_FLAP,
 }
--- a/crates/syncsim-generator/src/scenario/sections.rs
+++ b/crates/syncsim-generator/src/scenario/sections.rs
@@ -143,2 +143,3 @@ define_section! {
         reconnect_storm_count: Count = Constant(0) => 0..=MAX_ENTRY_COUNT,
+        flap_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
     }
```
