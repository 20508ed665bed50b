# 9.18: a refused line took room in a stock document

**Found by** a model reading the stock objects.

**How it showed.** With a subscriber and a full quota, `append` failed. The document later said that it was full, with 1 line of 18.

**Cause.** The room was taken before the notice was queued, and not given back.

**Fix.** It is taken last.

**Test.** `a_line_that_its_subscribers_cannot_be_sent_takes_no_room`, in `grano-cli/tests/cli/stock.rs`.
