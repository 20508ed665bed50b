# 5.62: a keyed call of 0.4.0 ran again after the upgrade

**Found by** a model testing the operator's tools.

**How it showed.** A guest paid through two folders while the nodes were being stopped for the upgrade, so that one node served both. Her repeat afterwards paid again.

**Cause.** It is 5.60 for old receipts. 0.4.0 filed one under whichever of the host's grants it saw last, and the new code looked only under today's last.

**Fix.** For a guest it also looks under the host's other grants on her way. A receipt there may be another holder's, and nothing in it says whose. So if it is for the same call, the repeat fails with an error that says so. To answer from it would have skipped a real payment.

**Cost.** A read for each such grant, at a guest's first use of a key. For 30 days after the upgrade, a guest who repeats another holder's key and arguments gets that error.

**Test.** The second half of `a_receipt_that_version_0_4_filed_still_answers_its_repeat`.
