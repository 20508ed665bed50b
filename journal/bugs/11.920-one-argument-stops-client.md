# 11.920: one argument stalled a client until its references broke

**Found by** a model testing the clients and connectors.

**How it showed.** A viewer sent an integer of 60 MB, 40 million empty maps, or 80,000 keys with one hash. The bot blocked for over a lease, and took up to 5 GB.

**Cause.** A binding decoded each body whole, with no budget.

**Fix.** The core weighs each call's arguments and each result before a binding sees them, against the 256 MiB that a node allows.

Colliding keys are light, and only Python has them. Counting equal hashes would miss keys that merely share a sequence of probes, and a limit on keys that are no text would refuse sound maps. So Python times its insertions, and refuses a body whose maps have taken a second of processor time more than sound keys would.

**Test.** `strangers.test.ts` and `test_strangers.py`.

**Cost.** One more pass over each body's heads. A message with over 1.2 million byte strings, 3.3 million maps or 4 MiB of large integers is refused.
