# A timer fired up to 999 ns early

**Found.** An independent test of the Rust SDK and its reports. A loop that slept until a deadline with a fraction of a microsecond never
ended, in 19 of 20 seeds.

**Cause.** `set_timer` truncated its delay to microseconds, so the remainder became a timer of 0.

**Fix.** The delay is rounded up.

**Cost.** An engine with such delays gets other trace hashes when it is built again.

**Test.** `sleep_never_ends_before_its_deadline` in the runtime tests of the SDK.
