// Marks every object that a node can reach, and finds those that another node has marked.

import { createRequire } from "node:module";

const MARK = Symbol.for("reachable");
const MODULE_NAMES = [
  ...["assert", "async_hooks", "buffer", "crypto", "diagnostics_channel", "dns", "events", "fs"],
  ...["fs/promises", "http", "http2", "https", "module", "net", "os", "path", "perf_hooks"],
  ...["querystring", "readline", "stream", "stream/consumers", "stream/promises", "stream/web"],
  ...["string_decoder", "timers", "timers/promises", "tls", "tty", "url", "util", "zlib"],
];

/** `Object.getPrototypeOf` hides the prototypes of the host's realm. */
const getRealPrototype = Object.getOwnPropertyDescriptor(Object.prototype, "__proto__").get;

async function createRoots(node) {
  // The first read of a lazy global replaces its accessors.
  const accessors = Reflect.ownKeys(globalThis).map((name) =>
    Object.getOwnPropertyDescriptor(globalThis, name),
  );
  const load = createRequire("/");
  const modules = Object.fromEntries(MODULE_NAMES.map((name) => [name, load(name)]));
  const { crypto: nodeCrypto, fs, http, net, stream, zlib } = modules;
  const secret = new Uint8Array(16);
  const catchError = (run) =>
    Promise.resolve()
      .then(run)
      .catch((error) => error);
  const instances = {
    timer: setTimeout(() => {}),
    immediate: setImmediate(() => {}),
    parameters: new URLSearchParams("a=1").entries(),
    form: new FormData().entries(),
    headers: new Headers().entries(),
    body: new Response("text").body.getReader(),
    chunks: new ReadableStream().values(),
    transform: new TransformStream(),
    signal: new AbortController().signal,
    blob: new Blob(["text"]).slice(1),
    channel: new MessageChannel(),
    bytes: Buffer.from("text").values(),
    hash: nodeCrypto.createHash("sha1"),
    cipher: nodeCrypto.createCipheriv("aes-128-cbc", secret, secret),
    secretKey: nodeCrypto.createSecretKey(secret),
    cryptoKey: await crypto.subtle.importKey("raw", secret, "AES-GCM", true, ["encrypt"]),
    readable: stream.Readable.from([]),
    readableChunks: stream.Readable.from([])[Symbol.asyncIterator](),
    deflate: zlib.createDeflate(),
    stats: fs.statSync("/"),
    file: await fs.promises.open("/marked", "w"),
    socket: new net.Socket(),
    server: http.createServer(),
    request: indexedDB.open("marked"),
    fileError: await catchError(() => fs.readFileSync("/missing")),
    typeError: await catchError(() => Buffer.from(1)),
    assertionError: await catchError(() => modules.assert.ok(false, "text")),
  };
  const globals = Reflect.ownKeys(globalThis).map((name) => [name, globalThis[name]]);
  return { ...Object.fromEntries(globals), accessors, modules, instances, node };
}

/** Returns the path of each object that has the mark of another node, and the number of marked objects. */
export async function markReachableObjects(node) {
  const paths = new Map([[await createRoots(node), "roots"]]);
  const foreignPaths = [];
  for (const [object, path] of paths) {
    const mark = Object.getOwnPropertyDescriptor(object, MARK);
    if (mark && mark.value !== node.id) foreignPaths.push(path);
    const children = Reflect.ownKeys(object).flatMap((key) => {
      const { value, get, set } = Object.getOwnPropertyDescriptor(object, key) ?? {};
      return [value, get, set].map((child) => [key, child]);
    });
    for (const [key, child] of [...children, ["__proto__", getRealPrototype.call(object)]])
      if (Object(child) === child && !paths.has(child)) paths.set(child, `${path}.${String(key)}`);
  }
  for (const object of paths.keys())
    Reflect.defineProperty(object, MARK, { value: node.id, configurable: true });
  return { foreignPaths, objectCount: paths.size };
}
