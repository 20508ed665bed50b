# Administration is a capability, but not a ticket

## The problem

Commands such as `grano top` and `grano ticket revoke` must reach a running node, with no open admin port.

## Options

| Option | For | Against |
|---|---|---|
| A Unix socket in the node's folder | File modes guard it. | A second protocol, and only from the same machine. |
| An ordinary ticket for an admin object | No new mechanism. | Tickets open only while the ledger has a leader. An operator needs `status` and `keeper force` exactly when it has none. A takeover would also move the object to another node. |
| A peer outside the ledger, whose root object takes a secret | Uses the node's own port, TLS and call machinery, from any machine. | A second kind of secret, with its own file. |

Only the third was built; the others were ruled out by those arguments. The peer's key is derived from the node's, and
the secret lives in `admin.cap` alone. With both keepers killed, `grano status` answered and `grano keeper force` went
through in 3.1 s, while `grano tenant add`, which needs the ledger, failed after its 30 s deadline.

## What running it showed

- **Each command left exports behind.** A command is a short-lived node. Its releases were still waiting for a packet to
  ride in when it said goodbye, so everything it had touched lingered for a certificate's lifetime. After ten commands,
  `grano status` listed six closed links with exports. The core now writes pending releases before the goodbye.
- **Tenants were looked up in the node's own ledger only.** With a home node down, a ticket kept working at the keeper and
  nobody could revoke it. Commands now find taken-over tenants too.
- **A planned hand-over failed every write in flight.** In the rolling-restart test nothing acknowledged was lost, but nine
  writers saw 17 "outcome unknown" errors over 18 moves, because the leader resigned with writes still queued. It now shuts
  its gates, lets those writes commit, and then resigns. Two runs since showed none, in about 6,000 writes each.

## Reading arguments

`grano call` could have read each word as JSON and fallen back to text. Then `append 007` would be text, `append 42` a
type error and `append @bob` a file. It asks the object for its parameter types instead, at the cost of one round trip.
The types arrive as source text, so an alias for `String` is read as JSON.
