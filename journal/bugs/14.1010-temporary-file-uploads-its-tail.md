# 14.1010: a temporary file that was at its end uploaded nothing, and succeeded

**Found by** a model testing the fixes of the clients' streams.

**How it showed.** A program wrote a `NamedTemporaryFile`, and passed it without a `seek`.

**Cause.** The claim judged only the iterator, and only an `IOBase` as a file. Such a file is none, and its iterator is a new generator each time.

**Fix.** Whatever has `read` is judged beside its iterator, and whatever can seek is judged by its position.

**Test.** `test_a_file_must_be_at_its_start`.
