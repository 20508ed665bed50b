# A login is a gate that is saved as its account

## The problem

A model built a workspace on 0.5.0, and tried three kinds of login. A user needs all three columns.

| Login | Her share outlasts it | She can revoke that from her next | Its end stops open documents |
|---|---|---|---|
| An expiring ticket | No | No | Yes |
| One for first contact | Yes | Yes | No |
| The first, sharing by `spawn_own` | Yes | No | Yes |
| Today's | Yes | Yes | Yes |

`logins.test.ts` checks the last row in Chromium against three nodes, for her own document and for one of another node's.

## The choice

A login is an expiring membrane grant whose one parent is her account. Live references treat it as any gate. Parents, vouchers, lineage, `grant()` and call keys use the account's tag in its place. That is the only place in grano where a gate comes off, so three things guard it.

**The login must still be open once the share is written.** A child of a revoked grant is dead whenever it lands, so no mint had to care when. A child of the account is not. Worse, a saved reference is offered first, and its holder chooses when to accept: a thief could wait until she had logged him out and looked through her shares. So the login is checked again at the acceptance, and after each write, and a grant that lost the race is revoked before anybody hears of it.

**A saved reference gets a grant that can be revoked.** Its hidden grant cannot be, so only the account's end would have taken it back. The host must know that a gate of another node is a login, and a bit of the gate's name says so. No giver can change that.

| Option for that grant | Why not |
|---|---|
| Give the hidden grant a gate | Its release would end all that was shared under it. Moving an entry between folders would lose the entry. |
| Sweep it once it has no child | A child in another ledger writes nothing here, so the sweep would end live re-shares. |

So it stays until it is revoked, like a ticket's.

**A pass names the login too.** A reference that follows a move is saved by the same code as a share, and would have come back free of its login. At first such references just broke. Then following became the default, and only users who had logged in met breaks. Code that named a login of another ledger was written and removed: a reference behind another node's gate does not follow anyway.

A login counts against no quota. Otherwise somebody who had filled her account's with re-shares could keep her from logging in to revoke them.

## What a share costs

The workspace example at c3855c7e, in the `dev` profile, as three processes with keepers on 10 cores. One Python client times each kind in turn, 300 times, up to the first reply. Every call goes through a login. Each cell has three runs, in ms.

| | p50 | p99 |
|---|---|---|
| Plain hand-off | 1.14, 0.75, 1.18 | 2.2, 1.4, 1.7 |
| Narrowed and expiring | 1.54, 0.97, 1.50 | 2.7, 1.7, 2.1 |
| One write, for scale | 2.67, 1.65, 2.48 | 4.2, 2.8, 3.3 |
| Minted with a role | 4.29, 2.61, 3.97 | 6.6, 4.5, 5.2 |
| Minted, and kept in the recipient's folder | 14.1, 8.8, 12.6 | 20.4, 13.3, 16.0 |
| Narrowed, and kept there | 11.2, 7.0, 10.3 | 17.4, 11.0, 12.5 |

The aim was to keep a share in half of the time that 0.5.0 took. So a tester ran the newcomer's own program and script on both, and then with roles and logins in place of its facets (ee8b6f2a). That is five nodes with keepers on 10 cores, and `--release` builds of 0.5.0 and e9b70c8a. Other work shared the disk. Each cell has the medians of four runs in turn, in ms.

| | 0.5.0 | Unchanged, on e9b70c8a | With roles and logins |
|---|---|---|---|
| Plain hand-off | 1.07, 0.90, 0.82, 0.80 | 0.90, 1.07, 0.85, 0.87 | 0.84, 1.03, 0.91, 0.71 |
| One write, with its call | 3.01, 2.34, 2.09, 2.03 | 2.28, 2.57, 2.13, 2.14 | 2.28, 2.88, 2.45, 1.90 |
| Minted | 5.01, 3.78, 3.36, 3.31 | 3.43, 4.07, 3.31, 3.26 | 3.41, 4.68, 3.79, 3.00 |
| Minted and kept | 15.7, 12.4, 10.8, 10.5 | 11.9, 13.5, 11.3, 10.6 | 12.1, 15.9, 12.9, 9.9 |
| Narrowed and kept | | | 9.9, 12.9, 10.4, 8.2 |

The last row can be revoked alone too, since it is saved through a login. It took 0.63, 1.04, 0.96 and 0.78 of 0.5.0's time, so **the aim is missed.** That spread is the machine's: counted in each run's own writes, it is 4.2 to 4.5 against 5.1 to 5.3, or 0.82 to 0.85. Minting first is no quicker than it was. One run with the folders in memory was too disturbed to use, at 16.2 ms against 10.7.

## What stands in the way

Keeping a share is still three writes in a row: the holder's row, the host's grant, and the folder. `writes.rs` counts them on a paused clock. The quietest run's 8.2 ms divide so:

| | ms |
|---|---|
| Three writes, each with one round trip | 5.7 |
| The first use, which reopens it and hands it off | 1.4 |
| The rest: the redemption, and asking the login's node for its account | 1.1 |

Half of 0.5.0's time was 5.2 ms in that round, which is less than the three writes alone. So no saving of packets can reach it. These were thought through, and none was built:

| Option | Why not |
|---|---|
| The host writes with its offer, and the row goes in the folder's save | The holder's crash leaves a grant that nobody releases. The host must mark it unconfirmed, write again when it is confirmed, and otherwise ask. It is the one sound way, but two writes and the rest still make about 6.3 ms, or 0.6. |
| The folder is saved while the host writes | A crash leaves an entry that never worked, in place of one that did. |
| The host writes nothing, and seals its ticket | The share is in no listing, so nobody can revoke it alone. |

Half needs the first, and also a first use that reopens nothing, by keeping the live reference behind its new share's gate.

An alarm, and a listener that a method saves, end with the login, because under the account they could [add shares after a logout](bugs/4.541-shares-after-a-logout.md). Another node refuses them, since a login's voucher names only its account. It would need a second voucher, for the login itself.

## The search

The simulator has no logins, since it has no ledger. So `wandering.rs` gives references ceilings on the test network. Users who have logged in narrow, hand off, mint, save and subscribe at random, while tenants move and are restored, and nodes stop and are killed. In the end they log out and revoke what is listed, which must leave nothing.

No authority grew in 500 seeds, 55700 to 55799 and 55700000 to 55700399. It failed within 40 seeds with each of these taken out by hand: a pass's login, a saved guard's login, the listed share, a record's limits, and the count of logins in `user()`. It judges only growth: a step that fails or hangs is passed over.

What it cannot try is another release, and there was [the one fault that the tester found](bugs/6.750-older-release-widens-a-restored-tenant.md).
