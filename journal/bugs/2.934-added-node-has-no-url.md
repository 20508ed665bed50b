# 2.934: behind a proxy, an added node had no URL

**Found by** a model testing grano behind proxies.

**How it showed.** Pages lost each tenant that moved there.

**Cause.** `fleet add` wrote only the node's own address.

**Fix.** If most seeds advertise one URL, the new node gets it. If theirs differ, the command wants `--url`.

**Test.** `a_new_node_gets_the_fleets_url_or_must_be_given_one`, in `grano-cli/tests/cli/lists.rs`.

**Cost.** None.
