# An aborted `setInterval` of `node:timers/promises` kept yielding

**Found.** An independent test that compared the timers with Node. A loop whose body outlasted the period ran again after its signal was aborted.

**Cause.** The signal was read only while no tick was pending, and the interval kept adding ticks.

**Fix.** The abort clears the interval. In a browser, `AbortSignal.timeout` beyond 24.8 days no longer aborts after 1 ms.

**Cost.** None known.

**Test.** The probe `interval_ends_after_an_abort`.

**Limits.** Still different: `event.timeStamp`, a browser's `setTimeout` without a function and its minimum of 4 ms, and `clearTimeout` of an immediate.
