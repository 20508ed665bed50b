# 2.920: `retire` said to delete a ledger's last copies

**Found by** a model testing the operator's tools.

**How it showed.** A home was rebuilt from a folder older than both its keepers. Both real keepers retired with exit 0 and "delete its folder". A home in no fleet was never asked at all.

**Cause.** A home answered `Relieve` from its settings or its old records, and only listed nodes were asked.

**Fix.** Only a home that leads its ledger answers, and otherwise it counts as silent. Every home in `keeps_for` must answer, in the fleet or not. A keeper that retires a node asks it for those homes, and never says to delete its folder. See [Who says who keeps a ledger](../who-says-who-keeps.md).

**Test.** `a_home_that_is_rebuilt_from_its_first_folder_lets_no_keeper_go` and `a_home_outside_the_fleet_must_agree_too`, in `grano/tests/durable/virtual_time/retirements.rs`.

**Cost.** A node cannot retire while a home in its `keeps_for` is drained or starting. Any other such node delays it by 6 s.
