# A hard link to the runtime makes `trace` exit with 3

**Found by** the farm's audit, in which one `trace` exited with 3 and passed when repeated. Its message was lost, but the change times of `node` were in that minute.

**Cause.** A new hard link, as conda creates for each environment, changes the program's `ctime`. The executor takes that for a change during the execution, and `trace` does
not repeat an execution. That this caused the audit's event remains an inference.

**Fix.** A runtime's file is unchanged if only its link count and `ctime` differ, and its recorded digest still matches. A link that is both created and removed during one
execution still voids it, because that equals an overwrite that was undone.

**Test.** `runtime_files::tests` in the executor. The expected-failure test failed before the fix and passes with it. See [A black-box audit of the farm](audit.md).

One upgrade test also took 675 s once. No log of that run exists, so its cause is unknown. No wrong result was recorded, and no promise bounds that duration, so it is not listed as a bug.
