# 6.62 `holders` dropped a facet that was named after its object

**Found by** a model that tried to break the fix of [6.55](6.55-holders-omits-unopened-facet.md). No release had it. The editor `plan/bob` loaded the roster `plan` in its restore, and the page `plan` when called. The page's list lacked Bob.

**Cause.** That fix guessed that a facet which stands on one namesake leads to no other.

**Fix.** The guess is gone, which opened [6.61](6.61-holders-lists-a-namesakes-facet.md) again until `facet_of` came.

**Test.** `a_facet_that_is_named_after_an_object_is_listed_though_it_has_yet_to_load_it`, in `durable/holders.rs`.
