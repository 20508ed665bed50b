# A crash on the same boot counts as a clean stop

**The problem.** With one keeper dead, `kill -9` of either other member stopped the ledger until an operator forced it ([13.5](bugs/13.5-restart-beside-dead-keeper.md)). A start could not tell its disk from an older snapshot, so it heard everybody.

**What a snapshot lacks** is the machine's memory. Each group keeps a *pledge* in `/dev/shm`: its run, history, vote and last synced entry. It is written after each sync and before Raft hears of it, which is one `pwrite` beside an `fdatasync`.

| Option | Why not |
|---|---|
| A file in the data folder, with the boot's id | A file system that goes back to a snapshot takes it along. |
| `/run` | Only root can write there. |
| The store's count of writes | A store that replaced a damaged one counts from the start, so an older one can have more. |
| Pledge the last entry that was sent | A leader sends before it syncs, so under load most crashes would not match. |
| Go on under the crashed run's name | The others could not tell that it had restarted, which a snapshot in transit and a keeper's stay both need. |

**Three rules,** each with a script in the simulation that fails without it: the disk has all that was pledged (`MatchPledge`); the member that is heard met that run last (`MetLast`), or a replacement machine's writes are lost; and a clean stop erases the pledge (`ErasePledge`), or the stop has two heirs.

**A crash during a start.** The first idea was to add each starting run's name to the pledge. A keeper that had just restarted would meet that run knowing nothing, and then vouch for the next. So only a finished start writes the pledge, and the keeper remembers which run the starters succeed.

**Cost.** A start waits 2 s for the silent member first. Beside a dead keeper, writes go on within 5 s of a crash, in virtual time. After a reboot the pair of cases in 13.5 still look alike, so that stays a known limit.

# A keeper serves within 5 s

An election after 3 s of silence and the wait of 2.6 s for the old lease ran in turn, so tickets were down for 5.9 s. An outage of 4 s must break nothing, and up to 0.5 s pass between heartbeats before it.

| Option | |
|---|---|
| Elect after 2.5 s | 5.3 s at best. |
| A lease of 2.2 s | Paths of up to 2.1 s are served today, and would not be. |
| Count the wait from a majority's last acknowledgement of any leader | A leader with an old membership can be renewed by a former keeper, which no majority hears of. |
| **Count it from the home's last call to any keeper** | Chosen. Only the home changes members, so its lease always comes from a keeper of today. Other takeovers wait as before. |

The keeper serves after 4.85 s of that silence and a round trip. The price is slack: an idle home has 0.25 s to be heard after an outage of 4 s, which is the transport's longest gap between probes. A write used to put the next heartbeat off to 0.75 s, and now to 0.6. The keeper's last call is repeated every 50 ms. `HearEveryKeeper` shows that the winner's own silence is not enough.

With real processes on a loaded machine, 36 outages of 4 s at an idle home caused no takeover, and 12 of 5.2 s caused 12.
