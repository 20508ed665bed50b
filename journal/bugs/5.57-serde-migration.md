# 5.57: a migration merged the keys of a map that serde reads

**Found by** a model trying to break the fixes of restores, forwards and migrations.

**How it showed.** Version 2 read `Debit` as `Card`. The trial passed, and takings of 321 became 301.

**Cause.** Serde's own code builds that map, so the check of 5.50 never saw it. Sets merged in the same way, and a struct dropped the fields that it did not know.
In a message, even derived code merged keys.

**Fix.** A migration writes such a value back, and compares the two place by place. Each stored list or map needs one that is at least as long. Entries whose key has changed are compared as one pool, which may not have fewer values that are not blank.
A model testing that found that any new default which is not blank stood in for a dropped field. So each name that is not written back is also probed: the value is read again with a marker in that field, and must refuse or keep it.
Otherwise the trial fails. Derived code now refuses a message's merged keys too, but lets a list repeat an item of a set.

**Rejected.**

| Option | Why not |
|---|---|
| Note lengths in `deserialize_map` | A tagged, untagged or flattened type is read from serde's buffer, and never calls it. |
| Read again in reverse order, and compare | It misses sets, and equal values. |
| Leave each entry out, and see whether the value changes | Quadratic. |
| The same check for arguments that serde reads | Those may pass over unknown fields and unreadable items, which looks the same. |

**Cost.** A migration that means to drop a field or an item inside a serde type, or to turn a list into something shorter, needs a `From`.

**Tests.** `one_that_would_lose_a_key_an_item_or_a_field_fails_its_trial`, `a_message_whose_keys_would_merge_is_refused`.

## Arguments and results

`merging.rs` writes the value back too. If a key or an item is missing from that, it reads the value again with its maps reversed: another result proves that one entry replaced another.
For equal values and for sets it leaves members out. One that changes the value by itself, but not beside its like, has been merged. An unknown field or an unreadable item never changes it, and so passes.

That second test is made for 256 missing names, and for fewer in a value of over 128 KiB. A type that makes something up at each reading cannot be compared.

A model trying to break that found that the members of an unknown field used up the tries, which was slow, and hid their namesakes. One reading now shows that such a field is passed over.

**Cost.** Each argument that serde reads, and that has a list or a map, is also written. One with unknown fields is read up to three times more for each. A `Deserialize` that means to merge different items is refused, as derived code's is.

**Test.** `so_is_one_whose_keys_serde_would_merge_but_not_one_with_parts_that_it_passes_over`.

## Past 256 names

A merge of two equal values passed if 256 harmless names came before it, as the unknown fields of a thousand rows do.

| Option | Why not |
|---|---|
| Refuse every message with more | Those rows are what a newer caller sends, and the manual allows them. |
| Try them all | Quadratic, on bytes that a stranger chooses. |
| Put a marker in all their places, and read once | It cannot clear a `null` that is read and not written back. |

So past the limit the value is read once more, and the decoder notes what serde reads as a struct or passes over. Those are cleared, and so is a collection if as many of its size came back. The rest are tried, and if they are still too many the message is refused.
Serde's own buffer hides its structs, so there unknown fields do count.

**Test.** `no_number_of_harmless_differences_hides_a_merge_or_gets_a_message_refused`.
