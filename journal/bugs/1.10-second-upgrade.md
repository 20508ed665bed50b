# An upgrade, the way back and a second upgrade closed every grant

**Found by** a model testing the operator's tools.

**How it showed.** Every ticket was refused as closed after the second upgrade.

**Cause.** The first upgrade left `admin.witness`, beside which the folder of 0.1.0 has no seal. That is just how an old copy looks.

**Fix.** The documented way back deletes the witness. The node cannot tell the two cases apart, and must close the grants of a real old copy.

**Test.** None is new. `tests/disk/folder.rs` shows that an unsealed folder beside a witness is doubted, and the released fixtures that one without a witness is not.
