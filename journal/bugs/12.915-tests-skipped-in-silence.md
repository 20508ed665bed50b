# 12.915: tests of the AVX-512 arithmetic were skipped in silence

**Found by** a model reviewing the project's checks.

**How it showed.** By reading, three tests passed without checking anything on a processor with no AVX-512 IFMA.

**Cause.** They returned if the lanes were not detected.

**Fix.** They print `SKIPPED`, which `.ci/test` repeats at its end.

**Test.** None. It has not been seen on such a processor.
