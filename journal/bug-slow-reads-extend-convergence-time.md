# A late client with slow reads passed

**Found.** A review of the journal and the history. An engine that exceeded `max_convergence_time` could pass.

**Cause.** Settled clients were read one after another, so the last one got the sum of all waits.

**Fix.** All reads begin at the same time, and a process gets no message until it has returned its last notebook. Only a process that is
stopped or busy at that time is read afterwards.

**Cost.** Engines whose reads wait get other trace hashes.

**Test.** `settlement::slow_read_of_one_client_gives_another_no_time_to_converge` in the simulator tests of the core. It was not run without
the fix.

**Other options and limits.** Suspending the clients that wait for their turn would be a fault that the contract may lack. A client's own
timers still run during its own reads.
