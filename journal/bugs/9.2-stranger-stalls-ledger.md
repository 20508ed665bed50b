# 9.2 A stranger took a ledger from its home

**Found by** a model testing the guards against strangers.

**How it showed.** Twelve calls of 60 MB to `ledger` on a node's root, from a key that nobody knew, made the home take 2.6 GB and lose its ledger.

**Cause.** Each request was decoded, into about twenty times its size, on the one thread that renews leases, and only then was its sender looked up. The call's list of arguments was decoded at any length too.

**Fix.** A request of over 4 KiB is refused unread unless its sender is a member of some group here, or is named in the configuration. Smaller ones must still be read, since a member that lags does not know all the others.
No request is over about 256 KiB [now](8.1-slow-path-stops-ledger.md), so a longer one is refused before it is copied. Arguments are read into an array of the right length.

**Test.** `a_long_request_is_refused_unread_unless_a_member_sent_it` in grano-ledger.

**Cost.** None known.
