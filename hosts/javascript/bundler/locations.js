/**
 * Gives each module of a bundle its own `__dirname`, `__filename` and `import.meta`, and collects the
 * files that it names relative to them. For the engine, the project's directory is `/`.
 */

import { existsSync, readdirSync, readFileSync, statSync } from "node:fs";
import path from "node:path";

import { writeContent } from "./plugin.js";

/** The value of esbuild's `define`, which marks each use in its output. */
export const LOCATION_MARKERS = {
  __dirname: "syncsimLocation.dirname",
  __filename: "syncsimLocation.filename",
  "import.meta": "syncsimLocation",
};
/** Matches the end of a string literal that may be a relative path, unless that is code. */
const FILE_NAME_PATTERN = /[\w@./-]*\w\.(?![cm]?[jt]sx?\b)\w+(?=["'`])/g;
/** Matches the content of a string literal, or the end of a template after its last substitution. */
const LITERAL_PATTERN = /"([^"\\\n]*(?:\\.[^"\\\n]*)*)"|\}(\/[^`$\n]+)`/g;
const MAX_PATH_LENGTH = 4096;
/** Matches the string literals of a call such as `join(__dirname, "..", "a.json")`. */
const PATH_ARGUMENTS_PATTERN = /(?:,\s*"[^"\n]+"){2,8}(?=\s*\))/g;
/** Code is in the bundle, and a hidden file such as `.env` may have secrets. */
const EXCLUDED_FILE_PATTERN = /\.[cm]?[jt]sx?$|(^|\/)\.[^/]*$/;
/** Matches the escape sequences that esbuild writes for characters beyond ASCII. */
const ESCAPE_PATTERN = /\\(?:x[\dA-F]{2}|u[\dA-F]{4}|u\{[\dA-F]{1,5}\})/g;
/** Matches the relative path of the script in the form that bundlers recognize. */
const WORKER_PATTERN =
  /(?<=Worker\(\s*(?:\/\*.*\*\/\s*)?new URL\(\s*(?:\/\*.*\*\/\s*)?")[^"]+(?=",\s*syncsimLocation\.url)/g;

/** Returns `text` unchanged if it is no valid percent-encoding. @param {string} text */
export function decodeUrlPath(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

/** Returns the texts in `code` that may be relative paths or URLs of files. @param {string} code */
function listFileNames(code) {
  const literals = Array.from(code.matchAll(LITERAL_PATTERN), ([, text, templateEnd]) =>
    (text ?? templateEnd ?? "").replace(ESCAPE_PATTERN, (sequence) =>
      String.fromCodePoint(parseInt(sequence.replace(/[^\dA-F]/g, ""), 16)),
    ),
  );
  const paths = literals.filter((text) => text.length <= MAX_PATH_LENGTH);
  const names = [...paths, ...paths.map(decodeUrlPath)];
  return [
    ...(code.match(FILE_NAME_PATTERN) ?? []),
    ...names.filter((name) => !EXCLUDED_FILE_PATTERN.test(name)),
  ];
}

/**
 * Returns true for a directory that holds private keys or changes with each campaign. `is_written_by_syncsim`
 * of syncsim-executor has the same rule for the other hosts.
 * @param {string} directory
 */
function isExcludedDirectory(directory) {
  const hasAny = (/** @type {string[]} */ ...names) =>
    names.some((name) => existsSync(path.join(directory, name)));
  return (
    [".git", ".syncsim", "syncsim-output"].includes(path.basename(directory)) ||
    (hasAny("campaign.json") && hasAny("builds", "failures", "farm", "verdicts.jsonl")) ||
    (hasAny("authority/ca.key") && hasAny("worker/worker.toml")) ||
    (hasAny("ca.pem") && hasAny("registry.json", "store.toml", "worker.toml", "client.toml"))
  );
}

export class Assets {
  /** The workers that modules have named so far, relative to the project. @type {Set<string>} */
  workerPaths = new Set();
  /** @type {Map<string, string | null>} */
  #files = new Map();
  #directories = new Set(["/", "/tmp"]);
  #projectDirectory;
  #outputDirectory;

  /** @param {string} projectDirectory @param {string} outputDirectory */
  constructor(projectDirectory, outputDirectory) {
    this.#projectDirectory = projectDirectory;
    this.#outputDirectory = outputDirectory;
  }

  /** Adds a file, or a directory with its content. @param {string} relativePath */
  addPath(relativePath) {
    const source = path.resolve(this.#projectDirectory, relativePath);
    const target = path.posix.resolve("/", relativePath);
    if (statSync(source).isDirectory()) {
      this.#addDirectory(target);
      for (const name of readdirSync(source).sort()) {
        if (!isExcludedDirectory(path.join(source, name)))
          this.addPath(path.join(relativePath, name));
      }
    } else {
      this.#addDirectory(path.dirname(target));
      const fileName = writeContent(readFileSync(source), ".asset", this.#outputDirectory);
      // A path outside the project loses its leading `..`, and may then equal another.
      const isAmbiguous = this.#files.has(target) && this.#files.get(target) !== fileName;
      this.#files.set(target, isAmbiguous ? null : fileName);
    }
  }

  /**
   * Replaces the markers in `code`, in which a comment with its path precedes each of `modulePaths`.
   * The lines keep their numbers.
   * @param {string} code @param {Set<string>} modulePaths
   */
  resolveLocations(code, modulePaths) {
    let modulePath = "index.js";
    const resolveSegment = (/** @type {string} */ segment) => {
      const commentedPath = /^\/\/ (.+)/.exec(segment)?.[1] ?? "";
      if (modulePaths.has(commentedPath)) modulePath = commentedPath.replace(/\?\w+$/, "");
      if (!segment.includes("syncsimLocation")) return segment;
      this.#addNamedFiles(segment, path.dirname(modulePath));
      for (const name of (segment.includes("Worker(") && segment.match(WORKER_PATTERN)) || []) {
        this.workerPaths.add(path.join(path.dirname(modulePath), name));
      }
      const literal = JSON.stringify(path.posix.resolve("/", modulePath));
      return segment.replaceAll(
        "syncsimLocation",
        () => `syncsimImports.getImportMeta(${literal})`,
      );
    };
    return code
      .split(/^(?=\/\/ )/m)
      .map(resolveSegment)
      .join("");
  }

  toJSON() {
    return { files: Object.fromEntries(this.#files), directories: [...this.#directories] };
  }

  /** @param {string} code @param {string} directory */
  #addNamedFiles(code, directory) {
    this.#addDirectory(path.posix.resolve("/", directory));
    const joinedPaths = (code.match(PATH_ARGUMENTS_PATTERN) ?? [])
      .join("\n;")
      .replace(/",\s*"/g, "/");
    for (const name of new Set(listFileNames(`${code}\n${joinedPaths}`))) {
      const relativePath = path.join(directory, name);
      if (isFile(path.resolve(this.#projectDirectory, relativePath))) this.addPath(relativePath);
    }
  }

  /** @param {string} directory */
  #addDirectory(directory) {
    if (this.#directories.has(directory)) return;
    this.#directories.add(directory);
    this.#addDirectory(path.dirname(directory));
  }
}

/** @param {string} file */
export function isFile(file) {
  try {
    return statSync(file).isFile();
  } catch {
    return false;
  }
}
