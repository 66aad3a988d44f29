/** Echoes requests and WebSocket messages. */

import { createServer } from "node:http";

import { WebSocketServer } from "ws";

const server = createServer((request, response) => {
  response.setHeader("set-cookie", "session=1");
  response.setHeader("x-cookie", request.headers.cookie ?? "none");
  request.pipe(response);
}).listen(443);

new WebSocketServer({ server }).on("connection", (socket, { headers }) => {
  socket.send(`${String(headers.authorization)} from ${String(headers.origin)}`);
  socket.on("message", (data: Buffer) => socket.send(data));
});
