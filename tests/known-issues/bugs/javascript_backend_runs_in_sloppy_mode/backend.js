import { appendFileSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import variant from "./variant.js";

const DEFAULT_OPTIONS = Object.freeze({ flush: true });

function appendCards(cards) {
  const options = DEFAULT_OPTIONS;
  // In an ES module, each of these assignments throws.
  if (variant === "undeclared") lastCardCount = cards.length;
  if (variant === "frozen") options.encoding = "utf8";
  appendFileSync("cards.log", cards.map((card) => `<${card}>`).join(""), options);
}

const server = createServer(async (request, response) => {
  appendCards(await json(request).catch(() => []));
  const text = readFileSync("cards.log", "utf8");
  response.end(JSON.stringify(Array.from(text.matchAll(/<(\d+)>/g), ([, card]) => Number(card))));
});
server.listen(process.env.PORT ?? 443, process.env.HOST, () =>
  console.log(String(server.address().port)),
);
