# A drain asks its gates' holders, and sends no Flush

**The problem.** A cut closes a tenant's gates at other nodes, so one-way messages that wait behind them must start first. Others' senders are shut with ShutGate. The drain's own work cannot be refused, so it flushed every session with such a node.
A Flush covers all of a session's messages. So a stranger's stuck object put a move off ([4.75](bugs/4.75-hand-back-put-off-under-load.md)), and a hold waited for messages that were waiting for the hold ([4.890](bugs/4.890-hold-waits-for-itself.md)).

**The rule.** When a hold's work has ended, and again after the last saves, the drain stops lending and repeats ShutGate for every loan. The holder awaits each lane anew, asks those from the drain's node again, and ignores messages on answers.

| Option | Outcome |
|---|---|
| A Flush that covers only gated messages | It is a second way to ask what ShutGate asks. |
| Repeat ShutGate only if a Flush is slow | Built for 0.6.0, and left out. It missed new loans and parked lines. |
| Go on lending, or ask only the loans that were shut | Each loses a message in an exhaustive model. |
| Stop lending when the hold begins | An owed forward may need a loan. |
| Ask third nodes' lanes again too | They are shut and have answered. It would add their round trip, or their death, to the hold. |

A repeat needs no new field: a loan that has had no ShutGate gets two.

**What it changed besides.** The Flush let a backlog behind a gate go before anybody was shut. Now the gate's senders are refused as soon as the drain has caught up. So that a stuck object does not keep all direct senders shut too, those are opened after 4 s, and gates and facets stay shut.
`blame.rs`, the warnings for single objects and Behind's `object` have gone.

**Cost.** Two more rounds of frames for each loan. A holder that dies during the hold keeps the move for a lease.
