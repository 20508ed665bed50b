# 7.22: `grano call` took a file name for a ticket

**Found by** a model testing the clients and connectors.

**How it showed.** `grano1/20270107T120000Z.log` was refused as an argument, with exit code 65.

**Cause.** Text counted as holding a ticket if anything in it would be blanked in a log. Since 2ca2549, which no release has, that includes any long word behind the bare prefix.

**Fix.** It counts if a word starts as a ticket does, or if 80 characters would be blanked, as for a ticket that was wrapped.

**Test.** `a_long_word_behind_the_bare_prefix_is_no_ticket`, which fails on the code from before the fix. The finder's script passes.
