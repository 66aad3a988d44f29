# React Native as a platform of the JavaScript host

## Problem

A project that imported `AppState`, NetInfo or expo-sqlite failed its build on the Flow syntax of `react-native/index.js`. AsyncStorage resolved to its variant for the web and passed, but
with the durability of `localStorage`. There was no SQLite to alias anything to.

## Where the simulation begins

| Option | Result |
| --- | --- |
| Write each package's API again | Not built. It would miss what the packages' own JavaScript does, such as the three calls behind each `runAsync`, or the batching of `multiGet`. |
| Run `react-native` itself, through Babel | Not built. Its start needs the native modules of the renderer, and none of that concerns a sync engine. |
| Replace `react-native` and the core of Expo, and simulate the native modules beneath the other packages | Chosen. The published packages run unmodified. |

The code is in `src/react-native`, and the bundler adds it to a client's bundle. So its state belongs to one process and its objects to the engine's realm, with no work for the object guard.
The host only has a `Device` of ten members. Such a bundle has no shared variant, because each start deletes globals.

esbuild's resolver has no way to apply the object form of the fields `browser` and `react-native` without also selecting the export condition `browser`, so the bundler calls `metro-resolver`.

## SQLite

| Option | Result |
| --- | --- |
| `node:sqlite` or an addon | Node 20 has none, and neither can use the simulated disk. |
| SQLite's WebAssembly build with its JavaScript API and a VFS in JavaScript | Not built. That VFS would decide the syncs, the locks and the WAL index, which are what is under test. |
| That build's bare `.wasm` file, with its own `unix` VFS over Emscripten's system calls | Chosen. It needs about 20 imports. WAL and the locks between connections work unchanged, because SQLite arbitrates those within one process. |

The build is 3.50.4, and expo-sqlite 57.0.7 has 3.50.3. The options differ, which each connection corrects: pages of 4 KiB instead of 8, a cache of 2 MB instead of 16, double-quoted
strings, and no `rtree`, `dbstat`, `sqlite_dbpage` or `sqlite_stmt`. It lacks FTS3, FTS4 and the backup API, which are `unsupported`.

A call of SQLite cannot be suspended on Node 20, so its syncs block. The outcome of an asynchronous call still follows its sync, but the client's other effects wait too, and two calls never overlap.
A queue that replays the writes asynchronously would remove that, but could not return `ENOSPC` or `EIO` to SQLite. A busy handler that sleeps is detected by its reads of the clock, and the call is repeated in virtual time.

## Durability and threads, from the sources

Only Android is simulated. One system keeps `Platform.OS`, the file extensions, the timers and the storage consistent with each other.

| Module | Source | Finding |
| --- | --- | --- |
| expo-sqlite 57.0.7 | `SQLiteModule.kt`, `NativeDatabaseBinding.cpp`, `build.gradle` | Its own SQLite, opened with no pragma, so `DELETE` and `FULL`. Asynchronous functions run on `Dispatchers.IO`, and on a concurrent queue on iOS, so they have no order. A change event is sent from the update hook, before the commit. Integral numbers are bound as integers. |
| AsyncStorage 2.2.1 | `AsyncStorageModule.java`, `ReactDatabaseSupplier.java`, `config.gradle` | One table of Android's SQLite, a transaction for each batch, a `SerialExecutor`, 6 MiB, and a deletion of the database if its first opening fails. On iOS: a serial queue and `writeToFile:atomically:`, with no call of `fsync`. |
| AsyncStorage 3.2.1 | `RNStorage.kt`, `LegacyStorageModule.kt`, `LegacyStorageSupplier.kt` | A coroutine for each call, so no order. The default storage is on Room. The named storages are in a Maven artifact, which was not read; they get the same settings. |
| NetInfo 12.0.1 | `ConnectivityReceiver.java` | Android supplies `isInternetReachable`, so the package does not poll its URL. |
| React Native 0.86.3 | `JavaTimerManager.kt`, `AppStateModule.kt` | Timers stop from `onHostPause` on, unless a headless task runs. |
| | `setUpXHR.js`, `immediateShim.js`, `OkHttpClientProvider.kt`, `WebSocketModule.kt` | `fetch` is `whatwg-fetch`, which resolves through `setTimeout`. An immediate is a microtask. Requests have cookies and no timeout. `close` ignores a socket that is not open yet. |
| Expo 57.0.34 | `winter/runtime.native.ts` | It replaces `fetch` and `URL`, and adds `TextDecoder` and `structuredClone`. |

AsyncStorage sets no journal mode, so Android decides. Its documentation says that Android 9 gives such a database a WAL, and the package forces a checkpoint from that version on before a migration. With a WAL,
Android's `db_wal_sync_mode` is `NORMAL` and its checkpoint interval 100 pages; those two values are from quotations of its configuration, not from its source. A device with a rollback journal syncs every write.
The simulation takes the weaker device, because an app must be right on all. OkHttp's five connections to a host, its resend and the list of Hermes's own globals are from memory, and nothing was compared with a real phone.

## Measurements

Debug builds of syncsim on a shared machine with a load of about 100 on 32 cores, one run each.

| Run | Result |
| --- | --- |
| The template, `quick`, 500 seeds from 730000 | All pass, at 0.88 s of CPU time an execution |
| `bug=synchronous_normal`; `bug=ack_before_commit`, 24 seeds from 0 | 6 fail; 24 fail |
| The template with 200 clients, 400 edits and 100 crashes, one seed | Passes, in 22 s of CPU time and 343 MiB |
| TinyBase's Expo and browser clients, `quick`, 60 seeds from 500000 | With a WAL all pass, and with `DELETE` 4 lose an edit. The first 30, of which 3 had failed, pass with `synchronous = EXTRA`. |
| The TypeScript template, TinyBase and Hocuspocus, 3 seeds each, before and after | Equal trace hashes |
| TinyBase's browser build | Only `host.cjs` differs, by 6.8 kB, which includes the classes of `node:async_hooks`. The SDK's packages, which are in no build, grow from 32 to 36 MiB. |

## Wrong guesses

- `import("node:crypto")` worked in an app. The resolver had reported it as missing, but the host's fallback for a missing module is `require`, which had Node's modules.
- A test expected NetInfo's `type` and `isInternetReachable` to agree. The package first reports the new reachability with the old type, as it does on a phone.
