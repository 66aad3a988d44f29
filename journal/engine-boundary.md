# Declaring the engine boundary once

## Problem

A call of `Context` was written in up to seven places: its method, a `forward_call!` line (76 of them), a row of the remote server, a
variant and a match arm of the stdio host, the same of the driver, and the TypeScript node. A test searched the source text for a missing
line. A remote engine held an empty `World`, so such a method panicked at run time. Whether a reply followed depended on
`size_of::<T>() > 0` on one side and on an empty encoding on the other.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| An attribute macro on the `impl` blocks | It needs no separate list, but adds a procedural macro crate and `syn` with `full` to every engine's build. Other crates could not read the list. |
| One `enum Call` with arguments, which linked engines also build and match | A linked engine would depend on the optimizer to remove it. Borrowed results need a second enum with a lifetime. |
| `Context` as a trait object | An indirect call for each call of a linked engine, and every released signature changes. |
| A list in a declarative macro, which each consumer expands | Chosen. |

## Decisions

**`Context` is an enum of the world and a link.** The implementations are on the private `WorldContext`, so a public method cannot reach
the world without its remote arm. The compiler replaces the test of the source text.

**The declaration says whether a reply follows.** A call has one if it has `->`.

**Sections select who gets a call.** The stdio protocol is not a copy of `Context`: its child numbers its own timers, connections and handles
so that effects need no answer. Generating all of it would have changed the documented JSON. So 15 calls are generated for it, and the others
are `translated`. Nine calls have a Rust signature without an encoding, such as `impl Iterator`, and keep a conversion on each side.

**The JSON enums are generated whole.** The first plan was a last variant with `#[serde(untagged)]` for the declared calls. Serde would
then report a misspelled field of any effect as "did not match any variant", and those messages are how an author debugs a child.

**Names stay on the pipes.** A saved build sends them. The host turns a name into a `Call` where it reads the message. An embedded runner sends
its list of names once, and then indexes.

**TypeScript's contract is generated from the source,** not from serde's layout, which has no documentation. Defaults come from
`Contract::default()`. Three differ on purpose and are described in the generator.

## Cost

The two changes added 283 lines, not counting generated files. The list repeats each signature of an implementation, and the generators of
TypeScript are longer than the declarations that they replace. The guess had been that the project would shrink.

## A trial of new calls

Three queries were declared and implemented for a trial: `(&str, u64) -> u64`, `(&[u8]) -> Option<Vec<u8>>` and
`(Duration, Option<u32>) -> Duration`. The stdio host did not compile, because it converted only the types of the 15 existing calls.
It now converts bytes, durations and options too. With no edit but the declarations, their implementations and the regenerated types, all
three then returned the expected values to the TypeScript template, over the stdio protocol, and to the Rust template as a remote engine.

## Two HTTP parsers

The simulator's parser uses `httparse`, and the JavaScript host needs one inside Node. Both now read one table of 24 responses, in
segments of every length. The Rust one had accepted any two bytes after a chunk and an empty line as the size 0, refused lines that end with LF,
and read only the first of two `Content-Length` or `Transfer-Encoding` headers. The JavaScript one failed three rows on the syntax of a size.
They still differ on malformed heads, which the JavaScript one accepts as Chromium does. The simulated proxy then leaves the stream alone.

## What was still written twice

A review found five pairs. Four had been kept for reasons that were **wrong guesses**: they showed that the
two sides had different inputs, not that they needed different logic.

| Pair | Why it had been kept | Now |
| --- | --- | --- |
| A client's four requests, in `ClientRequest` and `RemoteHandler` | Saved builds freeze the indexes of the variants. | `with_client_requests!` inserts them at those indexes, and a test pins the bytes. A nested enum would have added a byte, and an internally tagged one has no postcard encoding. |
| Which edit wins, in the `view` oracle and the model | One judges a read, and the other the final state. | `model/conflict_rule.rs`. The state is a parameter of one of its rules. For a deletion, the read's rule proved to be the model's with no evidence from the clocks. |
| The overlay, in the process host and the JavaScript host | One is Rust and the other TypeScript. | `engine/overlay.rs`. The JavaScript host's calls pass through a Rust runner, which now applies it. |
| Version 1 of the result types and their conversion, in `runner/layout` and the farm | Released data fixes both. | It fixes the same bytes. The farm's 11 frozen types and its conversion through JSON are gone. |
| The binary records, in Rust and TypeScript | None; they were new. | One table expands to the Rust codec, and a test generates the TypeScript with the calls that were handwritten. Interpreting the table at run time was not tried: it would make each field's access polymorphic. |

The two overlays had drifted apart. JavaScript reported `ENOENT` for the removal of an asset, let a rename onto one succeed without effect,
and synced an existing directory again after each restart. That sync seemed to protect against a crash between `mkdir` and its sync, but the
disk commits a directory's creation with any synced entry beneath it. The process host's behavior was chosen, so its trace hashes stay.

The merges did not save lines. A generator or an adapter is about as long as the copy that it replaces.
Seeds 0 to 3 of `full_scale.toml` kept their trace hashes, and took 9,402 million instructions before and 9,387 million after (callgrind). That
includes the change of the [idle probe](core-layout.md); the merges were not measured one by one.

## What stays separate

- **The evidence for the conflict rule.** The model derives happens-before once, from the final ledger, because a write's effect on what its
  author knew depends on whether it is required. A read is judged with the edits and restores before it, so its ancestors come from two links in
  each write. The model's relation would give a read knowledge of later events.
- **The farm's own fields** keep `since_version_N`, 43 lines. Layouts would need a frozen description of every message and row in two versions, and a
  conversion of each row of an older store. Version 2 embeds core values as JSON, and released stores fix those bytes.
- **The content of a fixed file** is read by its host: the process host maps it, and Node reads it from the build.
- The handlers of `Node` are forwarded by hand, once in each direction. `clippy::missing_trait_methods` finds a missing one.
