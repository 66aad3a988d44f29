# `init --update-sdk` deleted through a symbolic link

**Found by** an independent reading of the commands. With `vendor/syncsim` linked to a checkout, the update deleted that checkout's `crates/`.

**Cause.** The old SDK was removed by path, whatever the path led to.

**Fix.** The command refuses a link, with exit status 2.

**Test.** `update_deletes_nothing_through_a_symbolic_link` in crates/syncsim-cli/tests/end_to_end/init.rs.
