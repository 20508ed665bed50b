# 2.930: a rebuilt home said `catching up` for ever

**Found by** a model testing the operator's tools.

**How it showed.** Both keepers had been replaced, and still ran. The home was rebuilt from its first folder. It applied nothing, and gave no hint.

**Cause.** The former keepers told it of the later ones. Its configuration named neither, so it took itself for a drill's copy. If their reports had come by then it started all the same, but forgot who they were, and refused their entries.

**Fix.** Only the keepers in its own records count for that check. A home that its configured keepers lead to later ones catches up, and goes by those from then on. This also ends the wait of 2.901 wherever a former keeper still runs.

**Test.** `an_empty_home_founds_no_ledger_with_empty_keepers_that_were_replaced` ends with the home serving.
