# The protocol's races, step by step

Each of these is the reason for a rule of [the protocol](../docs/protocol.md), and uses its terms. `crates/grano-sim/tests` stages the known races.

## References and order

**Alice drops her reference as she shares.** She certifies, sends and drops. Her node keeps the import for a lifetime, so no Release
leaves. Bob redeems and gets an export of his own. The Release that comes later ends only Alice's.

**Alice dies after sharing.** Carol's lease lapses, and she ends the link. No certificate of Alice's can expire later than Carol's last stamp allows, and the
export lingers until then. Bob redeems as usual. With the defaults the object goes within 10 + 2.5 + 30 s.

**A release crosses a new sending.** Carol has sent export 7 once. Alice releases it once, while Carol sends it again. The count goes from 2 to 1, so the export stays, and Alice makes a new row.
Her messages' numbers come from the link, so they go on rising.

**A release overtakes a use.** Alice passes export 7 back in batch 5, which is lost, and releases it in batch 6. Release is ordered, so Carol runs it only after batch 5.

**A batch is lost in the middle of a lane.** Alice's first message is in batch 5 and her second in batch 6, after Batch 5. Carol parks the second. A third, after Batch 6, parks behind it.
Messages to other objects go on. When batch 5 comes, its message sorts first and all three are queued.

**The second of those is refused.** It would leave nothing in the lane, and the third would pass the first. So Carol puts off the rest of batch 6, and Batch 6 has not passed until she has run it.

**A certificate is replayed, or stolen.** The thief fails the check of the recipient before anything is spent. The replay finds the gift spent. A gift is forgotten only after its
expiry, by the clock that checks the expiry.

**Alice writes, then shares, and Bob is faster.** The barrier names the batch with the write. Carol spends the gift and parks the barrier. Bob's piped call waits for the answer.
When the write has been queued she answers, and Bob's call queues behind it.

**The write still waits for credit.** Alice gives Bob a promise, and Bob's messages wait on his own node. When the write has a batch, she resolves the promise with a certificate whose barrier names it.

**Alice lies about a reference.** She sends Bob a promise or a certificate, and asks him to remove that listener. It has no identity until its host answers, and then it has the one that the host gives. Bob's other messages do not wait for that.

**Two promises are resolved to each other.** Alice resolves hers to her import of Bob's, and he does the same. Each chooses a label and sends it. The one with the lower label passes the higher on, so that comes back to its chooser, who breaks the promise. The break goes round.

**A piped message is lost, and the answer is adopted.** Alice's next message to the object says Through that batch, so it parks. Finish is ordered, so the answer is still there when the piped message comes. It goes first.

**The answer is on a third node.** Carol declines the piped messages. Alice takes them back in order, puts them ahead of anything newer, and encodes them for the real host, with new certificates that name him.

**A Cancel overtakes its call.** Cancel is ordered, so it waits until the call has arrived. It then finds the call queued, running or answered, and Alice learns which.

## First flights

**Bob's call runs, the response is lost, and Carol restarts.** Her new process makes a link, and refuses the certificate. It did not take the flight, so Bob does not report *refused*. He reports *outcome unknown* at the flight fence.

**The flight is held up, and Bob gives up.** He waits for the flight fence. Carol may take the flight meanwhile, but her lease began at the beacon's birth, so it ends first.

**The flight comes again after its link has ended.** Carol has answered that nonce, so she makes only an offer. When she has forgotten the nonce, the beacon is too old.

**Carol is dialling Bob.** She turns the flight down, and the two dials make one link as usual. So a dead process's flight never takes a link that has her calls in it.

**Alice makes up a beacon.** Carol has no secret for it, and makes an offer. The hand-off costs a round trip. Alice cannot read the flight, whose key also needs Carol's own.

## Links and sessions

**Carol is paused with Alice's message in her buffer.** Alice hears nothing for a lease, stops echoing, waits for the fence and reports the break. Carol wakes. The
latest echo that she can have is more than a lease old, so she delivers nothing.

**Heartbeats pass, but one of Alice's batches never does.** Her later stamps do not count, so Carol's echo stands still. Alice's lease lapses, and the link ends instead of hanging.

**Carol restarts.** She has no record of the link, so she refuses Alice's hello. If she has the old process's site, that ends Alice's link at once. Otherwise the old process may only be paused somewhere else, so Alice waits for the old link's fence, while a new link works at once.
The new link numbers its exports from the start, but Alice's old imports belong to the old link and are never sent on the new one.

**A copy of Carol's memory is resumed.** The original sent batch 101, in which export 7 is X. The copy seals its own 101, in which 7 is Y. Alice ignores that as a repeat. The history of the copy's 102 does not match, so she ends the link.
If her call on 7 reaches the copy first, its digest does not match, and the copy ends the link before it reads her frames.

**Carol removes a peer while Alice's call travels.** Carol sends Break and does not read the call. Alice fails it and answers Broken. Broken is ordered, so no older frame can arrive after it, and Alice's newer ones are ordered behind it.
If the peer is added again, only those reach it.

**Both break the same session at once.** Each leaves the pair's frames unread until its own Broken arrives, and each Break ends whatever session is current. So frames sent between the two are dropped on one side and reported broken on the other.

## Gates

Here Carol shares a folder with Alice through the gate G, and Dave hosts a document in it.

**Alice gets the document.** Carol returns a certificate with an Out that names G. Alice redeems it at Dave, with her first write piped behind. Dave sends Hold, Carol answers Open, and Dave returns an export behind G.
Alice's calls go straight to him. The next certificate that names G costs no further trip.

**Carol revokes while Alice's writes wait at Dave.** Dave reads the Close and shuts G. Each waiting write is refused in its turn. When any that had been cleared has started, he sends Unhold, and Carol's revocation returns.

**Carol revokes while the certificate travels.** G has no holder, so the revocation returns at once. Dave asks about G before he honours the certificate, and gets Close.

**Alice drops the folder while the certificate travels.** Carol has kept G since she named it, so Dave's Hold still finds it.

**The batch with the Close is lost, and heartbeats pass.** Each of them renews after that batch, which Dave has not taken in. So his term runs out, before Carol stops waiting.

**Dave keeps his link alive and never answers.** Carol waits 1.01 terms. A new Hold gets a Close and adds nothing to that. A long lease of Dave's does not help him, since the term is the shorter one.

**Dave passes a reference behind G on, and is then cut off.** His method returns Eve's object through G, so his certificate names Carol's gate. Eve holds it from Carol, who waits for her directly. There is no chain of terms to add up.

**A Hold comes early, and the link then ends.** Carol answered it without echoing its stamp, so her fence comes before the end of Dave's first term. She waits for the term.

**Carol is cut off from her keepers, but not from Dave.** She renews G for 8 s after her ledger's lease lapses, and then closes it. If Dave does not hear that, he keeps it open for one more term. The keeper that takes over finds the mark, and acknowledges no revocation until then.

**Alice names a gate of her own, and never answers for it.** Only the reference behind that gate waits, for one lifetime. The document's other callers are not held up.

**A long poll waits through a revocation.** Its result is made after G has closed, so Alice gets a failure with no data.

**Alice asks for Back herself, or copies a note.** Dave refuses her, since the crossing was Carol's. She can put Carol's note on a crossing of her own, but then Dave refuses Carol's Back, and the argument breaks. On another object or another share, the seal does not fit.

**Alice asks for Back under Carol's key.** She gives Dave a listener that she says Carol hosts on Alice's node, and has him send the document to it. That export is under Carol's key, but not at her node, so Dave refuses.

**Alice and Bob share one ticket.** Bob fetches a listener that Alice added. It is an echo, but Bob does not host it, so it gains G. Only Alice gets it back as it was.

**Alice's node never holds G.** Bob has fetched her listener, and inherited G. Carol revokes, and waits for his Unhold or his term. From then on his node sends her nothing, and nor does that of anyone to whom he passed it.
