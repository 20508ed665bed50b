# 3.36: a turn within both limits is undone

**Found by** a model testing the operator's tools.

**How it showed.** A method set 5 MB of state and posted 3.6 MB. It failed, though the same work in two turns was saved.

**Cause.** Posts are written into the save's head, and share its 8 MiB with the state.

The entries that a save adds to the index of files and saved references shared it too, so 9,000 files under a long key could not be added at once.

**Fix.** One write of the ledger now holds 16 MiB, and the state's 8 MiB are checked by themselves. Over 1 MiB of new entries go ahead of the head, each batch with a note by which the next save deletes them if the head never came.

**Rejected.** Sending the posts through the log of a large save. Couriers read the ledger and not that log, so after a crash they would wait until somebody next changed the object.

**Tests.** `a_turns_posts_take_none_of_its_states_room`, `many_entries_of_the_index_stay_only_if_their_save_takes_effect`.
