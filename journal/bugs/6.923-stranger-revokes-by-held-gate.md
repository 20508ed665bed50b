# 6.923: a stranger revokes by a gate that the host only holds

**Found by** a model that reread the testers' finds.

**How it showed.** As in [6.920](6.920-stranger-revokes-visitors-shares.md), with Alice's login on a third node.

**Cause.** `Cap::cross` never marked a held gate as claimed, whoever had named it.

**Fix.** A held gate is proven only if its maker named it. A maker names a stand-in for a gate that it has only as a claim, and a voucher has its tenant's signature of the maker's key. See [claimed gates](../claimed-gates.md).

**Test.** Each test in `access/strangers.rs` that goes through `HOMES`.

**Cost.** A voucher has 65 more bytes, and saving a parent of another node checks one signature.
