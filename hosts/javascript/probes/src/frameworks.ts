/** Probes of published server frameworks, each started as its manual says. */

import { once } from "node:events";
import type { AddressInfo } from "node:net";

import { serve } from "@hono/node-server";
import compression from "compression";
import express from "express";
import createFastify from "fastify";
import { Hono } from "hono";

import type { Probes } from "./probe.js";

/** Each server answers a note with its title, repeated. */
async function describeResponses(address: unknown): Promise<unknown[]> {
  const results: unknown[] = [];
  for (const [path, body] of [
    ["notes/7", '{"title":"a"}'],
    ["notes/7", "{"],
    ["other", "{}"],
  ]) {
    const init = { method: "POST", headers: { "content-type": "application/json" }, body };
    const response = await fetch(`http://127.0.0.1:${(address as AddressInfo).port}/${path}`, init);
    const content = await response.text();
    const headers = ["content-type", "content-encoding", "etag"].map((name) =>
      response.headers.get(name),
    );
    results.push(response.status, response.ok && [headers, content.length, content.slice(0, 30)]);
  }
  return results;
}

function createAnswer(id: string, note: unknown): object {
  return { id, title: (note as { title: string }).title.repeat(2000) };
}

export const FRAMEWORK_PROBES: Probes = {
  async express() {
    const app = express().set("env", "test").use(compression(), express.json());
    app.post("/notes/:id", (request, response) =>
      response.json(createAnswer(request.params.id, request.body)),
    );
    const server = app.listen(0, "127.0.0.1");
    await once(server, "listening");
    return describeResponses(server.address());
  },
  async fastify() {
    const app = createFastify({ logger: { level: "fatal" } });
    const schema = { body: { type: "object", required: ["title"] } };
    app.post<{ Params: { id: string } }>("/notes/:id", { schema }, ({ params, body }) =>
      createAnswer(params.id, body),
    );
    await app.listen({ port: 0, host: "127.0.0.1" });
    const results = await describeResponses(app.server.address());
    await app.close();
    return results;
  },
  async hono() {
    const app = new Hono().onError((_, context) => context.text("invalid", 400));
    app.post("/notes/:id", async (context) =>
      context.json(createAnswer(context.req.param("id"), await context.req.json())),
    );
    const server = serve({ fetch: app.fetch, port: 0, hostname: "127.0.0.1" });
    await once(server, "listening");
    return describeResponses(server.address());
  },
};
