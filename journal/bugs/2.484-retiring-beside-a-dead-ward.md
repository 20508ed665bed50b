# 2.484: a home stayed down beside a keeper that was lost and retired

**Found by** a model that added and retired nodes at random beside faults, with seeds 54101 to 54104.

**How it showed.** The home was down while that keeper was retired, and came back as `starting` until an operator forced it.

**Cause.** A start must hear both other members, unless one can vouch that it has forgotten nothing ([13.5](13.5-restart-beside-dead-keeper.md)). The keeper that could was the lost one.

**Fix.** A silent keeper that has retired counts as one with an empty disk, if the other two members have sound records that name it. The operator has given that disk up. This was left out before, since a home's old disk could then go on with a former keeper. Now [a home beside an empty keeper asks its fleet](../former-keepers.md), which finds the present ones.

**Test.** `a_home_comes_back_though_the_keeper_that_could_vouch_for_it_was_lost_and_retired`, and for the danger `a_rolled_back_home_does_not_go_on_beside_a_former_keeper_and_a_retired_one`, in `grano/tests/durable/virtual_time/retirements.rs`.

**Cost.** Retiring a node as lost counts as the loss of its disk, also for the ledgers that it kept.
