# A path that starts with `-` became an option

**Found by** a reading of the printed commands. Those were right, because they prefix `./`. But `run --output-directory=-x` never got that far: the local farm's store took `-x/farm/...` for an option, and ended.
Likewise `build -- -project` passed the directory to `node` as an option.

**Fix.** The command lines of local nodes and the directory of a project get the same prefix.

**Backslashes** were a lead too, and are no bug. We ran the printed commands of the output directories `a\b` and `c\ d"$e` in a shell, and a TypeScript campaign with a backslash in its output directory and in `TMPDIR`.
Only a TypeScript project beneath such a directory fails, with status 2 and Node's message, because Node loads no ES module from a path with a backslash.

**Test.** `printed_command_works_for_a_name_with_a_leading_hyphen_and_a_backslash`. Both commands failed on the earlier program.
