# Objects from Node's modules have another realm's prototypes

A review of the journal and the git history found it.

`x.constructor === Object` is false for an object that one of Node's modules returns, so a correct engine can fail.

**Cause:** these modules run in the host's realm, and the engine in its own. See [the TypeScript
platform](typescript-platform.md).

**Not fixed.** `tests/known-issues/bugs/javascript_objects_of_host_realm` is expected to fail.
