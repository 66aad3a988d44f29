# Immediates ran out of order after 1,000 tasks

**Found.** An independent test that compared the timers with Node. 600 concurrent chains of `setImmediate` all ended out of order.

**Cause.** Each immediate beyond the limit became a timer of its own, whose handler then ran newer immediates before the older timers.

**Fix.** They wait in one backlog, which any timer of the process or a later immediate releases first.

**Cost.** None known. A message can still overtake the backlog.

**Test.** The probe `order_of_many_immediates`.
