# Saved state: whole objects, and tables of rows

## The problem

A reply must mean that the state behind it is saved, with as little as possible for the programmer to get wrong.
Writing the whole object after each change is the simplest rule, but a storage share would then rewrite every
file on each put, and could never outgrow one 8 MiB write.

## Options

The first two were rejected on paper.

- **The method calls `save` itself.** A forgotten call loses acknowledged data in silence.
- **Log the calls and replay them.** Methods would have to be deterministic, and could not change between versions.
- **Save after every `&mut self` method, with a `Table` type that tracks its changed rows.** The borrow checker
  already says which methods can change the state. Chosen.

A turn does not wait for the disk. Its output does, in one queue for each object, so calls made back to back share
a sync. A test puts 30 MiB into one table, a row at a time.

## Details that mattered

- A table's save is a difference, so one refused write would corrupt every later one. A refusal closes the
  object's gate before the next turn can start, and the object is reloaded.
- A reply given later, from another task, can show a change that is not yet saved. Every reply of a saved object
  therefore passes through its queue, not only those made inside a turn.
- A facet holds a reference to its saved object. In the first version a failed save left the facet broken, and
  new opens shared that facet for as long as anyone held it. A facet now carries the gates of the saved objects
  that it loaded, and ends with them.
- A deleted key leaves a tombstone. Otherwise an old ticket, to the object or to a facet named after it, would
  reach whatever was created under that key next.

## Checking the tests

Six rules were taken out to see whether a test failed: holding a read's output, checking a grant's parents,
deleting dropped tables, closing grants after a restore, tying facets to their object, and the leader's lease. The
lease's removal went unnoticed, because the test looked for the serving node at home first, and so waited until
the home had given up by itself. It now looks at the keepers first, and fails without the lease.
