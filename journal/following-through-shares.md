# Why a reference through a share does not follow yet

Dave's folder hands Alice a document of Carol's. Carol's node holds Dave's gate, and keeps Dave's sealed note with the export. When either moves, Alice's reference breaks ([4.242](bugs/4.242-following-hides-only-some-moves.md), [4.543](bugs/4.543-neighbours-share-does-not-follow.md)). Nothing below is built.

**The gates are the easy part.** A held gate comes with a voucher, a pass can carry that, and the next home holds the gate again as it does for a ticket's remote parent. A revocation meanwhile is refused there. Another node's login must be left out, since its voucher names only the account, and so must a guard that the holder has inherited.

**Putting the document back is the hard part.** If Alice returns it to the folder, Dave must recognise it and take her gate off. Otherwise the folder keeps it under her access, and silently loses it at her revocation. A break is better than that.

| What changes at a move | Why Dave no longer recognises it |
|---|---|
| The object's node and number | His note is sealed over them. |
| Carol comes to his node, or leaves it | A local crossing is a record, and a remote one is a note. Neither can be read as the other. |
| His gate leaves memory, or he moves | The note is sealed over the gate's name, which is random. |
| His node | Only the node that put a gate on may take it off. |

| Option | Verdict |
|---|---|
| Seal the note over the lasting identity | It mends only the first row. (We also feared that Alice's node could claim Carol's key. It cannot: an export needs that tenant's vouch.) |
| Follow, and treat what comes back as borrowed | It fails loudly in the first two rows, and silently in the third. |
| **Cross again** | The next home hands the object itself to Dave's lender, where it now hands a probe. Dave writes a fresh note or record, wherever the two are by then. |

To cross again, Dave needs proof that this is the object that he once handed out: the old note, and Carol's signature over it and her new node. Alice has seen the note, so the note alone would let her put any object in its place.

**When Dave moves,** his gate closes while Carol stays. Her node must then set that gate's messages aside, cross again, and put the new gates on a live export. Closing is final today, and the exports' gates are immutable.

In a rolling deploy both move, so half of this hides nothing. And no random world has a move with a successor, which is where its races would be found. So it was left out whole.
