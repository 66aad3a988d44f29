# Swift clients

## Problem

A Swift 6.0.3 client with an actor and `URLSession` synced on Linux, and met five obstacles in the process host, one after another. With a C shim for the first four,
6 of 20 `quick` seeds were still `unsupported` for the fifth.

| Obstacle | Its whole kind, and the fix |
| --- | --- |
| `epoll_ctl` with the bit 0x4000 | We had a list of known bits, but Linux accepts all. It has rules only for `EPOLLEXCLUSIVE`, which we lacked. |
| No `/proc/TID/stat` | Already fixed; see bug-process-missing-proc-file-blames-program.md. |
| `SIOCOUTQ` on a remote connection | The world now counts the bytes of a stream that have not reached the peer. `SIOCOUTQNSD` and the errors of both were added. |
| A loop on `epoll_wait` | See below. It applies to `poll` and `select` too. |
| `FUTEX_LOCK_PI` | All six priority-inheriting operations, and `FUTEX_WAKE_OP`. An unknown command is `ENOSYS`. |

`semantics/waiting_probes.py` runs them on the machine's kernel and in the host, and requires equal results.

## The loop

While it waits for a response, `URLSession` keeps a write source on its socket. The socket is writable, so `epoll_wait` returns, a worker calls libcurl, and the source is armed again.
The node never waits, and so the response never arrives.

| Option | Result |
| --- | --- |
| Let the calls' 100 ns add up | A pull of 240 s would be 2.4 billion calls (calculated). |
| Sleep 50 ms after each such poll, as the shim did | 4,800 rounds for that pull (calculated), and every response is late. |
| Slow down any node that makes many calls without an effect | An event loop that wakes itself for real work looks the same. A loop on a closed socket, which is a real bug, would no longer be a hang. |
| **Delay only the report of a description that is merely writable, and that the program has ignored 8 times** | Chosen. The delay is a quarter of the loop's age, so that pull has about 55 rounds (calculated). |

Linux may delay any thread, so a late return is legal. Every other event, a write and any change of the socket end the delay, so a response is seen at its real time: `send-queue` tests that.
The state belongs to the description and not to the call, because another thread arms the source again and so wakes the poll.

What remains is libdispatch's monitor of its thread pool, which fires once a second and wakes a worker: 178,244 of 211,652 events in 8 seeds of the template's scenario. We left it, because it decides when the pool grows.

## Wrong guesses

- The first priority-inheriting wait was woken by the end of *any* thread, to check its owner. The comparison with Linux failed: a woken waiter was briefly in no queue, so an unlock skipped it. It now waits for the end of its owner only.
- We expected to need a container for Debian 13's compiler. Changing the loader and the `DT_RPATH` of three programs is enough. Of 2.1 GiB, 593 MiB remain, and unpacking took 18 s.
- The template's first failure was its own bug: a pull confirmed a change while its push was being retried, and so nothing acknowledged it. The Kotlin template had it too.

## Result

Seeds 8000 to 8499 of `quick` pass, each executed twice, in 23 CPU minutes. With `synchronous=off`, seed 0 of `phone_power_loss.toml` fails `durability`.
