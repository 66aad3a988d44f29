# Review of the structure

## Problem

Devices, hosts, nine fault kinds and schemas were added within a short time. A reader who had written none of it checked that
the architecture page still leads to the right files, that no imports form a cycle, and that no logic is written twice.

## Where new code goes, from the architecture page alone

| A new | The page said | The code needed |
| --- | --- | --- |
| Fault | A module in the core and one in the generator | That, and an entry in the list `CLIENT_FAULTS` of `hosts/composite`. Nothing asked for it, and without it a composed build drops a client's fault unless every service declares it. The list is now an exhaustive match. An event for engines also needs three hosts. |
| Oracle | A file of `oracle/`, and a `Check` | That, a row in `oracle/expectation.rs`, and a counter. |
| Host | A directory, a project builder, a runner in `src/bin` and `part.rs` | No runner: all hosts share one, and `run_task` of `hosts/composite` selects. The confinement policy was not mentioned. |
| Command | A file, and two registrations | That, and its options. |

`syncsim-problems` and `syncsim-composite` were missing from the table of crates. The page and CONTRIBUTING.md now have all of this.
The [trial fault](fault-modules.md) was then applied again. The compiler asked for `register_faults!`, then for `is_client_fault`, and
then accepted it.

## Import cycles

There were seven: four in the core, of which the largest had 15 files, one in the generator and two in the JavaScript host. In the
simulator each had one cause. A feature's file held both a struct that `World` contains and the methods of `World` or `Simulation`
that use it.

| Option | Result |
| --- | --- |
| Move the structs into `world.rs` | It would have a dozen jobs. Not built. |
| Import through the re-exports of `mod.rs` | **Wrong guess.** `idle/mod.rs` did that, and it only hid three more cycles behind one. |
| A file for the state, and one for what changes it | Chosen. The pinned trace hashes are unchanged. |

No linter of the project finds such a cycle, so the rule is in CONTRIBUTING.md. During the review one new method of `Plan` closed a
cycle of 36 files, because `contract` took two limits from `plan`, and `plan` took `ErrorStatus` through `engine/mod.rs`. Both imports are gone.

`WeightedIndex` was in the core, but only the generator used it, so it moved. The descriptions and the simpler forms of steps run
outside an execution too. They stay, because [one module for each fault](fault-modules.md) needs them there.

## Logic that was written twice

A search for runs of six equal lines gave 527 pairs, mostly trait signatures and test engines. Comparing the names of functions
across crates found those that are worded differently.

| Logic | Decision |
| --- | --- |
| Reading `syncsim.toml`, its version and its `build_command`, in three project builders | One module, `project/manifest.rs`. |
| Splitting an edit into kind and arguments, in two hosts | `syncsim_stdio::split_edit`. |
| The four requests of a client, in the stdio protocol and at both ends of the driver protocol | Kept at first, as two documented formats. They [later](engine-boundary.md) came to share `ClientRequest` of the core. |
| `run_on_observer_heap`, native and wasm | Kept. It is four lines around each allocator's own flag. |
| The end of an HTTP body, in `simulator/network/http_framing.rs` and in `stream_text.rs` of the report | Merged later into `http.rs` of the core. |
| `shorten_path`, in `syncsim-runner` and in the process host | Merged later, although they differed for a path without `src`. |

"Guest" meant both a Rust part and a program of the process host. The first is now a remote engine, after `simulator::remote`.

## Invariants beside a previous build

A user's invariants were skipped while any device ran a separate previous build, and no output said so. The reason was sound: that
build may report its state in another format, or none.

| Option | Result |
| --- | --- |
| Only list them as untested | The period of mixed versions, which is what such a campaign tests, stays unchecked. |
| Pass the old states too | A false alarm for every change of the format. |
| Leave out the processes of the previous build | Chosen. An invariant already has to accept a missing process. |

After settlement an invariant may expect every process, so `is_settled` stays false while one is left out. If that holds in every
seed, the outputs list `settled_invariants` as untested.
