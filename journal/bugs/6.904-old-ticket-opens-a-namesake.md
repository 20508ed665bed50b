# 6.904: an old ticket of a restored type opened whatever now had its key

**Found by** a model that read the manual and the journal for faults.

**How it showed.** By reading. A program deleted a row of its own database, and later used its key again. The first row's tickets and saved references opened the second.

**Cause.** A key is all that a grant knows of such an object, and a program had no way to say that one was gone. It could revoke each ticket, but not a saved reference or the instance in memory.

**Fix.** `Peer::delete` takes a restored type too. It ends the instance and every grant of that key, hidden ones as well.

The program must still say so. The node sees only a key and a function, and they are the same for a row that was changed and one that was replaced. We did not end a key's grants when its function refuses: a node that is started once against an empty database would lose every ticket for good, and a ticket that nobody opened in between would be missed anyway.

**Test.** `once_a_restored_object_is_deleted_nothing_of_its_leads_to_the_next_of_its_key`, in `access/namesakes.rs`.

**Cost.** None.

## Why the rest cannot be fixed

In one history the program changes every field of a row, and in another it deletes the row and gives its key to a new one with those fields. The node makes the same calls in both, and gets the same answers. The ticket must open in the first and not in the second.
A restore function that also returned the row's own lasting id would tell them apart, but a program that has such an id can use it as the key.
