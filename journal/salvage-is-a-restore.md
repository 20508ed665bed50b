# A salvage is a restore

**The problem.** A salvaged node went on with its damaged store. It could not be given keepers or backed up ([1.36](bugs/1.36-no-way-off-a-salvaged-store.md)), and for 23 of 94 places of damage it did not start ([1.37](bugs/1.37-salvage-needs-its-own-keys.md)). The log's loader and the backup each had a patch for it.

**The choice.** Copy what is readable into a new store, the oldest table first. Where a block is lost, erase that range of keys from what has been copied, so nothing older shows through. Later tables and the journals then write over that. Both patches are gone.

| To find the blocks | |
|---|---|
| By the table's index | The index may be what is damaged. |
| From header to header, and search for the next after a bad one | A user's value can hold a well-formed block, which would become records. |
| **From header to header, and after a bad one backwards by the index** | Chosen. Two bad headers in one table lose all between them. |

The ledger knows nothing of objects, so it leaves the lost ranges as records, and the first term deals with them. At first it dropped all of a tenant's grants if any of their records or indexes might be lost. Dropping only those in the range would leave a facet's grant that its object's deletion no longer finds.

**Cost.** Grants are now closed by a salvage, where they stayed open. A range is known only by its neighbours, so an object beside the damage may be marked too. The code reads lsm-tree's manifest and blocks itself, at a pinned version.

**Erasing the whole range was too much.** A second model damaged 34 places in two tables. The last block of the newer table spanned the tenants' own records without holding any, so losing it erased every tenant from the older one.
An older value now goes only if the damaged table's filter may have its key.

**So was the range (1.44).** It ran to the next readable key, so a tenant that wrote nothing to the damaged table could lose all of its objects. A test failed on that, and its damage was moved elsewhere. That test is restored.
The index has each block's last key, and a range now ends there. Blocks are found by the index where it is whole.

Sound grants stay too, and their indexes are made again from their records. The index of facets cannot be, so where that may be lost, only grants for saved objects stay.

That still marked an object whose rows would lie inside the lost block's own range. [Lists of keys](bugs/1.44-lists-of-keys.md) ended that.
