# A shrink continued a search that had other limits

**Found by** a reading of the state's file. Its name had the build and the plan, although a state is valid only for the same limits. A candidate that had timed out or exceeded the memory limit
stayed rejected after the user had raised that limit, and a worker shared the file between campaigns. The result could be longer than that of an uninterrupted search.

**Fix.** The name has the limits too. A worker uses those of the campaign, so that a later attempt with longer timeouts still continues. A search that an earlier release has interrupted starts again.

**Test.** `state_is_loaded_only_under_its_own_limits`, written with the fix. We did not reproduce a longer plan with the programs.
