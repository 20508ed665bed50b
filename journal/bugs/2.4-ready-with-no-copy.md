# A keeper said ready with no copy, or far behind

**Found by** a model testing the operator's tools, and one testing under stress.

**How it showed.** Replacing three machines one by one, by `/readyz`, lost everything. A keeper that was cut off said that it was in step.

**Cause.** A kept group existed only once a message of it had come, and a member judged itself only by the checks of its start.

**Fix.** A node with a new or restored store asks each home in its `keeps_for`. Asking at every start was tried first, and kept the keepers of a node that was yet to be added from being ready. The leader names a goal in each message, which the follower keeps until it meets it, and is in step for a lease after that. Hearing a leader would not do, since heartbeats reach a member that is far behind. Nor would reaching the latest commit, which the keeper that gets batches never does. The cost: such a node is not ready until those homes have answered.

**Test.** `grano-ledger/src/sim/outages.rs`, `an_emptied_keeper_is_not_in_step_before_it_has_heard_from_anybody`, `a_member_that_is_cut_off_in_either_direction_is_not_in_step` and `a_keeper_that_hears_its_leader_but_gets_no_entries_is_behind`.
