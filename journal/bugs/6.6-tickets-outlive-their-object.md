# 6.6: tickets outlived their deleted object, or a parent that had lost its own

**Found by** a model testing the library, with four programs.

| How it showed | Cause | Fix |
|---|---|---|
| What came out of a facet that was minted in hand still wrote after the deletion. | Nothing tied that facet to the saved object, so it passed for restorable. | It stands on the saved objects that it holds. |
| `delete` returned with a facet's descendants working, and a restart kept them. | It waited 2 s for the facets, and left no record of the work. | It waits for them all, and fails if one cannot be judged. A record has each leadership resume the work. |
| A deleted object stayed readable through `mint_for` on a cast reference, which also changed its `key()`. | The slot dropped the object's own gate, and renamed it. | It keeps both. |
| A child outlived a facet with a key such as `alice@roof`. | A deletion looked for facets only by their keys. | A restore that loads an object which it is not named after writes an entry in an index. |
| A child outlived a parent whose object lived only in memory. | An ancestor was judged by its record alone. | Opens and listings ask whether that object is still there. |

The first plan was to record what each facet stands on in its grants, and to refuse them once any of that is deleted. But a facet may do without one of the objects that it loads, as an index does, and its tickets must not end then. Only its restore function knows, so a deletion still asks that.

Applying the last rule to all grants made five tests of released data fail: b168c65's folders hold such children, and they must open. So it holds for parents that are minted from now on, which one new field of the record says.

A model that tested these fixes found three more ways:

- A restore function that reworded the refusal of its `load` kept its children, since a deletion went by the text. A failed restore now names what it lacked.
- A child that was refused for its parent's lost object went on writing through references that were open. Its gate now closes at that refusal, or within 5 s.
- A facet in memory passed for restorable if `load` had not tied it to its object: its restore created that, or loaded it in another task or through another object, or it was minted in hand.
  A deletion now ends the instance and runs the restore function, and any `Refused` counts. A facet is also tied to what its restore creates or keeps.
  Running the function beside the old instance would break nobody, but a name has one instance at a time, and the second's `Drop` could overwrite the first's work.

A facet that only an earlier release had opened is in no index. So the first open of a ticket that was minted under it restores it, which enters it there, or refuses the ticket.

**Costs.**

- `delete` takes up to 5 s for a facet whose method is still running.
- The first open of a facet that is not named after its object makes one small write, which it does not wait for. The entry stays until that object is deleted.
- A deletion breaks the references to a `restore_with` object with the same key, even if that does without it. Its ticket opens a new instance.
- A ticket that is minted under the ticket of an unregistered object ends with that object, and does not open at a keeper.

An object with another key, whose restore only asks some other task or object about the saved one and keeps no reference to it, is no facet as far as the node can know.

**Tests.** `crates/grano/tests/durable/facets.rs`, and `a_deletion_ends_the_children_of_a_facet_that_only_an_earlier_release_opened`.
