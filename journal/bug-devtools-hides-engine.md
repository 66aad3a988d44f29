# Chrome DevTools showed none of the engine's files

**Found.** An independent test attached the DevTools of Chromium 156 to `replay --debug-event`. Its file search found no `engine.ts`. The regular test speaks the protocol itself, and passed.

**Cause.** V8 reports a script with the context that has run it last. That is a node's, which is not the default context, so DevTools takes the script for
an extension's content script and puts it on its ignore list. With that setting off, the breakpoint worked.

**Fix.** Just before it waits for a debugger, the host runs each bundle in the main context, which only creates the bundle's function. A later start of a node reports
the script again, and DevTools keeps the first report. With the default settings, it now stops at a breakpoint in `engine.ts`, and the trace hash stays.

**Limit.** DevTools also sends `Debugger.setBlackboxExecutionContexts`, which Node 20 lacks. A Node that has it may skip the nodes' contexts while stepping. That was not tested, and the manual names the setting.

**Test.** `inspector_client.mjs` asserts that `engine.js` is reported in the default context.
