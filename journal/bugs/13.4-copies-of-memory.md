# 13.4 A copy of a machine's memory ran a batch unchecked, and reused a TLS nonce

**Found by** a model comparing the documents with the brief, from [two-copies.md](../two-copies.md). Both parts are fixed. What remains cannot be.

## Batches

**Cause.** A batch's history could be checked only if no batch was missing or early. Behind a lost one, a copy's batch ran beside its original's, with questions and exports that meant other things.

**Fix.** A batch also gives the histories of the four before it. So it can be joined to the batches that have run across a gap of four, and one that fills the gap later is checked against it. Behind a longer gap its frames wait.
Making every early batch wait needs no new field, but lets one lost packet hold up the whole link. Naming every unacknowledged batch has no bound.

**Cost.** Protocol 5, and up to 33 bytes a batch. After five batches in a row are lost, later ones wait until no gap is left. I did not measure the effect on the published figures.

**Test.** `grano-vat/tests/strangers/copies.rs`, which delivers each pair of batches from the two.

## TLS

**Cause.** Each of TLS's own ciphers gives away both texts, and its means of forging, when a nonce is used twice. The earlier entry concluded that nothing could be done.

**Fix.** Both ends are grano, so they can use a suite with a private number: AES-256-GCM-SIV, which then shows only whether two records are equal. The stock suite is still offered second, so that a node of another version is told why it is refused.

**Test.** `grano-runtime/src/tcp/tls.rs`, `two_records_under_one_nonce_do_not_give_each_other_away`.

## What no fix can reach

A snapshot may hold a message that has arrived and not run, or a thread just past its last check. Resumed with its clock held still, the machine is in the very state in which its original had to run that message, so it runs it: a second time, or after a break or a revocation.
Asking the sender first only moves the moment at which the snapshot does harm. A hypervisor's generation id would narrow that moment too, and not every one has it. So the guarantees keep this as an assumption. No test can show it without a hypervisor.
