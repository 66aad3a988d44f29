# One description of edit kinds and of TypeScript's types

## Problem

What an edit kind does was spread over five `match`es in three crates, most with a wildcard arm, so a new kind was silently
an update without a size. The TypeScript SDK repeated Rust's enums by hand.

## Edit kinds

Replacing the enum by a struct would break every released contract, and the postcard layout of saved plans. So `EditKind`
stays as the key, and `get_properties` is one table of name, field, effect, size and description, without a wildcard.
The built-in models still match on the kind to prepare an edit; that ends only with a schema model.

## TypeScript

| Option | Result |
| --- | --- |
| Derive with a crate such as `ts-rs` | Not tried: it adds a dependency to every engine's build, and the SDK's edits are not the serde form (UTF-16 offsets, a `kind` field). |
| Generate from the layout that the runner protocol already traces through serde | Chosen: no dependency, and one test both writes and checks the file. |

The enums of the contract, the edit kinds and the edits of both models are generated. `Contract` keeps its handwritten
documentation, and a test compares its fields with Rust's. The messages of the stdio protocol
are internally tagged, which the tracer cannot follow, and requests implement only `Serialize`. A test parses their source
with `syn` instead, which is a dependency of that test only.
