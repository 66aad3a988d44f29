/** The entry point of the simulated backend. */

import { createProbeServer } from "./server.js";

createProbeServer().listen(3000);
