// Shows, without syncsim, that an undo of an insertion leaves text that two undos have restored.

import * as Y from "yjs";

const text = new Y.Doc().getText("body");
const undoManager = new Y.UndoManager(text, { captureTimeout: 0 });
text.insert(0, "abc");
text.delete(1, 2);
undoManager.undo();
text.delete(2, 1);
undoManager.undo();
undoManager.undo();
console.log(`expected "", actual ${JSON.stringify(text.toJSON())}`);
