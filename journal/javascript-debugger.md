# Debugging JavaScript, and replaying in an emulator

## The problem

For a TypeScript build, `replay --debug-event` printed a gdb command that stopped in the runner. The engine was in another process, in code that V8 had generated.

## Decisions

Only the chosen option of each row was built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When the inspector opens | At the event, by two requests to the child: `open_inspector` returns the URL, and `wait_for_debugger` blocks and then runs `debugger`. | `--inspect-brk` would stop the fork server, and a fork inherits no thread. The user would also have to skip all earlier events. |
| Who selects the debugger | The runner. The stop is a flag, which the next request to a JavaScript child takes. Any other host exits when it finds the flag, and the CLI then prints the gdb command. | The CLI could map the event's node to a part, but that depends on upgrades, kinds of client and services, so it would repeat the composite host's logic. |
| When a non-JavaScript part gives up | Before its handler runs | At the next event, which was the first design. The mode `debug` has no timeouts, so a handler that hangs, which is a usual reason to debug, would have hung the command. |
| The source map | A `data:` URL, appended to each bundle only in a debugged execution. A bundle of its own joins the map's blocks. | A script's URL is only `engine.js`, so a debugger could not resolve a relative file. In `host.cjs`, the codec would be in every fork. |
| The sources | The project's own files are in the build. Dependencies come from the current directory. | Reading all from the directory would show today's code at the lines of last night's build. Storing all would add each dependency a second time. |

Both requests carry the ID of the request that follows them. WebAssembly is optimized at fixed IDs, so new IDs would have moved that. The comment with the map is
after the last line, so no position or function text changes.

The watchdog of `--timeout` must end before the user's time begins. Dropping it leaves SIGINT and SIGTERM caught and ignored, and a second watchdog would exit without
deleting the extracted build, 230 MiB for the template. So the command waits for the runner or a signal itself, and the runner ends with its parent.

## What was checked

The write tracker, the intercepted background tasks and the forked process were all expected to disturb the inspector. None did.

- A protocol client breaks at a `.ts` line through the map, evaluates a local, waits 13 s under a handler timeout of 2 s, steps and resumes. The hash is that of `replay`.
- On a failing plan of the template, a client listed 3,137 properties of all scopes with previews, as DevTools does, evaluated two missing globals and called `console.log`. The hash was the saved one.
- `node inspect` attaches and stops at a bundle's line. It has no support for source maps.
- In a build of TypeScript clients, a stdio service and a service of the process host, the start of each service gave the gdb command, and that of a client the inspector.

The bundler's checks of undeclared globals lengthen a line after the map is made, so on such a line the later columns are wrong. Lines are right. DevTools and VS Code were not run.

## The emulator

qemu-user lost in an earlier study: Node reached the memory limit, and the process host gave no result. With qemu-system, that study kept one hash of each host, 17 to 37 times
slower, but it ran `runner debug` with libraries copied from its x86 machine. A laptop with another processor has none, so `scripts/run-in-qemu` unpacks Debian's amd64 packages, and runs the
whole `syncsim replay`. All files are in the initramfs, which needs no driver, disk image or root. [The manual](../docs/guides/debugging.md#in-an-emulated-machine) has the results.
