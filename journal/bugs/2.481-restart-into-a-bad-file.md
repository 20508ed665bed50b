# 2.481: a rolling restart stopped a node that could not start again

**Found by** a model that spoiled each of a running node's files in turn, and then ran `fleet restart`. With a wrong `[app]` table or fleet file the node exited with 78, after which systemd leaves it down.

**Cause.** The trial ran `grano id`, which reads only `grano.toml`, the key and the relays' tickets. A new program with other settings is just what an upgrade brings.

**Fix.** `grano node --check` reads all that a start reads, apart from the data. It does not call the program's `settings` function, which may take a port or a lock that the running node holds.

**Test.** `a_node_goes_on_running_if_one_of_its_files_would_keep_it_from_starting`.
