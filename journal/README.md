# The journal

Each entry records one decision: the problem, the options that were tried with their numbers, and what failed. An entry describes the code as it was
when it was written, and [the manual](../README.md#documentation) describes it as it is. [`bugs/`](bugs) has an entry for each numbered bug.

## In today's design

Later entries have changed details of earlier ones, and the first under each heading are the best to start with.

### The protocol

- [A link owns the protocol](a-link-owns-the-protocol.md)
- [Counted tables, and what they cost](counted-tables.md)
- [Order belongs to a lane, and is said in batch numbers](order-by-batches.md)
- [A link is a hash-chained log, and is never silent](links-as-logs.md)
- [One signature for a batch of certificates](certificate-signatures.md)
- [A stranger costs no round trip](first-flights.md)
- [Only a settled reference has an identity](settled-identity.md)
- [Ending an idle link](idle-links.md)
- [A successor says Goodbye for its predecessor](successors-say-goodbye.md)
- [A break waits for the turns that are starting](breaks-after-starts.md)
- [A sender counts the one-way messages that did not start](senders-count-starts.md)
- [What the fixes of lost data cost](cost-of-right-answers.md)
- [No step grows with a table](short-steps.md)
- [The protocol's races, step by step](races.md)

### Sharing and revoking

- [Revoking a share ends the sharing](membranes.md), except for its forwarders
- [The host checks the sharer's gate](held-gates.md)
- [A role or an expiry is a gate that goes by value](roles.md)
- [A login is a gate that is saved as its account](logins.md)
- [Every later holder checks a guard](inherited-guards.md)
- [A facet's forward is its caller's message](forwards.md)
- [A lost forward breaks its sender's reference](lost-forwards.md)
- [A caller's forwards go to one target at a time](one-target-at-a-time.md)
- [A held backlog waits in a siding](sidings.md)
- [A forward starts under its caller's mandate](mandates.md)
- [Suspected faults of 0.4.0](suspects.md), and [those in saved state](suspects-in-saved-state.md)
- [Parents and indexes of grants](grant-parents-and-indexes.md)
- [A grant's parent may be in any ledger](parents-in-any-ledger.md)
- [Who has access](who-has-access.md)
- [Opening a ticket whose host may have moved](opening-tickets.md)
- [A gate's expiry moves when the wall clock is set](expiries-and-clock-steps.md)

### The API and values

- [Defaults that are safe](safe-defaults.md)
- [Arguments and results are declared](declared-values.md)
- [A codec of our own](codec.md)
- [How a program puts a deadline on a call](call-options.md)
- [A timeout bounds the wait, and `start_by` the start](timeouts-and-start-times.md)
- [Streams and logs](streams.md)
- [Files](files.md)
- [Collecting cycles within a node](cycle-collector.md)
- [Keeping the untyped runtime from methods](hiding-the-runtime.md)

### Saved objects

- [Saved state: whole objects, and tables of rows](saved-state.md)
- [Saved state is declared](declared-state.md)
- [Only a synchronous step changes saved state](synchronous-steps.md)
- [Saved objects: panics, bursts, idling and names](panics-and-bursts.md)
- [One instance at a time](one-instance-at-a-time.md)
- [Saved references](saved-references.md)
- [Posts and alarms](posts.md)
- [Calls that run once](calls-with-keys.md)

### The ledger

- [Making Raft safe on an old disk](ledger-rollback.md)
- [Takeover is on by default](takeover.md)
- [Taking over after a kill, without mistaking a firewall](takeover-after-a-kill.md)
- [What a kill and a restart cost under load](failure-at-a-peak.md)
- [What a hand-back costs at a peak](hand-back-at-a-peak.md)
- [Spare keepers](spare-keepers.md)
- [Taking the journal back from fjall](ledger-journal.md), which revises [The ledger's store](ledger-store.md)
- [A window of writes](ledger-window.md)
- [What a lone write wakes](ledger-wake-ups.md)
- [Where the time of tickets goes](cost-of-tickets.md)
- [What gates and tickets cost](gates-and-tickets.md)
- [A crash on the same boot counts as a clean stop](pledges.md)
- [A home with no keepers begins a history at every start](starts-alone.md)
- [A salvage is a restore](salvage-is-a-restore.md)
- [A seeded model of restores](modelling-restores.md)
- [Giving disk back](giving-disk-back.md)

### Operating

- [Administration is a capability, but not a ticket](administration.md)
- [Noticing copies of a node](operating-mistakes.md)
- [Finding local holders, and bounding stock objects](retention-and-storage-bounds.md)
- [Tickets follow a tenant's signed address](signed-addresses.md)
- [Moving a tenant](moving-a-tenant.md)
- [The fleet, measured](the-fleet-measured.md)
- [A stop counts its work](a-stop-counts-its-work.md)
- [A host shuts its senders](shutting-senders.md)
- [References follow a planned move](following.md)
- [Where a move's pause goes](pauses-of-a-move.md)
- [Why a reference through a share does not follow yet](following-through-shares.md)
- [Only a grant's host says whether it is closed](who-judges-a-grant.md)
- [A restored tenant is served only after a census](asking-the-fleet.md)
- [Membership heals, and has no master](membership-without-a-master.md)
- [One view of the fleet, and a rolling restart](one-view-of-the-fleet.md)
- [Placing tenants with no list of names, and rebalancing by waits](placement.md)
- [A node in a container](containers.md)
- [Timing every method for about 1%](timing-methods.md)
- [Spans, without the OpenTelemetry crates](spans.md)
- [A stop counts the messages on a promise that breaks](stop-counts-broken-promises.md)
- [Whom a move refuses](whom-a-move-refuses.md)
- [A move waits for a lull](a-move-waits-for-a-lull.md)
- [A move waits for no lull](moving-without-a-lull.md)
- [A move waits for its direct senders](waiting-for-direct-senders.md)
- [A move shuts gifts first](gifts-are-shut-first.md)
- [A keeper delivers for a guest only under a lease, also while it stops](stays-end-with-their-lease.md)

### Overload and memory

- [Turns and rations on a full node](rations.md)
- [The backlog of an overload's first moments](the-first-backlog.md)
- [What was full in `rush-hour`](rush-hour.md)
- [One table for what a message is owed](duty.md)
- [One budget for the node](memory-budget.md)
- [Pacing calls that are answered late](late-answers.md)
- [A node whose packets fill its machine](full-nodes.md)
- [A node with a crowd](crowds.md)
- [A crowd on several cores](crowds-on-workers.md)
- [A crowd at full size, and its storm](crowd-storms.md)
- [Pushing a stream's items](pushed-items.md)
- [One URL for a whole fleet](one-url.md)
- [A node that is behind answers at once](quick-replies.md)

### The network

- [Noise or QUIC, and parity](datagrams.md)
- [A window that ignores random loss, and is still fair](congestion.md)
- [Packets on quiet links](quiet-links.md)
- [Cheaper shares, packets and references](cheaper-shares-and-packets.md)
- [What quiet links' packets are for](packets-by-cause.md)
- [A lease on a slow path](pulses.md)
- [When a connection is replaced](stalls-and-new-keys.md)
- [Datagrams from two copies of a machine](two-copies.md)
- [One socket, and small buffers](socket-buffers.md)
- [Looking names up](names.md)
- [A node whose own name resolves to loopback](own-name-on-loopback.md)
- [A relay for nodes that nobody can dial](relay.md)

### Threads and speed

- [Workers: one node on several cores](workers.md)
- [No worker waits for another](link-owners.md)
- [When a second worker joins](when-workers-join.md)
- [A calm node keeps one worker](calm-nodes-keep-one-worker.md)
- [Fewer moves, atomic steps and multiplications](fewer-moves-and-atomics.md), and [cheaper messages](cheaper-messages.md)
- [Experiments that are only in the history](last-experiments.md)
- [One owner for the sockets](one-owner-for-sockets.md)
- [Keeping computing methods to `threads`](computing-methods.md)
- [One rule for output](output-rule.md)
- [One tick for a busy node](busy-tick.md)
- [A tick for long paths, and writes that leave together](a-tick-for-long-paths.md)
- [A loaded node takes longer steps](stride.md)
- [Slices that grow with the backlog](slices.md)
- [A hot object, and a heavy link](hot-objects.md)
- [Backlogs that keep themselves up](backlogs-that-keep-themselves-up.md)
- [Spinning in a quick conversation](spinning.md)
- [What the protocol's tables and frames cost](rows-and-records.md)
- [What a send, a turn and a reply cost in the vat](replies-and-sends.md)

### Clients and OCapN

- [Clients run the core](client-seam.md)
- [Clients count time](clients-count-time.md)
- [Clients serve their links between steps](clients-serve-between-steps.md)
- [The JavaScript and Python packages](client-packages.md)
- [Why Node misses its speed, and the page its size](client-speed-and-size.md)
- [The workspace's page](workspace-page.md)
- [Clients: closes, forks and stalled sockets](client-closes-forks-and-stalls.md)
- [What the OCapN wire shares with the native one](ocapn-sessions.md)
- [OCapN's draft beside Endo's dialect](ocapn-two-dialects.md)
- [Pipelining outwards over OCapN](ocapn-pipelining.md)
- [Releasing only after a ping](ocapn-release-timing.md)
- [Not believing an OCapN caller](ocapn-unproven-callers.md)
- [A far host waits until an OCapN peer has heard its refusal](parties-at-far-hosts.md)
- [Slow and deaf WebSocket peers](slow-websockets.md)
- [Text that Endo misreads](text-that-endo-misreads.md)

### Checking and measuring

- [What the simulator drives, and what it found](simulator.md)
- [Judging protocol 2](simulator-protocol-2.md)
- [The transport in the simulator](simulated-datagrams.md)
- [Held gates in the simulator](held-gates-in-the-simulator.md)
- [Threads in the simulator](threads-in-the-simulator.md)
- [The ledger on the test network's clock](ledger-on-the-test-clock.md)
- [Auditing from outside](outside-check.md)
- [0.6.0, checked from outside](checked-from-outside-for-0.6.0.md)
- [The audit overloads a host, and then kills it](audit-under-overload.md)
- [The audit, short of cores](audit-short-of-cores.md)
- [Checking 20 million deliveries without paying for it](checker.md)
- [A checker that fails when it should](checker-sabotage.md)
- [Delay, loss and cuts on one machine](network-conditions.md)
- [A fair measure of overload](fair-overload.md)
- [Tracing workers and links](tracing-a-peak.md)
- [Timing a bystander beside a stress](timing-bystanders.md)
- [The load generator sleeps until something is due](generator-sleeps.md)
- [A quick first build, and CI by stages](builds-and-ci.md)

## Replaced

| Entry | Replaced by |
|---|---|
| [Every send is a new export](exports-without-counts.md) | [Counted tables, and what they cost](counted-tables.md) |
| [Only the host says what a reference is](claimed-identity.md) | [Only a settled reference has an identity](settled-identity.md) |
| [The transport under packet loss](transport-under-loss.md) | [Noise or QUIC, and parity](datagrams.md) |
| [One lock for a node's tables](one-owner.md) | [A link owns the protocol](a-link-owns-the-protocol.md); [Workers: one node on several cores](workers.md) |
| [Which thread runs a job](scheduling.md) | [Workers: one node on several cores](workers.md) |
| [A node that needs more than one core](several-workers.md) | [Workers: one node on several cores](workers.md) |
| [One worker awake, on epoll](threads-and-io.md) | [One owner for the sockets](one-owner-for-sockets.md); [Workers: one node on several cores](workers.md) |
| [When to flush, and when to wake](flushing-and-naps.md) | [One rule for output](output-rule.md) |
| [Packets on one-core machines](small-machines.md) | [One rule for output](output-rule.md); [Packets on quiet links](quiet-links.md) |
| [A one-core host that cannot keep up](swamped-machines.md) | [One rule for output](output-rule.md); [A node whose packets fill its machine](full-nodes.md) |
| [How long a queue may grow before calls are refused](overload-recovery.md) | [Turns and rations on a full node](rations.md) |
| [Typed values over MessagePack](typed-values.md) | [Arguments and results are declared](declared-values.md) |
| [Saves that come back as they went in](faithful-saves.md) | [Saved state is declared](declared-state.md) |
| [Three gaps in saves](unknown-keys-and-half-done-methods.md) | [Saved state is declared](declared-state.md) |
| [Rounded numbers, damaged tables, and what serde hides](rounded-damaged-and-unseen.md) | [Saved state is declared](declared-state.md); [A salvage is a restore](salvage-is-a-restore.md) |
| [No method saves another's half change](half-changes.md) | [Only a synchronous step changes saved state](synchronous-steps.md) |
| [What one ticket can make a stock object send](stock-fan-out.md) | [Streams and logs](streams.md) |

## Built on another line

The code of these is in commit `832e36d`. Only parts of it are in today's, as each entry's first line says.

- [Restoring at one object, and borrowing at the rest](borrowing.md)
- [What a share's method may pass on, and mint](passing-on.md)
- [One judge for every late result](late-results.md)
- [What becomes of a call that is piped on a late one](piped-on-late-calls.md)
- [A queue for each busy object](object-queues.md)
- [Freeing objects behind a slow path](slow-paths.md)
- [What a shutdown finishes, and whom a rollback tells](stopping-and-undoing.md)
- [Knowing that a member is up to date](current-members.md)
- [A quieter ledger, on the worker's thread](ledger-on-the-worker.md)
- [Why `micro save` and `micro open` are still slow](saving-and-opening.md)
- [Where the main job's memory goes](where-the-bytes-are.md), and [what grew since 0.5.0](memory-since-0.5.0.md)

## Measurements

These are roughly in order of age. Options that lost are in their decision's own entry, with their commits.

- [The baseline](baseline.md)
- [The figures of release 0.1.0](release-figures.md)
- [The allocator and the release profile](memory-and-build.md)
- [Bystanders' worst seconds in a storm](storm-spikes.md)
- [Getting the cores back](tuning-cores.md)
- [Datagrams on thirty machines](thirty-machines.md)
- [Earlier builds on many machines](earlier-fleets.md)
- [Figures of earlier builds](earlier-figures.md)
- [What the fixes cost saves, mints and opens](cost-of-saves-mints-and-opens.md)
- [Protocol 4 beside `c7a24b3`, on one machine](figures-of-protocol-4.md)
- [The port and the rations, measured together](the-port-measured.md)
- [Where the port misses its goals](the-ports-misses.md)
- [Link locks and workers, measured](workers-measured.md)
- [0.4.0, measured](the-release-measured.md)
- [The roof of the main job](the-roof.md)
- [A manual that a newcomer can read](the-manual.md)
- [What 0.5.0's fixes cost calls and shares](cost-of-the-fixes.md)
- [The brief's load on a thousand machines](a-thousand-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [Credit, owners and quicker takeovers, beside 0.5.0](credit-and-owners-beside-0.5.0.md)
- [The stride, following and smaller tables, beside 0.5.0](stride-and-smaller-tables-beside-0.5.0.md)
- [0.6.0, measured](0.6.0-measured.md)
- [Three limits at a peak](three-limits-at-a-peak.md)
- [Credit for each link](credit-for-each-link.md)

## Faults that were traced

- [Silent aborts at exit](aborts-at-exit.md)
- [`block_in_place` spun for ever](block-in-place.md)
- [Why `rush-hour` broke bystanders' references](broken-by-a-refusal.md)
- [A forged identifier that its sender really held](forgery-that-was-none.md)
- [A move refused a neighbour's sends to a node that was keeping up](fresh-list-is-not-slow.md)
- [Promise 4 when nodes fall seconds behind](lifetimes-under-load.md)
- [The watchdog was sometimes left unset](watchdog-left-unset.md)
