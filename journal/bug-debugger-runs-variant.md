# The debugger stopped in another execution than the traced one

**Found.** An independent test. If another build passes a file's plan, `replay --engine` tries variants of it. `--debug-event` then debugged the failing variant without saying so,
while `trace` and `inspect`, which give the event's index, showed the file's own plan.

**Fix.** `--debug-event` executes the file's own plan. To debug a variant, save it with `shrink --engine --output`, as `replay` suggests.

**Test.** `commands::debugger_gets_the_traced_plan_and_not_its_failing_variant`.
