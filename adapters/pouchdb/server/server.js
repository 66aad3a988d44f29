/** express-pouchdb on LevelDB, which is a native addon, so this runs in the process host. */

import { closeSync, fsyncSync, openSync } from "node:fs";

import createApp from "express-pouchdb";
import leveldown from "leveldown";
import PouchDB from "pouchdb-node";

/** PouchDB does not set LevelDB's write option `sync`, and LevelDB does not sync its last rename. */
class SyncingStore extends leveldown {
  _open(options, callback) {
    super._open(options, (error) => {
      for (const path of error ? [] : [this.location, "."]) {
        const descriptor = openSync(path);
        fsyncSync(descriptor);
        closeSync(descriptor);
      }
      callback(error);
    });
  }

  _batch(operations, options, callback) {
    super._batch(operations, { ...options, sync: true }, callback);
  }
}

const options = process.argv[2] === "on" ? { db: (path) => new SyncingStore(path) } : {};
createApp(PouchDB.defaults(options), { mode: "minimumForPouchDB" }).listen(5984);
