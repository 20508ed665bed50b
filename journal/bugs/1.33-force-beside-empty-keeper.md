# 1.33 With the home gone, an emptied keeper could not be forced

**Found by** a model testing the operator's tools.

**How it showed.** The home was gone and one keeper had lost its disk. That one refused the documented force, and the other accepted it and waited for a majority for ever.

**Cause.** An empty keeper learns of the other from the home, so it never asked the one that was calling it.

**Fix.** When it is forced, it asks the nodes in its own `keepers` and `keeps_for`, and hears any whose records list them both. In a ring the other keeper is always among those.
Elsewhere the refusal says to name it. Going by who calls would need no such step, but any stranger could then supply the tenants' records.

**Cost.** Such a force takes up to 2 s longer to begin.

**Test.** `both_keepers_are_forced_on_without_their_home_though_one_has_lost_its_data`, in `grano-cli/tests/cli/keepers.rs`.
