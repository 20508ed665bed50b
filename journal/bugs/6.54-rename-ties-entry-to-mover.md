# 6.54 A guest's rename tied an entry to his own access

**Found by** a model testing sharing and revocation. Alice reached Carol's folder through her own, and added a document. Bob renamed it by `put(new, get(old))`. When Carol revoked Bob, she lost the document, though Alice's access stood.

**Cause.** Another node's object goes out with a sealed note of its guard, by which it is restored when it comes back. A note had room for one gate, and this guard had two. So no note was written, and the document came back as Bob's.
Inherited guards of over 8 kB lost their note in the same silent way.

**Fix.** A note names all the guard's gates. A reference whose note would be too long is refused as `Overloaded`, as one with too many gates already was.

**Cost.** That refusal, which takes over 25 guards whose makers have the longest addresses.

**Test.** `a_document_that_came_in_through_two_shares_is_not_tied_to_its_mover`, in `sharing/moves.rs`. The first version of the fix left [6.64](6.64-slow-rename.md).

The simulator's model had copied the fault: it expected no restore behind two gates, so two of its fixed seeds failed once the fix was in. It now expects the restore.
