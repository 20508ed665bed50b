# A reader's panic under a lock broke other callers' references

A model testing the core found it. A `&self` method panicked while it held a `std::sync::Mutex`, and had changed nothing. The readers that were waiting failed, and 5 s later every reference broke.

A poisoned lock fails `Serialize`, so the panic counts as a half change and the state is read again. That waited for the other methods, and gave the object up if one did not end.
They are now stopped after 2 s, since their calls have failed already, and no reference breaks. `a_reader_that_would_hold_up_a_rollback_is_stopped_and_no_reference_breaks` shows it.

**Still open:** those calls fail, though nothing was changed. serde gives no way to look inside a poisoned lock, so I could not tell this from a panic halfway through a change, which they may have seen.

A second look found no way round. The guard poisons the lock as it unwinds, and a panic hook runs while it is still held. Only code that names the field can clear that, and the state need derive no more than serde. The other calls cannot be run again, since they may have sent messages.

A third look, on paper, let the waiting readers finish on the old instance while a new one served. A reader that takes the lock with `PoisonError::into_inner` could then show the half change,
or make a change of its own that is acknowledged and lost. Nothing can tell it from one that leaves the lock alone.
