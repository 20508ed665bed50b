# 11.771: `narrow` throws on a reply that has failed (open)

**Found by** [the check from outside](../checked-from-outside-for-0.6.0.md), whose JavaScript client crashed on it.

**How it showed.** `narrow` threw at once when it was given a reply that had already failed. A call on that reply rejects instead, so whether a program must catch it there depends on timing.

**Fixed.** The same fix as for 11.922: a reply that has failed stands for a broken reference, so `narrow` gives one too, and its calls reject. The tests are in `losses.test.ts` and `test_losses.py`.
