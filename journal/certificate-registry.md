# Expiry, revocation and the replacement of a node

## Problem

- A departed team's certificate worked until the year 4096, and the only remedy for a leaked key was a new farm.
  `farm up` had also run engines beside `authority/ca.key`, so the authority itself had to be replaceable.
- The recipe for a new address said to edit every configuration file and restart the nodes one at a time. On 3 nodes with
  one dead, the first restart stopped the farm: a starting node needs both others.

Both need a change that reaches every process of a farm that may have no leader.

## Where the records live

| Option | Result |
| --- | --- |
| Entries in the Raft log | Needs a quorum, which is what a replacement must restore. A restore would undo a revocation, and nodes of release 0.1 cannot apply a new entry. |
| X.509 revocation lists | They name serial numbers, and the authority of an existing farm has no record of what it issued. They carry neither addresses nor renewals. |
| One signed record for each holder | Merges well, but a receiver cannot tell that one was withheld, and a rotation has to sign them all again anyway |
| **One signed document with a version** | Chosen. `registry.json` has each holder's certificates, lowest valid generation and address. |

A single version number forks when `authority/` is restored from a backup, and the fork could undo a revocation. So a
process accepts a greater version only if no holder's record went back, and a command first merges what the store
nodes and the other directories have. A rotation is exempt from that rule, because the old key could otherwise block it.
A rotation from a restored `authority/` that reaches no newer copy can therefore still undo a revocation.

The registry travels in the HTTP layer: each response has its tag, and a client that sees another tag exchanges
documents before it returns the response. This needed no new message, so release 0.1 ignores it. Polling was the
alternative; it would leave an interval in which a recovered node admits a revoked key, and a short command would never poll.

## Renewal without copying files

Copying new certificates to 1,000 workers and every laptop once a year would be forgotten. Certificates are public, so
the registry lists the current one of each key, and a peer is judged by that one whichever it presents. An expired
laptop therefore works again after `farm renew`. So does a farm whose certificates have all expired, because the command
judges the nodes by the registry that it has just signed.

The first design always preferred the listed certificate. That locks out a client that was away for a year: its registry has
the node's expired certificate, although the node presents a renewed one. Certificates therefore state the registry version that
issued them, and the later one counts.

Rotation uses the same lookup. Holders of listed keys need nothing, and nodes present the new authority's certificate,
signed by the old one, for peers that still trust that. The first design of the chain check accepted any certificate that the
previous authority had signed, which would have let every team declare itself the next authority; it must be a CA certificate.

## Telling a peer why it is refused

In TLS 1.3 the client has finished its handshake before the server checks its certificate, so an alert races with the
client's first write and may arrive as a reset. A revoked command would then retry for 5 minutes and report an unreachable farm.
The handshake now only authenticates, and the refusal is a reply. A revocation is final. An expiry is retryable, because
one store node with a wrong clock would otherwise stop every worker.

The command connects with a temporary worker certificate. A role of its own was written first and dropped: a node of
release 0.1 closes such a connection, which cannot be told from a dead node, while a worker gets a 404.

## Generations

Boot IDs already kept two processes of one node safe, but the later start won: an old machine under a service manager
would stop its replacement, again and again. The generation now fills the bits of the boot sequence above the clock's 48.
The encoding is unchanged, so nodes of release 0.1 order the IDs correctly too.

The simulation models the registry's spread, and runs the real boot IDs. In half of its seeds connections of a revoked key
are not refused, so that the boot IDs alone must stop it.

| Run of `syncsim-farm-simulation` | Result |
| --- | --- |
| `--first-seed 1000 --seed-count 5000` | No violation, in 8,733 replacements at a new address, of which 4,237 were during another node's recovery |
| `--first-seed 100000 --seed-count 2000` | No violation |
| `--seed-count 200 --defect skip-generation-check` | A replaced machine rejoins in 109 seeds |

The first run grew to 11 GB: each simulated node's clock held its machine, which held the node. With a weak reference,
160 seeds take 55 MB, where 40 had taken 123 MB.

## Time until saving resumes

`syncsim-farm-load replacement --worker-count 200 --result-rate 4000 --round-count 8`, in a development build on a 32-core
machine with a load average near 100. Each round kills the leader, restarts so many others that the farm stalls, and replaces the dead node
at a new address after 4 s.

| Store nodes | Start until caught up: median, maximum | Then until a result is confirmed: median, maximum |
| --- | --- | --- |
| 3 | 241 ms, 353 ms | 86 ms, 186 ms |
| 5 | 257 ms, 490 ms | 114 ms, 180 ms |
