# Isolating the objects that all JavaScript nodes take from Node

**Problem.** Each node has its own V8 context, but `Uint8Array`, `Buffer`, `URL`, Node's modules and the classes of the simulated APIs exist once, in the host's realm.
So one node saw another's write to `Uint8Array.prototype`, to the host's `Object.prototype`, to `EventEmitter.defaultMaxListeners` or to a module's exports, and the write outlived a crash.
A context cannot load Node's modules again, so these objects cannot be copied.

## Options

An earlier prototype compared five designs on 47 ways of writing to a shared object.

| Design | Result |
| --- | --- |
| Freeze the objects | Silently loses sloppy and `Reflect.set` writes. An assignment that shadows a frozen member throws, which stops Hocuspocus. |
| Accessors in place of data properties | Lose the same writes. |
| Instrument the bundle's stores | Misses `push.call`, `captureStackTrace`, `new Function` and Node's own modules. |
| Compare V8's maps and protectors | Misses an overwritten value. |
| **Compare the objects' words at each switch of the process** | Sees every write. The prototype took 15 to 26 µs for each switch. |

## Design

A write matters only once another process runs. At that switch, `ObjectGuard` asks the addon `write-tracker` which objects have other words than in their snapshot.
It compares those in JavaScript with their baseline, reverts the differences, and applies them again when their process returns.

- **Protected pages.** A scan of all 3,000 objects would cost a small handler as much as its own work. After a scavenge, the addon makes the 4 KiB pages of old objects read-only. A write to one
  raises SIGSEGV, whose handler makes it writable and adds its objects to the scan. It is protected again after 200 scans, or after exponentially more if it keeps being written.
  Some objects stay in the scan, because they share pages with V8's feedback and with live data.
- **Which objects.** The graph of properties and prototypes from each global and export, as it is first used. The host's own definitions register themselves through the bundler.
- **Non-configurable properties.** `Object.defineProperty` creates them by default, so a usual polyfill could not be reverted. The addon clears that one bit, if the object shares its attributes with no other.
- **State behind accessors,** such as the default high-water mark of streams, is a `Setting` that is read at each switch. `node:diagnostics_channel` has a registry for each realm.
- **The host's own changes,** such as a lazily loaded polyfill, run without any process's changes and become the baseline of all.
- **Freezing** cannot be reverted, so it ends the execution as `unsupported`.

The addon reads V8's object layout. The host tests that on sample objects at its start, and exits if a write goes unnoticed.

## Wrong guesses

- *The graph from the exports has every class.* A test that marks each object that a node can reach from 28 kinds of instances found over 60 more: the class of each error code, `SecretKeyObject`, the streams
  inside a `TransformStream`, default listeners. Node keeps them in the variables of its modules. The addon now lists the functions in the scopes of each exported function, which left two native handles to be named by hand.
- *Recomputing the scanned set after each fault is cheap.* With about 600 faults in an execution, and one list of words for each object, the addon had 3.6% of the samples of the template's `release` seed 9002.
  An index by page and one flat list of words brought that to 1.7%.
- *Protecting pages at scavenges is enough.* A `quick` seed has few of them, and once all lazy modules were loaded before the fork, the addon had 9% of the samples of Hocuspocus. In its `quick` seed 1, with 7,052 objects,
  the scan had 16,000 words early on and settled at 7,400 when pages were protected every 200 scans. Compacting the heap before the fork brought that to 4,600: V8 had been allocating feedback vectors in the gaps between guarded objects.
  About a third of the rest are the `prototype` objects of plain functions, which the guard itself makes V8 create.
- *More tuning will shrink the scan.* Scanning only an object's words in writable pages, epochs of 64 scans and a gentler backoff each moved the addon's share of `quick` seeds 1 to 4 by at most 0.6 points,
  from 4.6% for Hocuspocus and 2.8% for Yjs, and the last two added as much in `mprotect`. The first is kept. What remains is one cache miss for each of about 750 objects that lie beside V8's own counters.

## V8's protectors

The host sets `constructor` of its own `Array.prototype` to the running node's `Array`. That invalidated V8's array species protector, so `map`, `filter`, `slice` and `splice` took their generic paths in all contexts.
The fast paths are still right, because those methods ignore another realm's `Array`. V8 checks the protector only when an assignment misses its inline cache. So the host fills that cache before any engine code runs,
and the addon then validates the one cell that has changed. With shared code, omitting the assignment took Yjs `release` 9003 from 19.5 s to 17.6 s (single runs on a loaded machine), which is the gain to expect.

The promise species protector stays invalid. Omitting that assignment too gained nothing measurable (17.4 s), and with a valid protector an `await` inside Node's modules would take fewer microtasks until some engine invalidated it.
Giving each of the nine assignments its own inline cache removed `Isolate::IsInAnyContext`, which had 1.6% of that seed's samples. The `Symbol.hasInstance` patches now skip their search for an object of the running realm.

## Leaks that an independent test found

Each let one client read another's write in a passing seed, and each is now a signal of the regular test.

| Leak | Fix |
| --- | --- |
| Node loads some internal modules on first use. After `stream.Readable = Subclass`, the first `Readable.fromWeb` captured that subclass for all nodes, and the prototype of `Duplex.from` was unguarded. | The host finds Node's class `BuiltinModule` in the scope of `process.getBuiltinModule`, and wraps its loader. A load during a process runs on the baseline, and the exported functions are then guarded. `process.moduleLoadList` would report a load only afterwards, and a list of modules to preload would depend on Node's version. |
| Node's free list of HTTP parsers handed one `socket.parser`, with its added properties, to other nodes. | The list is a `Setting`. That exposed the parser's callbacks, whose module is now guarded. |
| `require("domain")` patched `EventEmitter` as part of the baseline. | That loader substitutes the exports, also for `repl`. Engines only ever got traps for its functions. |
| The guard ignored `constructor` of nine prototypes of the host, so it never reverted an accessor or a read-only property there. | All states without a change of it share one descriptor, whose value the host updates. Ignoring only the value would still have lost a process's own assignment. |
| The prototypes of the native handles of `createVerify` and of `TextDecoder("utf-16le")` were unguarded. | The module of `Verify` and a sample decoder are guarded. These two are named by hand, so another native handle may remain. |

One seed each of the probes, Yjs and Hocuspocus kept its trace hash on Node 20, 22 and 24. The cost of these fixes was not measured.

## Limits

An object of Node to which no export, no class in a module's scope and no listed instance leads is not guarded. Neither is the content of a `Map` or a closure inside Node.
The test `write_of_a_node_reaches_no_other_node` has 76 signals, the marking of about 4,500 objects, and random writes between collections.

### Asynchronous contexts

Node 20 keeps one list of all enabled `AsyncLocalStorage` instances, and copies the store of each to every new asynchronous resource. The task that first loaded `node:async_hooks` ran on the resource of the
host's request loop, so a store of `enterWith` stayed there, and other nodes found it among the symbol-keyed properties of their resources. Each instance's symbol and one counter of IDs were shared too.

| Option | Result |
| --- | --- |
| Skip `_propagate` for the instances of other processes | Not built. It depends on internals that Node 24 has replaced. |
| An implementation on `v8.promiseHooks` alone | Not built. Node's HTTP parser and agent restore a context through Node's own resources. |
| The host's own classes over one instance of Node's, whose store is an opaque key | Chosen. Each task starts without stores, and the counter of IDs is a `Setting`. |

A node can still see, from the symbols of a promise, whether any node has set a store, but no value and no count.
