# A failure saved under Node 20.20 did not replay under 20.18

**Found.** An independent test of the JavaScript host, with engines that sent an Ed25519 JWK, text decoded as `latin1`, or the result of `\p{Emoji}` for a character of Unicode 16.

**Cause.** The host passed on the results of the installed Node.

**Fix, in part.** A JWK has Chromium's members in Chromium's order, and windows-1252 is decoded as the standard says.

**Cost.** One more call for each `TextDecoder.decode`.

**Test.** The probe `values_that_depend_on_the_version_of_node`.

**Still open.** The Unicode tables are compiled into V8 and ICU, and a regular expression literal cannot be intercepted. Such a replay is `nondeterminism`.
Transpiling `\p{...}` would cover neither `new RegExp`, case conversion, normalization nor the depth of a stack overflow.

A build now records the version of Node that made it, and a differing replay names that and the local one: `typescript_node_version::differing_replay_names_another_version_of_node`.
The cost is that another minor version gives the build another digest. The version of a farm's worker is not recorded.
