/** automerge-repo with its own WebSocket client and server. README.md has the options and defects. */

import * as Automerge from "@automerge/automerge";
import type { BinaryDocumentId, DocHandle, DocumentId, PeerId } from "@automerge/automerge-repo";
import { interpretAsDocumentId, Repo } from "@automerge/automerge-repo";
import {
  WebSocketClientAdapter,
  WebSocketServerAdapter,
} from "@automerge/automerge-repo-network-websocket";
import { IndexedDBStorageAdapter } from "@automerge/automerge-repo-storage-indexeddb";
import { NodeFSStorageAdapter } from "@automerge/automerge-repo-storage-nodefs";
import type { BackendNode, ClientNode, NoteEdit } from "syncsim";
import { defineEngine, excludeListedFaults } from "syncsim";
import { WebSocketServer } from "ws";

import { applyEdit, type Notebook, readNote } from "./notes.js";

type OptionName = "interval_millis" | "announce" | "excluded_faults";
/** The adapter is typed against the CommonJS declarations of `ws`, which differ from the ESM ones. */
type ServerParameter = ConstructorParameters<typeof WebSocketServerAdapter>[0];

function getDocumentId(notebook: number): DocumentId {
  const idBytes = new Uint8Array(new Uint32Array([1, 2, 3, notebook]).buffer);
  return interpretAsDocumentId(idBytes as BinaryDocumentId);
}

/** Opens the stored document, or creates it with a first change that is equal on all devices. */
async function openNotebook(repo: Repo, notebook: number): Promise<DocHandle<Notebook>> {
  const docId = getDocumentId(notebook);
  if (await repo.storageSubsystem?.loadDocData(docId)) return repo.find(docId);
  const firstVersion = Automerge.emptyChange(Automerge.init({ actor: "00" }), { time: 0 });
  return repo.import(Automerge.save(firstVersion), { docId });
}

async function startClient(node: ClientNode<OptionName>) {
  const repo = new Repo({
    peerId: `${node.id}-${crypto.randomUUID()}` as PeerId,
    storage: new IndexedDBStorageAdapter(),
    network: [new WebSocketClientAdapter("wss://backend", Number(node.options.interval_millis))],
  });
  const handles = new Map<number, DocHandle<Notebook>>();
  for (const notebook of node.notebooks) handles.set(notebook, await openNotebook(repo, notebook));
  const getHandle = (notebook: number) => handles.get(notebook) as DocHandle<Notebook>;
  return {
    applyEdit: (id: number, edit: NoteEdit) => getHandle(id).change((doc) => applyEdit(doc, edit)),
    listItems: (notebook: number) => Object.keys(getHandle(notebook).doc()).map(Number),
    readItem: (notebook: number, id: number) => readNote(getHandle(notebook).doc(), id),
  };
}

function startBackend(node: BackendNode<OptionName>): void {
  const members = new Map([...node.members].map(([id, clients]) => [getDocumentId(id), clients]));
  const isMember = (peerId: PeerId, documentId?: DocumentId) =>
    documentId !== undefined && members.get(documentId)?.includes(parseInt(peerId)) === true;
  const server = new WebSocketServer({ port: 443 }) as unknown as ServerParameter;
  new Repo({
    storage: new NodeFSStorageAdapter(),
    network: [new WebSocketServerAdapter(server, Number(node.options.interval_millis))],
    sharePolicy: (peerId, documentId) =>
      Promise.resolve(node.options.announce === "members" && isMember(peerId, documentId)),
  });
}

export default defineEngine({
  name: "automerge-repo",
  model: "notebook",
  options: { interval_millis: "5000", announce: "members", excluded_faults: "" },
  contract: (options) => ({
    // No storage adapter syncs, and the protocol does not say when the server has stored a change.
    acknowledgementLevels: [],
    survivedFaults: excludeListedFaults(options.excluded_faults),
  }),
  startClient,
  startBackend,
});
