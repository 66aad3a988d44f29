# An old client selected workers that confine nothing

A review of the documented limits found that a team could submit with a client of the first release, and so run a native
build on a worker of that release, beside the worker key.

**Cause.** Such a worker reports no `confinement_problem`, which the scheduler took for confinement.

**Fix.** The scheduler treats it as unconfined. A submission is queued and not refused, so that an upgrade loses none. In a
farm of several teams, native campaigns pause from the first new leader until a worker is upgraded, unless the teams trust
each other.

**Test.** `worker_of_the_first_release_gets_a_native_build_only_from_a_single_team`.
