# Saved state is declared

## The problem

Saves went through serde, which hides a type's shape. So the library guessed: whether a copy was the same value, where a newer program's fields
belonged after older code had moved a struct, whether a load had made a value up, and whether a reader had changed something behind a lock. The `bugs/5.*` entries
record 38 counterexamples, and later fixes caused new ones. Five were open, and a sixth was found last: a table's id was a plain number, so older code read it as a count and destroyed the table.
Some cannot be fixed by looking harder. Two values that older code reads as equal can be swapped with no trace in the bytes.

## The design

The `Data` derive gives each type's shape. A load is exact or refused, a save leaves out blank fields, and only a migration makes values up. [values.md](../docs/values.md#what-is-saved) has the rules.

### Where newer fields go

| Option | Verdict |
|---|---|
| Match old and new values after each save. | What we had. It cannot see a swap. |
| Refuse every object with an unknown field. | Safe, but the commonest rollback, over a new field, would stop those objects. |
| A `Rest` field everywhere. | Right by construction, since the fields move with the value. But users must have thought of it a release earlier. |
| **The object's own struct always carries. Deeper ones need `Rest`.** | Chosen. Nothing can move the outermost struct. |

Carrying needs nothing from the derive: unknown entries are cut out of the record before it is read, and appended after it is written. A `Rest` carries no table,
because it can be cloned or moved into a row, and the save would then have to be refused. Refusing the load is earlier and clearer.

References in carried bytes keep stale indices. I meant to rewrite them, but need not: this program never decodes them, and the next one loads every reference as broken.

### When to migrate

| Option | Verdict |
|---|---|
| All objects in one commit, before the ledger is served. | A prototype took 3 s for a million small objects with no disk, held them all in memory, and stopped every type. |
| Each at its first load, with no trial. | One bad object is found when half are converted, and neither program can then serve them all. |
| **A read-only trial of one type, then each at its first load or in the background.** | Chosen. It converts twice, and holds one object at a time. |

The cost is that one bad object stops its whole type until the program is mended or the object deleted. For version 0 I considered skipping the trial, since the earlier release cannot open the new folder anyway.
But a type that was ported wrongly would then be recorded as version 1, and its repair would need a version 2.

The type's record lists each version that may still be stored, with its schema. A blank that version 1 left out must not be read as version 3's new default, and only version 1's schema says where those are.
It is written without waiting for the commit. Writes are ordered, so every save follows it, and a home without its keepers can still serve readers after a field was added.
A migrated object does wait, and that is now a stated limit: an id that is shown before it is saved could be another after a crash.

A rename with `alias` needs a version. Without one it looks like one blank field removed and another added, and older code would carry the new name and set the old.

### Which versions a program reads

At first a type read every earlier version that its `from` did not, as it stood. So the clean-up release, with its `from` deleted, read an old backup's 5 dollars as 5 cents. That ledger had never seen the conversion, so no record in it could help.

| Option | Verdict |
|---|---|
| Tell users to rename a field whose meaning changes. | What we had. It is silent when they forget. |
| An optional `oldest = 2`, with all versions by default. | The same: the mistake is to delete one thing and not add another. |
| One required `oldest`. | It misses a gap, as when version 3 converts from 1 and has dropped 2. |
| **A type reads its own version, those `since` one that it names, and what its `from` reads.** | Chosen. Deleting an option can only shrink that set. It costs one more word for a simple migration, and the refusal names it. |

Version 0 has no record, so there the trial refuses, and not the start.

### Earlier releases' records

They are version 0. Before deleting the old code I had `d110e4e` write what it could store beside plain values: carried fields at each depth, a carried table, a parked default, doubled names, rows that lacked a
default, locks, and a table beside a flattened map. That found three things which the prototype lacked:

- A table's bare id must become a handle **before** the record is read, or the first 0.4.0 program could still read it as a number, or carry it as one.
- A table inside a type that only serde can read had no way in. A migration now puts its rows in place as a map, and `from` can make it a table again.
- Leaving out blanks changes a key's bytes, and so its row's place. Such a table is written afresh.

A field that 0.1.0 wrote in serde's compact form can be carried into a record that is otherwise readable, so it gets a wrapper that says so.

### A load never writes

The old load finished a large save that had been cut short. Now it reads the sealed log in place of those rows, and the next save finishes it. A trial needs that, and it removed a special case for readers without keepers.

## Wrong guesses

- I expected a record's hash to tell whether a panic had changed anything. It cannot: a loaded `HashMap` has another order, and a replaced reference has the same index. Using one hash for both would also have put the wrong references back after a rollback. So an image keeps a second one, of memory.
- After the ten listed failures were deleted, the check passed for up to a second, until the trial ran again. It now counts as pending while a trial has yet to pass.
- **I took the trial for proof that a later program can finish a migration.** A tester stopped a conversion from dollars to cents halfway, and ran the clean-up release that lacked it: 84 of 100 accounts were saved unconverted, since both versions had one shape.
  The record now keeps each old version's route, which is what reads it and the conversions that follow. A program must continue that route. That also refuses some harmless programs, but only until the migration ends.
- I let a migration carry a stored field that it did not name, so a forgotten `alias` showed the default. It must now name them all.
- With a trial for each type, one type could migrate while another failed, and then neither program ran. The types that a program raises now pass or fail together. Version 0 keeps one trial for each, as no earlier release can open the folder anyway.
- An array's length was not in the schema.
- **"Nothing can move the outermost struct" is false for a type that holds itself.** Older code's undo, `*self = self.history.pop()`, stored a newer field twice, once as carried and once from the `Rest`, and no newer program could load it.
  Now the object's own `Rest` takes its newer fields, if it has one, and a save that would still repeat a name is refused. A flattened struct cannot tell whose an unknown field is, so it may have no `Rest`.
- A `Rest` in a row does carry a table, since that is a map there. A load refused that map once it had left the row. It now takes it: the schema already refuses a map that becomes a table.
- An untagged enum takes an integer for a float, for JavaScript's sake. In a load that turned a newer program's `Count(3)` into `Number(3.0)`.
- The manual's transfer refunded only after `NotDelivered`, and so lost the money when either ticket was revoked. `Error::did_not_run` names all six kinds.

## Result

`durable/state` and `durable/table` went from 4,450 lines in 31 files to about 1,860 in 12, with versions and migrations. A reader no longer hashes anything, and a save makes no copy. Speed was not measured.
