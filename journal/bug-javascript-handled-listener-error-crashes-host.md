# A handled exception of a nested listener aborted Node

**Found by** an independent test of the JavaScript host. Every seed failed `engine_error` with "async hook stack has become corrupted".

**Cause.** Node's `EventTarget` rethrows a listener's exception in a tick. The checkpoint after the outer listener ran that tick, so the exception unwound into the outer dispatch, and the tick's async ID was never popped.

**Fix.** Each tick passes its exception to the runtime directly.

**Cost.** One more call and array for each `process.nextTick`.

**Test.** The probe `exception_of_a_nested_listener`. This was not run alone without the fix; the finder's script failed before it, and passes now.
