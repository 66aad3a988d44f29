# A service's defaults loosened the client's contract

**Found by** an independent test of composite builds. A client that broke its `max_convergence_time` of 20 s passed beside a service that declared nothing.

**Cause.** The larger of the two values applied, also if it was only the service's default.

**Fix.** A service raises `max_convergence_time` or `idle_budget` only with a value other than the default. A Rust contract cannot tell a stated default from an omission, so both leave the client's limit in force.

**Test.** `only_a_stated_limit_of_a_service_raises_that_of_the_client` in hosts/composite/src/contract.rs.
