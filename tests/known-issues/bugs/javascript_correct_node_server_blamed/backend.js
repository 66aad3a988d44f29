// A correct server. Each variant but `control` uses one more documented feature of Node 20.18.
import { appendFile, open, readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import { parseArgs, promisify } from "node:util";
import variant from "./variant.js";

const LOG_PATH = "cards.log";
const log = await open(LOG_PATH, "a");
const cards = new Set();

async function loadCards() {
  const lines =
    variant === "read_lines"
      ? (await open(LOG_PATH)).readLines()
      : (await readFile(LOG_PATH, "utf8")).split("\n");
  for await (const line of lines) if (/^<\d+>$/.test(line)) cards.add(Number(line.slice(1, -1)));
  await log.sync();
}

async function appendLines(lines, { flag } = {}) {
  if (variant === "write_iterable") await log.writeFile(lines);
  else if (variant === "undefined_flag") await appendFile(LOG_PATH, lines.join(""), { flag });
  else await log.write(lines.join(""));
  await log.sync();
}

async function handleRequest(request, response) {
  const received = await json(request).catch(() => []);
  if (variant === "stdout_callback")
    await promisify(process.stdout.write).call(process.stdout, "request\n");
  if (received.length > 0) await appendLines(received.map((card) => `\n<${card}>\n`));
  for (const card of received) cards.add(card);
  response.end(JSON.stringify([...cards]));
}

export async function startServer() {
  if (variant === "parse_args") parseArgs({ options: { verbose: { type: "boolean" } } });
  await loadCards();
  const server = createServer(handleRequest);
  server.listen(process.env.PORT ?? 443, process.env.HOST, () =>
    console.log(String(server.address().port)),
  );
}

if (variant !== "main_module" || process.argv[1] === fileURLToPath(import.meta.url))
  await startServer();
