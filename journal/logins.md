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

The aim was to keep a share in half of the time that 0.5.0 took, where it had to be minted first. It takes 0.79 to 0.82 of the time of minting first, so that is missed. 0.5.0 itself took 33 ms, but on an overloaded machine, and was not run again.

## What stands in the way

Keeping a share is still three writes in a row: the holder's row, the host's grant, and the folder. Three of the writes above come to about 70% of its time. The row comes first so that no crash leaves a grant that nobody will release. Half would need one of the three to overlap another, or the row to go in the folder's save, and then a host that asks after grants whose holders never recorded them.

An alarm, and a listener that a method saves, end with the login, because under the account they could [add shares after a logout](bugs/4.541-shares-after-a-logout.md). Another node refuses them, since a login's voucher names only its account. It would need a second voucher, for the login itself.

The simulator has no logins, since it has no ledger. They are tested on the test network.
