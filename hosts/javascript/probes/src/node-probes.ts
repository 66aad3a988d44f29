/** The probes whose reference is Node. */

import { FETCH_PROBES, UPLOAD_PROBES } from "./fetch.js";
import { FETCH_CLASS_PROBES } from "./fetch-classes.js";
import { FILE_PROBES } from "./files.js";
import { FRAMEWORK_PROBES } from "./frameworks.js";
import { HTTP_PROBES } from "./http.js";
import { MACHINE_PROBES } from "./machine.js";
import { NET_PROBES } from "./net.js";
import { TASK_PROBES } from "./tasks.js";
import { VALUE_PROBES } from "./values.js";
import { WEBSOCKET_PROBES } from "./websocket.js";
import { WS_PROBES } from "./ws.js";
import { ZLIB_PROBES } from "./zlib.js";

export const NODE_PROBES = {
  ...TASK_PROBES,
  ...VALUE_PROBES,
  ...FETCH_PROBES,
  ...FETCH_CLASS_PROBES,
  ...UPLOAD_PROBES,
  ...WEBSOCKET_PROBES,
  ...WS_PROBES,
  ...NET_PROBES,
  ...HTTP_PROBES,
  ...FILE_PROBES,
  ...MACHINE_PROBES,
  ...ZLIB_PROBES,
  ...FRAMEWORK_PROBES,
};
