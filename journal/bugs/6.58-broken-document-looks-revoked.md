# 6.58 A broken document that was moved within a share gave its owner `Revoked`

**Found by** a model checking a record of clients' requests. A holder took a document whose host was gone, and put it back under another name. Once that share ended, its owner got `Revoked`, though she had lost no access.

**Cause.** A broken reference gets no guard as it comes in, but a promise that had settled on one did.

**Fix.** `Membrane::guard` looks at what the reference has settled on. A promise that fails only after it has come in keeps its guard.

**Test.** `a_broken_document_that_is_moved_keeps_its_error`, in `sharing/moves.rs`.
