# 8.3 With slow syncs nobody was elected

**Found by** a model reading the code.

**How it showed.** With syncs of 1 s nobody served after the home restarted, and the term passed 70. A node with no keepers and syncs of 2.2 s never served either.

**Cause.** An election takes three syncs in a row, and rivals gave it 0.5 s. A vote's answer was given up after 3 s, and the entry that begins a leadership after 2 s.

**Fix.** A member reports that it is slowly saving a vote, and for whom. Nobody stands against a candidate that says so, or counts on a voter that does. An answer is awaited for 20 s, and a leader's own entry for as long as a majority follows.
Dropping old entries no longer waits for a sync, during which openraft sent and answered no heartbeat. No lease has changed.

My first version still had a livelock, which another seed showed: two keepers waited equally long for the home, stood together, and split the vote each time. The third in rank now waits a second longer.

The plan was to back off. That would also have slowed every election after a cut, and would have needed several failures to learn what the members already know.

**Cost.** A home with a slow disk is still preferred, so its election takes about three of its syncs. Protocol 5.

**Tests.** `grano-ledger/src/sim/sluggish.rs`: `a_home_serves_after_a_restart_however_slow_the_syncs`, with syncs of up to 6 s, and `random_slow_disks_and_paths_only_delay`.
