# 11.16: plain reading can get an OCapN session aborted for memory (open)

**Found by** a model testing the clients.

**How it shows.** A client that asks for 60 files of 7 MB at once is aborted after about 40. Of 170 idle clients that had each read one such file and not yet released the answer, 18 were aborted.

**Cause.** Nothing holds a foreign caller's calls back while its replies pile up. `Answers::tell` trims only when its own session gets a new answer, and always keeps the last.
Likewise a sender is not slowed to the pace of an object on another node, whose progress the session cannot see (11.17).

**No fix has been tried.** To stop reading would not be enough, since the small calls are all queued before the first reply exists. They would have to wait at their objects, as a native caller's do.

**Test.** The expected failure `ocapn_parallel_reads.py` shows the first case.
