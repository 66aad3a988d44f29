// Evolu needs the set methods of Node 22, and msgpackr would look for its optional native addon.
import "core-js/actual/set/index.js";

process.env.MSGPACKR_NATIVE_ACCELERATION_DISABLED = "true";
