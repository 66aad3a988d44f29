# The gate deleted masked failures that it had read

**Found by** an independent test of a user's workflow. With one directory as `--known-failures` and `--output-directory`, the same command exited with 0 and 1 in turn.

**Cause.** Every gate rewrites `masked_failures/`, and an input was guarded only with `--overwrite`.

**Fix.** The command is refused if it would read such a file.

**Test.** `gate_never_deletes_the_masked_failures_that_it_reads`, which fails on the program before the fix.
