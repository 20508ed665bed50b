# 11.58: after a step of a page's clock, `oneway` told of a break too early

**Found by** a model trying to break the clients' fixes.

**How it showed.** A send threw `NotDelivered` at once, and an earlier message started a second later.

**Cause.** 11.44's fix delayed only errors that are awaited.

**Fix.** While the clock is in doubt, `oneway` throws `Overloaded` in place of a break, and `ready` on that reference waits until the doubt is over.

**Test.** "No break is told early", which now sends one way too, in Chromium.
