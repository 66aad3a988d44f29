# A failure saved under Node 20.20 did not replay under 20.18

**Found.** An independent test of the JavaScript host, with engines that sent an Ed25519 JWK, text decoded as `latin1`, or the result of `\p{Emoji}` for a character of Unicode 16.

**Cause.** The host passed on the results of the installed Node.

**Fix, in part.** A JWK has Chromium's members in Chromium's order, and windows-1252 is decoded as the standard says.

**Cost.** One more call for each `TextDecoder.decode`.

**Test.** The probe `values_that_depend_on_the_version_of_node`.

A build now records the version of Node that made it, and a differing replay names that and the local one: `typescript_node_version::differing_replay_names_another_version_of_node`.
The cost is that another minor version gives the build another digest. 
With the real 20.18.1 and 20.20.2, the replay of one file named both versions, but that of a directory named none. A failure that a worker had executed under another version than the build's was called
nondeterministic or edited. Each line of a directory now names the versions. The version of a farm's worker is not recorded, so the second message can only list it among the causes. The same test covers both,
and was first run with the fix.

## Stack overflows

An endless recursion did not replay under Node 20.18: its kind named `getParent` instead of the recursive function, because another call exceeded the stack.

**Fix.** The kind and the frames of a stack overflow are one cycle of the recursion, from its lowest line. Two such failures then replayed under 20.18.1 and two builds of 20.20.2.

**Cost.** The kind of a known stack overflow can change once. A cycle of more than about 14 frames is not recognized, because a stack has 30.

**Test.** `typescript_node_defects::kind_of_a_stack_overflow_does_not_depend_on_the_remaining_stack`, which failed without the fix.

**The depth itself has no fix.** It matters if the engine catches the overflow, has an effect at each level, or is within a few frames of the limit. It depends on the sizes of native frames, which Node's compiler chooses:

| Node | Depth of a plain function | Through `JSON.stringify` | Free words in a task | In a microtask |
| --- | --- | --- | --- | --- |
| 20.20.2 from the system | 13,966 | 690 | 125,693 | 125,467 |
| 20.20.2 from conda-forge | 13,963 | 610 | 125,659 | 125,425 |
| 20.18.1 from conda-forge | 13,962 | 668 | 125,651 | 125,421 |

Padding at the start of a handler could equalize tasks, but not also microtasks, whose offsets are 226, 234 and 230 words, nor a recursion through native code.

## Unicode tables

**Not fixed.** For 14 common properties, case conversion and normalization, 10,686 code points differ between 20.18.1 and 20.20.2. All but 698 were unassigned in the older one, and 660 of those only lost `Extended_Pictographic`.
None is below U+019B, and none occurs in a plan's values, so an engine must bring such a character itself.

**Failed attempt.** The bundler replaced each `\p{...}` of a literal by its ranges under the Node of the build. That made the literal equal under 20.18.1, but `/\p{L}/u.source` grew from 5 to 11,911 characters, which libraries
copy into schemas and messages. The six other uses that were tried still differed: `new RegExp`, the flags `iu`, `toUpperCase`, `normalize`, an identifier in evaluated code, and `Intl.Segmenter`.

These tables are compiled into ICU's code, so `--icu-data-dir` does not replace them. V8 reads them for every regular expression with `\p` or the flags `iu`, and for identifiers, `URL` and `Intl`.
Equal results would need our own implementation of all of these, with tables that differ from those of the user's real platform. A build now [contains its Node](javascript-node-in-the-build.md) instead.
