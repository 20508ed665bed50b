# 11.38: Python merged a map's keys

**Found by** a model testing the clients and connectors.

**How it showed.** A map with the keys 1 and `true` arrived as `{1: 'yes'}`.

**Cause.** A `dict` takes them for equal. JavaScript's `Map` did the same with 1 and 1.0.

**Fix.** Both readers refuse a map that has fewer entries than pairs.

**Test.** `test_a_map_whose_keys_would_merge_is_refused`, and "nothing is dropped in silence".
