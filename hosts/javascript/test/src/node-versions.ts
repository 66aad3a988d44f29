/** Tests of the values that Node's own implementation would take from its version or its machine. */

import assert from "node:assert/strict";
import { File as ImportedFile } from "node:buffer";
import { resolve } from "node:path";
import { gzipSync } from "node:zlib";

import { hashValues, type Test } from "./platform.js";

export const NODE_VERSION_TESTS: Record<string, Test> = {
  async "a multipart body has one encoding and a seeded boundary"(node) {
    const form = new FormData();
    form.set("attachment", new File(["content"], "a.txt"));
    const request = new Request("https://backend", { method: "POST", body: form });
    const boundary = request.headers.get("content-type")?.split("boundary=")[1] ?? "";
    assert.match(boundary, /^----formdata-[\da-f]{16}$/);
    const lines = [
      `--${boundary}`,
      'Content-Disposition: form-data; name="attachment"; filename="a.txt"',
      ...["Content-Type: application/octet-stream", "", "content", `--${boundary}--`, ""],
    ];
    assert.equal(await request.text(), lines.join("\r\n"));
    hashValues(
      node,
      boundary,
      await (await fetch("/empty", { method: "POST", body: form })).text(),
    );
  },

  async "every file has the node's clock"() {
    const form = new FormData();
    form.set("blob", new Blob(["content"]));
    const parsed = await new Response(form).formData();
    const files = [form.get("blob"), parsed.get("blob"), new ImportedFile([], "name")] as File[];
    for (const file of files) assert.equal(file.lastModified, Date.now());
  },

  async "bodies are read after the microtasks, in call order"() {
    const order: string[] = [];
    const countMicrotasks = async () => {
      for (let count = 0; count < 100; count++) await Promise.resolve();
      order.push("microtasks");
    };
    await Promise.all([
      Response.json(1)
        .json()
        .then(() => order.push("json")),
      new Response(null).text().then(() => order.push("text")),
      countMicrotasks(),
    ]);
    assert.deepEqual(order, ["microtasks", "json", "text"]);
  },

  "compressed bytes, paths and object URLs are the same on every machine"(node) {
    const compressed = gzipSync("abcabcabd abcabcabe abcd".repeat(9)).toString("base64");
    assert.equal(compressed, "H4sIAAAAAAAAA0tMSk4EoRSFRCgrFcRKSRzi4gAfqPJ02AAAAA==");
    assert.equal(resolve("notes.db"), "/notes.db");
    hashValues(node, URL.createObjectURL(new Blob()), Buffer.from("pooled").byteOffset);
  },
};
