# Remote engines in the simulator's address space

## Problem

With `--previous-engine`, both Rust engines were child processes, and each event and each call with a result was a round trip over
pipes. A `release` seed of the reference engine took 4.2 s of CPU time instead of 0.107 s. The goal was 3 times the linked engine.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Result |
| --- | --- |
| Fewer round trips: the engine numbers its own timers | One for each event remains, which is most of them. |
| Shared memory and a futex on one core | Each round trip still has two process switches, each of about a microsecond. The budget is a few hundred nanoseconds an event. |
| Shared memory, with both sides spinning on their own cores | Three times the CPU time by construction, and unusable on a machine with one core. |
| The newest engine linked with the simulator | Helps only that version's events, and the build would run the simulator of the engine's SDK instead of the command's. |
| `dlmopen` | glibc refuses an executable, and its thread-local variables have fixed offsets. A runner would need a second, shared build. |
| Load each runner as the kernel does, and run it as a coroutine | Chosen. |

## Decisions

**Each runner has its own dynamic loader and libc.** Nothing is shared but a control block of four words and the messages, so the two sides
may come from different compilers and releases. A switch exchanges the stack pointer and `fs`.

**Each part has a region of 256 GiB** with its image, thread-local variables, stack and heaps at the offsets that a lone runner uses. The
runners had been linked with `-no-pie`, all at one address. They are now position-independent on x86_64, where the extraction already gave
such a runner a fixed address.

**The choice depends on the build alone.** An engine sees other addresses when it is embedded, so a fallback to pipes on some machines would
give an engine that hashes addresses two trace hashes. A kernel without `wrfsbase` therefore switches with `arch_prctl`.

**One filter covers the process.** If all parts are embedded, the simulator needs no more system calls than a linked runner. The handler of
`SIGSYS` and of crashes is a jump to that of the running side. It must leave no frame, because a part's unwinder does not know the
simulator's file. Syscall user dispatch could contain one part beside other hosts, but a build with Node spends its time there.

**The fork server loads the runners,** and each task inherits them. A missing library then ends the server with status 127, which is
already reported as an incompatible host.

**Three libcs would each move the program break.** A guard page above it makes all of them use `mmap`.

## What went wrong

- The buffer of calls was sent when it exceeded 64 KiB, after the latest message was appended. If that message had an answer, the
  answer was dropped. No `quick` seed of the tests showed it, and 4 of 16 `release` seeds did. A test now sends large edits.
- The guess was that switches would dominate what remained. They are about a tenth. Encoding was more: serde wrote each `&[u8]` byte by
  byte, `read_file` compared the whole file with a copy on each call, and the results of reads were validated as UTF-8 by the standard library.
- An engine that calls `exit` ends the whole task, which at first reading is a crash of the simulator. The shared state now names the running part.

## Gains

| Step | `release`, times the linked engine | Method |
| --- | --- | --- |
| Pipes, commit 823fabe | 39 | Three runs on an idle machine |
| Embedding, indexes for calls, bytes in one copy | 3.1 | One run of 16 seeds on an overloaded machine |
| Files are borrowed, and reads are validated with SIMD and not copied | 1.8 and 1.9 | Two such runs |
| The same | 2.1 | Three runs on an idle machine |

The steps within a row were not measured separately. docs/performance.md has the final figures.

## Not done

- `quick` takes 3.4 times. Each execution forks, faults in three images, clears three huge pages and installs the filter, where a linked
  runner resets its process. The kernel has about a quarter of that time.
- A sixth of a `release` execution is the JSON of reads. A binary encoding would have to be stable across releases for every model.
- A build with a saved runner of 823fabe keeps pipes for all parts. That runner is linked at a fixed address and uses descriptors.
