# 2.96: a restored copy dialled out unless told not to

**Found by** a model reviewing the defaults.

**How it showed.** By reading. A copy that tries out a backup has the real node's key and its waiting posts. One forgotten line of configuration, and it sent them.

**Fix.** A restore must say whether it is live or a drill, in the command and in the library. A drill leaves a file `DRILL` in the folder before the restore counts as finished, and a node on that folder dials nobody.
It also refuses keepers, a fleet and relays, since those could reach it without being dialled. That catches a `--drill` that was meant to be `--live`, too.
A drill's own backup has the file, so a live restore removes it.

Neither is the default: a wrong `--live` pays twice, and a wrong `--drill` prolongs an outage. A test network has no dial policy, so it does not isolate a drill.

**Tests.** `a_drill_dials_nobody_at_any_start` and `a_restore_must_say_what_it_is_for_and_a_drill_joins_nobody`.

**Seen failing.** With the fix taken out, the drill reads the other node's note. The command's test was not run so.
