# What the OCapN wire shares with the native one

## The problem

The design makes OCapN a second codec around the same core and tables. Protocol 1 drifted from that: each native send made a
fresh export, released once, where OCapN needs one position for each object and counted releases. So OCapN had its own tables,
its own `Value` with its own MessagePack codec, and its own hand-off. Protocol 2 counts as OCapN does, which reopened the question.

## Options

1. Run OCapN through the protocol's `Endpoint`. Not built. Its steps rest on stamps, credit, lanes and numbered batches, and
   OCapN has none of them, so every step would have two modes.
2. Keep an OCapN session in front of the vat's objects, and give it the protocol's parts wherever the rules are the same. Chosen.

No numbers decided this: only the second was built.

## What is shared

- **The vat:** objects, mailboxes and their order, quotas, promises, gates, tickets and reclamation. A foreign object is a local
  proxy behind one gate for each session, so a break is one `Gate::close`.
- **The export and import tables.** A session has a `grano_proto::Exports` and an `Imports`, and a position is an `ExportId`.
  Neither table needed a change. The session adds a weak pointer to each import's proxy. OCapN gained the revival of dropped imports.
  Positions now pass 2³² when a slot is used again, which Endo and the public suite accept.
- **`Value`.** It gained symbols, tags, errors, sturdy references and big integers. A sturdy reference is kept as its Syrup,
  because its `ocapn://` text cannot carry every one, such as one with an empty Swiss number. A tagged value was an extension with
  the value inside. It is now a map whose one key is the tag, since serde would start the nesting limit afresh inside an extension.
- **The host's decision on a hand-off,** `GiftRequest`: only the named recipient, only before the expiry, only once, and a refused
  request spends nothing. Those three rules exist once, and the simulator takes each out in turn.

## What is not, and why

The two hand-offs agree on that decision and on little else, so they are not one state machine.

| | Native | OCapN |
|---|---|---|
| The gift is | named by the certificate, and nothing is sent to the host | deposited, before or after the withdrawal |
| The recipient is proved by | its session's key | a second signature, with a count |
| The expiry is | in the certificate | absent, so the host dates the deposit |
| "Spent" is kept as | 8 bytes in a bucket found by that expiry | the gift's row, since a request brings no expiry to find a bucket by |
| The giver's earlier messages are awaited by | a barrier in the lane | the deposit's place in the stream |
| When the giver's session ends | its certificates end with the link | a deposited gift stays |

The answer tables differ too. A native reply ends its own answer, and is a frame. OCapN releases answers apart, and replies by
calling a resolver. A reference that crosses between the wires is relayed, since neither host could check the other's certificate.

## Consequences that took thought

- The core's promises resolve only to objects. Data is boxed in a small object that refuses calls, which lets answers,
  `op:listen` and `op:get` all use the core's promise. It costs one object for each answer that a peer keeps.
- The first export table merged equal references. Equality ignores gates, so a revocable copy would have taken the
  position of an unrevocable one. Exports are merged only if they have the same path.
- A deposit goes through the proxy's own inbox, behind earlier messages, so "write, then share" holds on this wire too.
- One byte budget per session bounds every table and queue, in place of a limit for each.

## Dialects

The suite's main branch needs `op:deliver-only` and singular GC labels. It expects the first before it has sent anything
that would give its dialect away, so this is a setting and not a guess: three labels in `op.rs`. With it main passes 24
of 24, and without it 4. Endo sorts dictionary keys as JavaScript strings and the suite by their encodings; the decoder
accepts either order and keeps it, so signatures still verify.

## Speed

Echo calls of 64 bytes between two processes, over `ws://` on loopback, every reply checked. The figures are calls a second: the
lowest, median and highest of three 2 s runs. They come from a 32-core AMD EPYC virtual machine that other work was overloading
(load average 50 to 104), so read them against each other only.

| Caller | Host | 1 in flight | 64 in flight |
|---|---|---|
| grano | grano | 5,285 / 5,409 / 5,855 | 62,065 / 67,427 / 69,997 |
| grano | Endo | 1,338 / 1,362 / 1,900 | 3,027 / 3,719 / 4,086 |
| Endo | grano | 1,578 / 1,664 / 2,057 | 2,072 / 2,888 / 3,619 |
| Endo | Endo | 803 / 1,207 / 1,248 | 1,740 / 2,161 / 2,245 |

Each grano process has one worker and one tokio thread. Endo runs with its default hardening.
