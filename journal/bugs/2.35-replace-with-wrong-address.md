# 2.35 A replacement accepts a wrong address

**Found by** a model testing the operator's tools.

**How it showed.** `keeper replace` with a mistyped port succeeded, and status called the keeper reachable. New tickets carried that address, and failed once that keeper served.

**Cause.** The check went over the link that the new keeper had dialled, so the address was never tried.

**Fix.** A temporary node with a key of its own dials the address first, and the keeper's key must answer there within 6 s.

**Cost.** The home must be able to dial its new keeper.

**Test.** `a_replacement_is_refused_an_address_at_which_the_keeper_does_not_answer`, in `grano-cli/tests/cli/keepers.rs`.
