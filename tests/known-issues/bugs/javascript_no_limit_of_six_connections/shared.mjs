// Sets of cards. A client has one `EventSource` for each notebook, and posts its edits with `fetch`.
// The variant `control` has one `EventSource` for all notebooks.
export function createClient(variant, notebooks, onAcknowledgement) {
  const cards = new Set();
  for (const name of variant === "control" ? ["all"] : notebooks) {
    new EventSource(`/events/${name}`).onmessage = ({ data }) => cards.add(data);
  }
  async function addCard(notebook, id) {
    cards.add(`${notebook}/${id}`);
    await fetch(`/cards/${notebook}/${id}`, { method: "POST" });
    onAcknowledgement(id);
  }
  return {
    addCard,
    listCards: (notebook) => [...cards].filter((card) => card.startsWith(`${notebook}/`)).sort(),
  };
}

export const backend = { cards: [], saveCards: () => undefined };
const subscribers = new Set();

export function handleRequest(request, response) {
  const [, route, name, id] = request.url.split("/");
  if (route === "events") {
    response
      .writeHead(200, { "content-type": "text/event-stream", "cache-control": "no-store" })
      .flushHeaders();
    const sendCard = (card) =>
      (name === "all" || card.startsWith(`${name}/`)) && response.write(`data: ${card}\n\n`);
    backend.cards.forEach(sendCard);
    subscribers.add(sendCard);
    return response.on("close", () => subscribers.delete(sendCard));
  }
  backend.cards.push(`${name}/${id}`);
  backend.saveCards();
  for (const sendCard of subscribers) sendCard(`${name}/${id}`);
  response.end();
}
