# 2.35 A replacement accepts a wrong address

**Found by** a model testing the operator's tools.

**How it showed.** `keeper replace` with a mistyped port succeeded, and status called the keeper reachable. New tickets carried that address, and failed once that keeper served.

**Cause,** by reading. The check goes over the link that the new keeper has dialled, so the address is never tried.

**Open.** No fix has been tried. The command could dial the address afresh.

**Test.** The expected failure `replace_with_wrong_address.py`.
