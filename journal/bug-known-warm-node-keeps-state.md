# State from the warm-up made failing seeds pass

**Found.** A review of the journal's known limits. An engine installed a polyfill on `Buffer.prototype` in its first edit, and its ninth client used it
before that. 4 of the 5 seeds with nine clients passed, twice each, and failed when they ran alone.

**Cause.** Executions were forks of a Node process that had executed a fixed plan with the engine. Only that plan checked whether it left state behind.

**Fix.** Each execution starts a new Node process. The warm-up, the fork server and the phases of V8's flags are removed. The preloaded library
remains for its huge pages. This also fixes [stack overflows that did not replay](bug-javascript-stack-overflow-does-not-replay.md).

**Cost.** The template's `quick` seeds 7000 to 7059, executed twice, took 69 s of CPU time instead of 30 s, on a machine with a load above 100 and with a development build
of the runner against a release. The forks had gained [1.4 to 1.9 times](javascript-fork-server.md) on the adapters, and up to 5.4 on a plan of one edit, so shrinking loses most.

**Test.** `typescript_isolation::change_of_a_class_of_node_reaches_no_later_execution`. The four tests of the fork server went with it.

**Other options.** Comparing Node's objects before and after the warm-up would keep the speed for most engines. It cannot see state in closures, such as
a subscriber of `diagnostics_channel`, Node's lazy loading changes those objects too, and the optimized frames would remain. A fork of a process that has run no engine
would save only Node's start. A saved build contains its runner, and keeps its forks until it is rebuilt.
