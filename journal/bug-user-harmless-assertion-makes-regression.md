# An assertion that never fails turned a known panic into a regression

Found by an independent test of a user's workflow. With a second `assert!` in the function, the backtrace had no frame at the panic's line, so the kind lacked its function and matched nothing.

The function now counts only if both builds have one, and without its path, which inlining removes. That alone would equate all panics of a file; [the message](bug-gate-other-exception-in-function-is-known.md) tells them
apart. The kind and the problem's ID still differ between the two builds.

Test: `panic_keeps_its_identity_in_another_build_of_its_source`.
