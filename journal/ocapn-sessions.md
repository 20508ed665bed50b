# What the OCapN wire shares with the native one

## The problem

The starting design made OCapN "a second codec and handshake around the same core and tables". The native tables then
moved away from OCapN's. A native send makes a fresh export that is released once, equality is by object id, a reply
releases its own answer, and a hand-off is a certificate with no deposit. OCapN needs one position per object (that *is*
its equality), counted releases, answers released apart, resolvers as exports, a deposit, and promises that resolve to data.

## Options

1. Teach the core's sessions both sets of rules. Not built. Every table would have two modes, on the path whose p99
   matters most, and OCapN has no stamps, credit or lanes for the link code to work with.
2. Put an OCapN session in front of the core's objects. Chosen. It needed four small hooks in the other crates.

No numbers decided this: only the second was built.

## What is shared, and what is not

Shared: objects, inboxes and their order, quotas and back-pressure, promises and the messages parked on them, gates,
tickets, the dial policy, reclamation and the cycle collector. A foreign object is a local proxy behind one gate per
session, so a break is one `Gate::close`, and native holders on other nodes hear of it by the usual route.

**Not shared: the export, import and answer tables, and the hand-off.** They are in `session/tables.rs`, `session/inbound.rs`
and `gifts.rs`. So the simulator does not exercise them, and the operator's views do not show them. A reference that
crosses between the wires is relayed by the node in the middle, since neither host could check the other wire's certificate.

## Consequences that took thought

- The core's promises resolve only to objects. Data is boxed in a small object that refuses calls, which lets answers,
  `op:listen` and `op:get` all use the core's promise. It costs one object for each answer that a peer keeps.
- Calls on a foreign promise wait locally instead of being pipelined. OCapN shortens paths without a flush, which can
  reorder, and a proxy cannot know that its caller wants a reference. The price is a round trip. Not measured.
- The first export table merged equal references. Equality ignores gates, so a revocable copy would have taken the
  position of an unrevocable one. It is now keyed by the object and its gates, and imports from other nodes are never merged.
- A deposit goes through the proxy's own inbox, behind earlier messages, so "write, then share" holds on this wire too.
- One byte budget per session bounds every table and queue, in place of a limit for each.

## Dialects

The suite's main branch needs `op:deliver-only` and singular GC labels. It expects the first before it has sent anything
that would give its dialect away, so this is a setting and not a guess: three labels in `op.rs`. With it main passes 24
of 24, and without it 4. Endo sorts dictionary keys as JavaScript strings and the suite by their encodings; the decoder
accepts either order and keeps it, so signatures still verify.
