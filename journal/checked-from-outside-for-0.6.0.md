# 0.6.0, checked from outside

A model that wrote none of grano recorded what clients sent and got while nodes failed under load, and judged the records against the brief and the manual.
The check is `outside-check/` in commit `c3c6e748`. Its README has the rules and what they excuse, and `promises.md` there names the rule that judges each promise.

**No run lost an acknowledged change, started a message twice or after a break, or let a holder through after a revocation. The record is not clean all the same.**
One count was wrong, which is fixed. Hand-backs are slow under one load, which is open. Starved runs broke rules about time and needless errors.

## What is new in the check

- **Clients.** Two Node and two Python processes append numbered lines to stock documents, by calls and one-way messages, and also read, flush, narrow and follow. They keep using revoked and expired tickets, viewers' tickets and logins.
- **Power cuts.** A preloaded library notes what each write replaces, until a sync of that file has returned. After a kill, all that is noted is undone, or a random half of its pages. The node gets a new boot id, and loses its notes in `/dev/shm`. One, two or all four nodes are cut at once.
  Creating, renaming, emptying and deleting files and punching holes count as durable at once, so a missing sync of a folder would not show. No page is torn, and the kernel still closes TCP connections.
  As a control, `fdatasync` was made to do nothing. Seed 55805 then lost 1,680 of 3,100 acknowledged lines, and broke eight rules.
- 4.61 and 4.97 are no longer excused. No rule was loosened.

## The runs

These are `--release` builds at the default rates. Up to seven ran at once on eight cores, which builds also used. *Starved* is the share of seconds in which a node's threads waited for a core, which only `./run` measures. Tenants also move on odd seeds of `hard`, and in the clients' `hard` and `rolling`.

### On c352eaac

This is the last commit that was checked. The cores became idle only for its last runs. The clients' packages were built at ac2917bf, since there was no time to build them again.

| Run | Seed | Size | Violations |
|---|---|---|---|
| `./run`, 42% starved | 55830 | 253,143 one-way messages | 11,330, of [starvation](#starvation) |
| `./run`, 21% starved | 55831 | 379,949 | 8,983, of starvation |
| `./run`, 6% starved | 55832 | 300,620 | None |
| `./run`, not starved | 55847 | 253,412 | None |
| `hard` | 55833, 55835 | 103,896 messages | None |
| `hard` | 55834 | 63,183 | 1 [vague count](#rules-that-ask-more-than-the-manual) |
| `hard`, accounts | 55836 | 223,017 | 2,905 refusals and 43 breaks, of [slow hand-backs](#slow-hand-backs) |
| `hard`, accounts | 55837 | 221,017 | None |
| `hard`, accounts | 55838 | 300,525 | 3,248 refusals, of the same |
| `power`, 21 cuts | 55839 | 57,335 | None |
| `power`, accounts, 14 cuts | 55840 | 163,055 | 6,392 refusals, of the same |
| Clients, `hard` | 55841 | 71,645 | None |
| Clients, `power`, 15 cuts | 55842 | 70,634 | 1 document was not read at the end, because its ticket for that had not been minted in an outage |
| Clients, `rolling` | 55843 | 94,327 | None |
| Clients, no keepers, 8 cuts | 55844 | 83,021 | None |

In each, every accepted one-way message started, or was in a count of its sender or her node, unless she was killed. With clients, a message that has started is known only by its saved line, so one that is missing within 3 s of a crash is excused.
In `rolling`, 23 of 32,632 were missing, and exactly 23 were counted as not started.

### On ac2917bf

| Run | Seeds | Violations |
|---|---|---|
| `./run`, 32 to 46% starved | 55816 to 55818 | 46,060, 17,692 and 1,082 of starvation. The first also had 10 of 4.770, and one node's count was short by 4 of 880, which that bug would explain. |
| `./run`, 1% starved | 55826 | None |
| `hard` | 55810 to 55812 | 4 and 1 notices after an expiry; 13 refusals in a hand-back |
| `hard`, accounts | 55813 to 55815 | 2 failed moves; 856 refusals; 1 failed move. All were during slow hand-backs. |
| `rolling`, accounts | 55824, 55825 | 2,115 and 5,013 refusals, and 14 of the last kind below |
| `power` | 55820 | 5 notices after an expiry |
| `power`, accounts | 55819 | 8,555 refusals and 111 breaks, of slow hand-backs |
| Clients, `hard` and `power` | 55822, 55823 | None |
| JavaScript alone: `power`, `rolling`, no keepers | 55801, 55802, 55804 | None |

Seeds 55800 and 55821 are void, because the check's own clients crashed. One called a function that Python lacks. The other did not expect `narrow` to throw at once when it is given a reply that has failed, where a call on that reply rejects.

### The upgrade

A running cluster of three 0.5.0 nodes took the changelog's five steps while it was written to. It had documents, files of 20 MiB, facets, saved links between nodes, a moved tenant, and revoked, expired and deleted tickets.
It was then read after the upgrade, after a takeover, after going back by its backups, and with those backups in 0.6.0. All 221 checks held, on both commits.

Stock objects send no posts, so four nodes with the accounts were also upgraded under load, to c352eaac on seed 55846. None of its 40,317 posts and 5,945 keyed calls was lost or repeated. Its only violations were 68 refusals for load, before the upgrade.

## What it found

### A wrong count

A neighbour who was handed a revoked reference just as its link ended was told of its giver's losses. That is [4.770](bugs/4.770-neighbour-gets-counts-as-a-link-ends.md), and c352eaac has the fix.
The first two forms of its test passed without the fix, because neither handed the reference on between the link's end and its fence.

### Slow hand-backs

Under the accounts, a restarted home often waited 12 to 36 s for its ledger, and one-way messages to its tenants were refused meanwhile. One try gave up after the whole grace, and one stop took 49 s. The rules allow refusals for 10 s after a restart, and breaks for 25.

We first blamed starvation, but seed 55825 showed it on idle cores. After a plain SIGTERM the keeper held revocations, and facets' forwards on saved references. They all went on 18.4 s after it began to serve, and the hand-back ended 6 s later.
That is the documented wait after a takeover, which a hand-back then has to sit out. The longer cases are not traced, though [4.890](bugs/4.890-hold-waits-for-itself.md) could explain them. It is listed under [4.75](bugs/4.75-hand-back-put-off-under-load.md), whose expected failure stages another cause. This one has none.

### Starvation

`./run` was clean whenever it had cores, and never when it was starved for a fifth of the time. Most of those errors are `Overloaded`. The one-way messages that "never came" and were looked at had been refused so, or were in a backlog at a host that was then killed. That is 10.2.

On seed 55830 a starved home also lost its ledger after a short outage. A recipient then passed six messages that his giver had sent through a ticket, and that never ran. Her reference had broken, which the promise excepts, but she heard so 0.13 s after his call started. One revocation there took 11.4 s, and one long poll was not told in time.

### Rules that ask more than the manual

These stay as they are, and are counted above.

- Notices that were sent before an *expiry* started after it, by 40 to 57 ms in the cases that were looked at. The manual gives such notices a quarter of a lease, and sets its last moment by a revocation's return. Nothing that was sent later started.
- A home that was cut off from its keepers called 17 messages unconfirmed, of which 14 had not started. Exact counts are promised only after a planned stop.
- In `rolling`, two forwards were lost in a stop or a drain and counted at their senders, ten flushes failed on a reference whose access had ended, and two calls of a guest that had gone home were `Invalid`.

In one `rolling` run, references to a stock document broke instead of following. The one that was looked at had been opened 0.1 s before the cut. Its three lost messages were counted. No rule judges that.

## What nothing judged

Some rule judges 88 of the 224 promises, often only in part. These have none, though most have tests in the repository:

- The brief's scale, and stolen, replayed or expired certificates and guessed export ids, which the public API cannot make.
- Encryption, malformed input, and secrets in logs.
- How soon a death is heard of, a keeper takes over or an alarm rings. Round trips and packet counts.
- First-contact tickets, `holders`, what a login's shares outlast, and roles beyond a viewer's append.
- Values, migrations, and posts across a restore. Most of streams and files.
- Damaged, full and hung disks, salvage, spares and forced ledgers.
- The fleet's commands, containers and the methods' metrics.
- Quotas, fairness and the memory budget.
- Relays, browsers, objects and streams that clients host, and OCapN.
- Building and installing.
