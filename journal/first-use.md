# What a first use from the manual found

The method: follow the tutorial, inject two other bugs into the template, and connect TinyBase with
docs/hosts/typescript.md, all without reading syncsim's source. The first adapter ran on its first attempt, and
found a 3-step failure in its first 100 seeds. These problems had passed every test.

## A pass of the wrong engine

`syncsim run` without `--engine`, inside a new project, tested the reference engine and printed `PASS`.
The only sign was the word "reference" in a progress line.

| Option | Why not |
| --- | --- |
| Default to the current directory if it is a project | The meaning of a command would depend on a guess, and the guess would start a compiler. |
| Always require `--engine` | The demo and most examples use the reference engine. |
| Refuse in a project directory | Chosen. A wrong guess costs one option. |

## A host path in `error.stack`

A logged error showed `/tmp/syncsim-extracted-build-XXXXXX/files/host.cjs`. Logs are not hashed, but an
engine that stores or sends a stack trace is. With one such line in the template, a campaign of 6 seeds
passed both executions, and each `syncsim replay --seed 0` printed another trace hash. The second execution
missed the leak because it had the same path.

Extracting to a fixed path would leave the frames of Node itself, whose lines depend on its minor version.
Dropping every frame outside the engine would hide faults of the SDK. `formatStack` keeps file names only and
drops Node's frames. Source maps are applied to logs alone, so an engine that reads `stack` does not pay for
loading the map.

## Payloads that showed only their envelope

The trace cut payloads at 64 bytes, which for JSON ended before the edit's content, and the rest was available
only as hexadecimal. One line break made a payload binary, so the diagram showed TinyBase's messages as sizes.
The limit is now 128 bytes and an option, and line breaks count as text.

## A bug that cannot be found

Removing the template backend's sync at startup passed 10,000 seeds of `quick`, although the tutorial suggested
it as an exercise. Writes that survive a crash are durable in the simulation (simulator-effects.md). The engine
guide now states that limit.

## Telling TinyBase's defects from the adapter's

194 of 300 seeds failed, 191 of them as `different_states`, and shrinking them all would have been slow.
Removing one cause at a time was faster: 47 failed without clock faults, and none with a periodic resync too.
A request timeout of 300 s in place of the resync left 1 failure, in which the clients converged after the
contract's 10 minutes. Each defect was then reproduced on real sockets or with the store alone.
