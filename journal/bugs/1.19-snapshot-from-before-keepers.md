# 1.19 A snapshot from before an upgraded node had keepers stopped all three

**Found by** a model testing the operator's tools.

**How it showed.** The home and both healthy keepers said that their histories differed.

**Cause.** With no names, a lone home beside keepers with a later membership looks just like one that an earlier release forced on alone. There both sides must stop.

**Fix.** A group of one names its history just before it adds keepers, with no stale mark. The snapshot is then an ancestor, and gives way. Letting the keepers win whenever they agree would have dropped a forced home's writes unasked.
A group that grew under an earlier release has no name, so it still stops and asks for a force on the home.

**Cost.** That one time, the references from tickets break when the keepers join. It also caused [1.25](1.25-stop-while-keepers-join.md).

**Test.** `grano-ledger/src/sim/histories.rs`, `a_home_catches_up_from_a_disk_with_no_name_from_before_it_had_keepers`.
