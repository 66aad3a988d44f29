# Line coverage of JavaScript engines

Suspects need the lines that each of a few hundred executions ran, and a measured execution must have the trace hash of an ordinary one.

| Option | Judgment |
| --- | --- |
| Instrument the bundle | It needs a JavaScript parser in the SDK, and a second bundle, whose positions in `error.stack` differ. Not built. |
| `NODE_V8_COVERAGE` | It writes files at exit, which a confined child cannot, and says nothing about when a line ran. Not built. |
| V8's block coverage through an inspector session of the same thread | Chosen. The code is the same, and the counts of all contexts add up, so workers and restarted nodes need nothing. |

V8 reports only the functions that it has compiled, so the list of all lines must come from the bundler. esbuild prints one statement a line
and indents every block, so the bundler finds statements and function names with patterns, and maps them through the line table that stack
traces already use. The price is approximation: an arrow function or an `if` body on the line of its statement counts with that
line, and a function whose header spans lines counts as part of the one around it. A dependency counts by function, as in native engines.

The analysis distinguishes three periods: the first second, the time up to the settlement timeout, and the recovery check. Taking coverage
after each handler would cost a walk over all functions each time, so the runner asks only when a period has ended. The request repeats the
previous ID, so that the child sees the same IDs in every other request.

A child that dies, or makes an unsupported call, loses the lines of its last period.
