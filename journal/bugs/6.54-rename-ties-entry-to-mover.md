# 6.54 A guest's rename tied an entry to his own access

**Found by** a model testing sharing and revocation. Alice reached Carol's folder through her own, and added a document. Bob renamed it by `put(new, get(old))`. When Carol revoked Bob, she lost the document, though Alice's access stood.

**Cause.** Another node's object goes out with a sealed note of its guard, by which it is restored when it comes back. A note had room for one gate, and this guard had two. So no note was written, and the document came back as Bob's.
Inherited guards of over 8 kB lost their note in the same silent way.

**Fix.** A note names all the guard's gates. With none or one, its bytes are as before. A reference whose note would be too long is refused as `Overloaded`, as one with too many gates already was.

**Cost.** That refusal, which takes over 25 inherited guards whose makers have the longest addresses.

**Test.** `a_document_that_came_in_through_two_shares_is_not_tied_to_its_mover`, in `sharing/moves.rs`. A restore also needs Carol's node still to hold those gates. The guess that a `take` and a wait of two minutes would
lose them was wrong in that test, which keeps the case.

The simulator's model had copied the fault: it expected no restore behind two gates, so two of its fixed seeds failed once the fix was in. It now expects the restore.
It still allows a reference to stay its mover's if its giver's node has stopped holding a third node's gate. No test has shown that.
