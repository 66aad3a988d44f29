/** The child process of a TypeScript build. It hosts all nodes of one execution. */

// It must be evaluated before the other modules.
import { resumeYoungGenerationGrowth } from "./young-generation.js";

import { startCoverage } from "./coverage.js";
import { startWatchdog } from "./hang.js";
import { catchTickExceptions } from "./microtasks.js";
import { prepareExecution } from "./preparation.js";
import { startProfile } from "./profile.js";
import { INCOMPATIBLE_HOST_STATUS } from "./protocol.js";
import { runHostCode, serveRequests } from "./request-loop.js";
import { getActiveRuntime } from "./runtime.js";
import { formatStack } from "./stack.js";
import { configureTiering } from "./tiering.js";
import { prepareSharedGlobals } from "./web/shared.js";

/** Another version of V8 may order or format values differently, which would change trace hashes. */
function checkNodeVersion(expectedMajorVersion: string | undefined): void {
  if (process.versions.node.split(".")[0] === expectedMajorVersion) return;
  console.error(
    `the build needs Node ${String(expectedMajorVersion)}, but \`node\` is ${process.version}`,
  );
  process.exit(INCOMPATIBLE_HOST_STATUS);
}

checkNodeVersion(process.argv[2]);
// Node makes the pipe non-blocking when it creates this stream, which every `pipe` call reads.
Object.defineProperty(process, "stdout", { value: undefined });
startCoverage();
startProfile();
configureTiering();
Error.stackTraceLimit = 30;
// Node also calls it for every context that has none of its own.
Error.prepareStackTrace = formatStack;
prepareSharedGlobals();
const reportException = (error: unknown): void => getActiveRuntime().reportException(error);
catchTickExceptions(reportException);
prepareExecution();
resumeYoungGenerationGrowth();
// After an exception in this listener, Node would shut down without the event `exit`, which a fork needs.
process.on("uncaughtException", (error) => runHostCode(() => reportException(error)));
process.on("unhandledRejection", (reason, promise) =>
  getActiveRuntime().reportRejection(reason, promise),
);
// A fork inherits no thread.
startWatchdog();
serveRequests();
