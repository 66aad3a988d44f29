# One faulty machine exhausted a new campaign

An independent test of the workers submitted a campaign while the healthy machine was busy. A machine that killed every
execution gave all seeds `attempts_exhausted`.

**Cause.** A last attempt waited only for machines that had held a lease of that campaign.

**Fix.** It also waits for each connected machine that may run the campaign and has not reported on it, and for the first 2 s
of a new leader. After an uncounted attempt, the machines that have failed leave the task alone; otherwise the fast faulty
one would hold it whenever the healthy one asks. A machine that is too old, unconfined or has rejected the build is not
awaited. That also ends the endless wait of a discarded seed for such a second machine. A seed that really hangs is now tried
on up to 6 machines even in a campaign of one seed.

**Tests.** `scheduler/tests/machines.rs`.
