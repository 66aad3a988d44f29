/** Web Crypto with seeded randomness and a seeded order of completion. */

import type * as NodeCrypto from "node:crypto";
import { types } from "node:util";

import { copyBytes, toBuffer } from "../bytes.js";
import type { CompletionDelays } from "../completion-delays.js";
import type { Runtime } from "../runtime.js";

type Method = (typeof METHODS)[number];
type AsyncMethod = (...parameters: unknown[]) => Promise<unknown>;
type KeyUsage = NodeCrypto.webcrypto.KeyUsage;
type Algorithm = { name: string; length?: number; namedCurve?: string; hash?: unknown };

/** The limit of one call of `getRandomValues`. */
const MAX_RANDOM_BYTES = 65_536;
/** The algorithms for which these methods take entropy from OpenSSL. */
const RANDOMIZED_ALGORITHMS: Partial<Record<string, string[]>> = {
  sign: ["ECDSA", "RSA-PSS"],
  encrypt: ["RSA-OAEP"],
  wrapKey: ["RSA-OAEP"],
};
const METHODS = [
  "decrypt",
  "deriveBits",
  "deriveKey",
  "digest",
  "encrypt",
  "exportKey",
  "importKey",
  "sign",
  "unwrapKey",
  "verify",
  "wrapKey",
] as const;
/** The PKCS #8 encoding of a private key, without its last 32 bytes. */
const PKCS8_PREFIXES: Partial<Record<string, string>> = {
  ED25519: "302e020100300506032b657004220420",
  X25519: "302e020100300506032b656e04220420",
  "P-256": "3041020100301306072a8648ce3d020106082a8648ce3d030107042730250201010420",
};

/** Loading it takes milliseconds, which most executions do not need to spend. */
function loadNodeCrypto(): typeof NodeCrypto {
  // The first use of this global guards the classes of the keys that `subtle` returns.
  Reflect.get(globalThis, "CryptoKey");
  return process.getBuiltinModule("node:crypto");
}

function normalizeAlgorithm(algorithm: unknown): Algorithm {
  const fields = (typeof algorithm === "string" ? { name: algorithm } : algorithm) as Algorithm;
  return { ...fields, name: fields.name.toUpperCase() };
}

async function importKeyPair(
  der: Buffer,
  algorithm: Algorithm,
  isExtractable: boolean,
  usages: KeyUsage[],
): Promise<NodeCrypto.webcrypto.CryptoKeyPair> {
  const { subtle, createPrivateKey, createPublicKey } = loadNodeCrypto();
  const key = createPrivateKey({ key: der, format: "der", type: "pkcs8" });
  const publicDer = createPublicKey(key).export({ format: "der", type: "spki" });
  const publicUsages = usages.filter((usage) => usage === "verify");
  const privateUsages = usages.filter((usage) => usage !== "verify");
  return {
    publicKey: await subtle.importKey("spki", publicDer, algorithm, true, publicUsages),
    privateKey: await subtle.importKey("pkcs8", der, algorithm, isExtractable, privateUsages),
  };
}

function generateKey(
  runtime: Runtime,
  algorithm: Algorithm,
  isExtractable: boolean,
  usages: KeyUsage[],
): Promise<unknown> {
  const generateBytes = (length: number) => runtime.random.fillBytes(Buffer.alloc(length));
  if (algorithm.name.startsWith("AES-") || algorithm.name === "HMAC") {
    const hasLargeBlocks =
      algorithm.hash && /384|512/.test(normalizeAlgorithm(algorithm.hash).name);
    const secret = generateBytes((algorithm.length ?? (hasLargeBlocks ? 1024 : 512)) / 8);
    return loadNodeCrypto().subtle.importKey("raw", secret, algorithm, isExtractable, usages);
  }
  const keyType = algorithm.namedCurve ?? algorithm.name;
  const prefix =
    PKCS8_PREFIXES[keyType] ??
    runtime.rejectUnsupported(`\`generateKey\` for ${keyType}`, "import a fixed key");
  const der = Buffer.concat([Buffer.from(prefix, "hex"), generateBytes(32)]);
  return importKeyPair(der, algorithm, isExtractable, usages);
}

/** A switch to Node's thread pool costs more than most digests. Returns nothing for unusual arguments. */
function computeUsualDigest(algorithm: unknown, data: unknown): ArrayBuffer | undefined {
  const name = typeof algorithm === "string" ? algorithm : (Object(algorithm) as Algorithm).name;
  const isUnshared = types.isArrayBuffer(ArrayBuffer.isView(data) ? data.buffer : data);
  if (!isUnshared || !/^SHA-(1|256|384|512)$/.test(name)) return undefined;
  return copyBytes(loadNodeCrypto().hash(name.replace("-", ""), toBuffer(data), "buffer")).buffer;
}

/** The members of a JWK and their order depend on the version of Node. The result is that of Chromium. */
function normalizeExportedKey(key: unknown): unknown {
  if (types.isArrayBuffer(key)) return key;
  const members = key as NodeCrypto.webcrypto.JsonWebKey;
  if (members.crv === "Ed25519") members.alg = members.crv;
  return Object.fromEntries(
    Object.entries(members).sort(([left], [right]) => (left < right ? -1 : 1)),
  );
}

function createSubtle(runtime: Runtime, delays: CompletionDelays): object {
  const isBrowser = runtime.platform === "browser";
  const delayOnThread = <Value>(isInCallingTask: boolean, operation: Promise<Value>) =>
    isInCallingTask ? operation : delays.delayOutcome("crypto.subtle", operation);
  const sequenceOperation = (operation: Promise<unknown>, isInCallingTask: boolean) =>
    delayOnThread(isInCallingTask, runtime.tasks.sequenceOperation(operation, isInCallingTask));
  const wrapMethod =
    (method: Method) =>
    (...parameters: unknown[]): Promise<unknown> => {
      const randomizedNames = RANDOMIZED_ALGORITHMS[method];
      const name =
        randomizedNames && normalizeAlgorithm(parameters[method === "wrapKey" ? 3 : 0]).name;
      if (name && randomizedNames.includes(name)) {
        runtime.rejectUnsupported(
          `\`crypto.subtle.${method}\` with the randomized algorithm ${name}`,
          "use a deterministic one, such as Ed25519, RSASSA-PKCS1-v1_5 or AES-GCM",
        );
      }
      const subtle = loadNodeCrypto().subtle as unknown as Record<Method, AsyncMethod>;
      const operation = subtle[method](...parameters);
      // Chromium uses a thread only for PBKDF2, and completes everything else within the calling task.
      const usesThread =
        method.startsWith("derive") && normalizeAlgorithm(parameters[0]).name === "PBKDF2";
      return sequenceOperation(
        method === "exportKey" ? operation.then(normalizeExportedKey) : operation,
        isBrowser && !usesThread,
      );
    };
  const digestOnThread = wrapMethod("digest");
  return {
    ...Object.fromEntries(METHODS.map((method) => [method, wrapMethod(method)])),
    digest(algorithm: unknown, data: unknown): Promise<unknown> {
      const digest = computeUsualDigest(algorithm, data);
      return digest
        ? delayOnThread(isBrowser, runtime.tasks.sequenceResult(digest, isBrowser))
        : digestOnThread(algorithm, data);
    },
    generateKey: (algorithm: unknown, isExtractable: boolean, usages: KeyUsage[]) =>
      sequenceOperation(
        generateKey(runtime, normalizeAlgorithm(algorithm), isExtractable, usages),
        isBrowser,
      ),
  };
}

export interface WebCrypto {
  subtle: object;
  getRandomValues: <View>(view: View) => View;
  randomUUID: () => string;
}

export function createWebCrypto(runtime: Runtime, delays: CompletionDelays): WebCrypto {
  return {
    subtle: createSubtle(runtime, delays),
    getRandomValues(view) {
      if (!types.isTypedArray(view) || view[Symbol.toStringTag].startsWith("Float")) {
        throw new DOMException("the argument must be an array of integers", "TypeMismatchError");
      }
      if (view.byteLength > MAX_RANDOM_BYTES) {
        const message = `${view.byteLength} random bytes exceed the limit of ${MAX_RANDOM_BYTES}`;
        throw new DOMException(message, "QuotaExceededError");
      }
      runtime.random.fillBytes(toBuffer(view));
      return view;
    },
    randomUUID() {
      const bytes = runtime.random.fillBytes(Buffer.alloc(16));
      bytes[6] = (bytes.readUInt8(6) & 0x0f) | 0x40;
      bytes[8] = (bytes.readUInt8(8) & 0x3f) | 0x80;
      return bytes.toString("hex").replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
    },
  };
}
