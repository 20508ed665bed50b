# 9.32: one parked forward holds up every caller

**Found by** a model testing the core under load.

**How it showed.** Alice's forwards waited at a folder for a busy document. Somebody fetched from it 1,100 times, and she shared it. A bystander's calls were unanswered after 20 s.

**Cause.** `Handed::followers` answers that anyone may follow her, once the tenant has had 1,024 hand-offs, whoever made them.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/parked_forward_holds_everybody.rs`.
