/** The Hocuspocus server, with its Database extension on one file for each document. */

import { existsSync, promises as fs } from "node:fs";

import { Database } from "@hocuspocus/extension-database";
import { Server } from "@hocuspocus/server";

const database = new Database({
  fetch: async ({ documentName }) => (existsSync(documentName) ? fs.readFile(documentName) : null),
  async store({ documentName, state }) {
    await fs.writeFile(`${documentName}.new`, state, { flush: true });
    await fs.rename(`${documentName}.new`, documentName);
    const directory = await fs.open(".");
    await directory.sync();
    await directory.close();
  },
});

await new Server({ port: 1234, quiet: true, extensions: [database] }).listen();
