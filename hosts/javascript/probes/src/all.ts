/** Every probe. */

import { HTTP_PROBES } from "./http.js";
import { TASK_PROBES } from "./tasks.js";
import { VALUE_PROBES } from "./values.js";
import { WEBSOCKET_PROBES } from "./websocket.js";

export const PROBES = { ...TASK_PROBES, ...VALUE_PROBES, ...HTTP_PROBES, ...WEBSOCKET_PROBES };
