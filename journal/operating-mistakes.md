# Noticing copies of a node

## The problem

Three mistakes did harm in silence. Each is now a test, which failed on the first release.

- A backup restored for a drill, with no keepers configured, called the keepers named in its records. The real home's
  term rose from 2 to 3 within seconds, because both processes had one key.
- A node with no keepers opened a revoked ticket after its folder was copied back.
- A node whose folder was missing started empty, and told openers that their peer had been removed.

## A second process with one key

| Option | Outcome |
|---|---|
| A home calls only keepers that its configuration names | Built. It stops the drill, but not a copy that keeps `keepers` or `keeps_for`. |
| Go on alone by itself when a restored folder has no keepers configured | Not built. In a real recovery with a wrong file, the forced terms would outrank the keepers' newer records. So it takes a force. |
| Keepers refuse a new link while the old one lives | Not built. Every restart after a kill would wait for the old link to die. |
| Compare the address with the one in the records | Not built. A copied configuration advertises the same address, and an empty folder has no records. |
| Before starting, look for the key under another key | Built. It needs no trust in the folder. |

The search tries a plain TCP connection first, because a link goes on dialling a closed port for 2 s. It asks neighbours
only for addresses that their operators wrote, since a link's hints can come from strangers. A silent address costs 0.5 s,
or 3 s for a folder that is new or a copy. A copy that starts while the original is down is not noticed: that is a move.

Writing the drill's test showed a worse fault. The drill had the real node's `advertise` and admin file, and
`grano -c drill tenant remove` ran on the real node. Commands now dial only the configuration's `listen`.

## An old folder

No content can show that it is old, so the evidence has to be something that a copy loses or never had.

| Evidence | Catches | Misses |
|---|---|---|
| A file that records its own time of birth, made anew at each start and stop | `cp`, and `cp` over the files of a later run | The original moved back, a snapshot, a missing folder |
| The same file outside the folder, with a shared token | Those three | A snapshot of this run, put back after a crash |
| The store's count of writes in that outside file | That | A snapshot that holds the outside file too |

All three are built. The change time would catch more, but `chown -R` alters it, and the manual tells operators to run that.
Making the file anew at each revocation would cost four syncs each, where the count costs one unsynced write for each sync.

A copy closes its grants, as a restore does, and is not refused. Its saved objects stay readable, and one path serves both.
The price is that a node's whole folder, moved honestly to another machine, needs `grano ticket reopen --all`.
A missing folder is refused, because starting would put an empty ledger where the real one is about to be mounted.

Sealing made a start a few syncs longer, which exposed a race: `keeper replace` failed in 1 of 8 runs when the new keeper
listened but had yet to open its ledger. It now asks again for 3 s.

## Listing grants

Each grant read its object's record, to see whether it was deleted. That record shares a block on the disk with the first
file of a share, so listing 2,000 grants read 2,001 times 7 MiB. A listing now reads each object once. For 100,000 grants it
read the block 108 times and took 0.6 s. A million grants list in 4 s, in a debug build on a shared machine.
