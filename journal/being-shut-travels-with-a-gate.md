# Being shut travels with a gate

## The problem

A move waits for a closed set: the references that were open when it began to shut. That holds only if nothing is born open afterwards. It did for a leaving tenant's own objects, but not for others' objects behind her gates. A tester found three routes ([4.1171](bugs/4.1171-neighbours-object-born-open.md), [4.1172](bugs/4.1172-far-object-born-open.md), [4.1173](bugs/4.1173-handed-on-share-born-open.md)).
A random test of routes, places and moments then lost messages with 77 seeds of 200, on every one of its nine routes. Many were a fourth kind: nobody waited for a recipient who had been handed the reference just *before* the gate was shut ([4.1180](bugs/4.1180-gated-recipient-not-awaited.md)).

## The rule

**Whatever carries a gate to another node also says that it is shut.** Those are an export's descriptor, a crossing, a certificate, and the opening of a loan. So does the promise that stands for a guard which has ended ([4.1181](bugs/4.1181-ended-guard-takes-a-message.md)).

| Option | Verdict |
|---|---|
| Keep a ShutLane that finds no session | A stranger could fill that table. An export that is sent again while its holder drops it would still arrive open. |
| Send it behind the descriptor | It may fall into the next batch. |
| Go on lending in the hold's last step | It loses a message [in the model](asking-gates-in-place-of-a-flush.md). |
| Shut all the gifts of the giver's session | Hand-offs that pass no such gate would refuse messages, and those that follow would pause. |

## Earlier hand-offs

For a leaving tenant's own objects the giver's count is final, since all her gifts are shut. Here she goes on making open certificates for the session's other imports, and their host may not know of the gate at all.

| Option | Verdict |
|---|---|
| She sends Gave once | A later certificate could make up the host's count for an earlier one. |
| She waits for the period to end first | Up to a second more in every busy move. |
| Count for each export | Every share would pay for a table that only a move reads. |
| Wait 4 s after any hand-off | So would every move. |
| **She asks for the host's count, and compares it with her own when it comes** | Chosen. Her count is the later, so they are equal only if nothing is under way. A period that is over ends any stream. |

A host counts a certificate when it honours it, which is before the gate has been lent and the recipient answered. So each such hand-off holds a token until then, and the answer waits for the tokens that existed at the question.

## Cost

- A share takes a shared count up and down, and a look at each gate that it names. An answer's row has 8 bytes more, and three descriptors and a crossing have one.
- A move takes a round trip more if something has been handed on through its gates in the last 4 s. If a recipient never comes it takes up to 4 s, in which its direct senders are refused too. Any recipient in the giver's session counts.
- The maker and each holder look once through the gates that they have named in those 4 s, a link at a time.

## What remains

- A reference that arrives as a promise is open until that settles, as [the manual](../docs/stopping.md#messages-that-come-too-late) says.
- A gate with no ledger behind it is not shut by a move at all ([4.1182](bugs/4.1182-revocable-share-is-not-shut.md)).

## The tester's leads

The outside check had nine losses through facets in two runs. We traced five, on three references, and none is new. Three came to a facet after its target had broken, and the other two were a sender's first through hers, sent while the move was under way. The manual says that such messages are lost and counted.
