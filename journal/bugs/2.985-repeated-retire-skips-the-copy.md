# 2.985: a repeated `retire` did not wait for the heir's copy

**Found by** a model testing the ledger from outside.

**How it showed.** The heir's disk was too small, so `retire` failed. The repeat said to delete the folder, which left two copies.

**Cause.** The home answered as soon as the node was no member.

**Fix.** A node that has records of a ledger may go only once both keepers have everything up to the last change of members.

**Test.** `a_repeated_retirement_waits_for_the_heirs_copy`, in `grano/tests/durable/virtual_time/retirements.rs`.

**Cost.** A former keeper cannot retire while that home has had a dead keeper since its last election.
