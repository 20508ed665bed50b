# 2.76: a rebuilt spare never stands in

**Found by** a model testing the operator's tools.

**How it showed.** A spare's machine was replaced from a copy of its folder. When a keeper died, the spare refused every request to keep the ledger.

**Cause.** The spare's `keeps_for` is rewritten when the home starts, and the home stops asking at its first success.

**Fix.** The home repeats its request for as long as it runs.

**Cost.** One small call to each spare every 10 s.

**Test.** `a_spare_that_is_rebuilt_from_an_old_folder_agrees_again`, in the command's `retiring.rs`.
