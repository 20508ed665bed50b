# 8.12 With `takeover` off, one cut path stopped all writes

**Found by** a model testing the core.

**How it showed.** A keeper won an election while the home was cut off. Then only the path between those two stayed cut, and no write ended.

**Cause.** That keeper could neither serve nor hand back, and the other followed it. The home cannot win by itself, since it lacks the winner's first entry.

**Fix.** Followers say whether the home has called them. A leader that may not serve, and cannot reach the home, hands over to a keeper that hears it, and that one hands back.

My first version took a home that acknowledged nothing for one that was cut off. The random test with slow disks showed the keepers passing the group between them for ever, while the home saved one vote after another. The leader now asks it for a report, which needs no disk.

**Test.** `grano-ledger/src/sim/sluggish.rs`, `with_takeover_off_the_home_writes_while_it_reaches_either_keeper`.
