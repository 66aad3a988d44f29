# The documented way to accept a regression left the nightly job failing

Found by an independent test of a user's workflow. docs/guides/ci.md said to delete the baseline, and without one a file also had to cover the kinds of steps, of which new seeds kept reaching others.

The page now has a workflow that makes the failing night the baseline, and a build is the baseline of its own files. See [The gate fails closed](gate-fails-closed.md). The workflow was not run on GitHub.

Tests: `same_build_and_seeds_pass_once_the_masked_files_are_committed`, and the last command of `known_bug_is_known_or_undecided_after_a_change_of_the_protocol`.
