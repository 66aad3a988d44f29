# Native twice, native once or wasm once

## Problem

The second execution doubles the cost of a campaign. A wasm module cannot leak at all, so one wasm execution
might be both cheaper and safer than two native ones.

## Cost

CPU milliseconds for each seed, from `execution_cpu_seconds` of `syncsim run --execution-count N`. The three modes
ran alternately on three seed ranges, on a 32-core AMD EPYC VM at a load average of 70 to 100.

| Engine, scenario (seeds a run) | Native twice | Native once | Wasm once |
| --- | --- | --- | --- |
| reference, small.toml (3,000) | 2.82, 2.56, 2.91 | 1.29, 1.57, 1.70 | 2.77, 2.58, 2.77 |
| reference, full_scale.toml (16) | 920, 833, 711 | 486, 367, 359 | 922, 815, 691 |
| yrs 0.28.2, small.toml (3,000) | 5.31, 5.40, 5.92 | 2.35, 2.37, 3.05 | 4.69, 4.87, 5.80 |
| yrs 0.28.2, `quick` (1,500) | 11.3, 11.8, 9.1 | 5.3, 5.4, 5.0 | 10.4, 10.8, 9.1 |
| yrs 0.28.2, full_scale.toml (4) | 9,298, 8,605, 6,595 | 3,918, 3,735, 3,326 | 6,342, 5,350, 5,120 |

The wasm builds are from Rust 1.94, the newest with that target here, and the native ones from 1.95. yrs 0.28.2
needs `RUSTC_BOOTSTRAP=1 RUSTFLAGS=-Zcrate-attr=feature(if_let_guard)` on 1.94.

## Detection

| | Native twice | Native once | Wasm once |
| --- | --- | --- | --- |
| Failing seeds of yrs, in the 13,512 above | 8 | The same 8 | The same 8 |
| The reference engine without leaks | | Equal to the first | Equal results and hashes in the 60 seeds of the wasm tests |
| `wall_clock`, `entropy` | Neutralized | Neutralized | The clock is trapped; `getrandom` has a simulated backend |
| `hash_order`, `address`, `global_state` | Neutralized on one platform | The same | Neutralized on every platform |
| `thread`, `file_read`, `cycle_counter` | Trapped | Trapped | Not available, so an engine error |
| `rare_uncontained`, 200,000 seeds | 21 reported | None can be: a pass has nothing to be compared with | Not available |
| A faulty machine | Detected | Missed in passes | Missed in passes |

## Decision

Native twice stays the default. Wasm once costs 0.6 to 1.0 times as much, so it saves little except on large
yrs scenarios. It does not test the code that ships (word size, C libraries, SIMD), and it does not notice a faulty
worker. Its use is replay across architectures. Native once finds the same bugs at half the cost, and suits a quick
check of an engine that has already passed a long campaign.

## Replay on aarch64

399 failures of a wasm build with `leak=hash_order` and two bugs were saved on x86_64. All 399 shrunk plans and
all 399 original plans gave the saved hash on aarch64, under qemu-user. That `syncsim` was built with wasmtime 47,
as 48 needs Rust 1.95, which had no aarch64 target here; the x86_64 side ran 48. Of the 64 failure groups, 13 did
not fail under all 8 other hash seeds, so their replay did depend on hash-map order.

## Design of the wasm runner

- **Fuel is per handler.** Tracing executes instructions too, so a budget for the whole execution would end at a
  different event in `trace` than in `run`. For the same reason that failure has no backtrace.
- **The observer's heap is a static array**, so tracing cannot move the engine's blocks in the one linear memory.
- **The native stack is 32 times the module's**, so that the module's own overflows first on every host.
- **Wrong guess: refuse unknown imports at start-up.** yrs links wasm-bindgen imports that it never calls, so it was
  refused. Now such an import traps when it is called, with the caller's line.
- wasmtime's disk cache takes `replay` of the reference engine from 1.87 s to 0.07 s.

## Replay under QEMU

`scripts/run-in-qemu` is the third option. One run of each host gave the native trace hash. The CPU time is that of the whole command, with packing and booting, on a busy machine.

| Host | Plan | Native | Emulated |
| --- | --- | --- | --- |
| Linked | A failure of the reference engine, `--original` | 0.2 s | 17 s |
| JavaScript | A failure of the TypeScript template, `--original` | 1.1 s | 49 s |
| Process | `quick` seed 9000 of examples/postgres | 1.3 s | 49 s |

These ran on an x86_64 machine with Debian 12 and QEMU 7.2, without KVM. No Mac and no ARM machine was tested, and CI does not run the script.
