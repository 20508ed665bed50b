# 2.903: a rebalance moved tenants whose references do not follow

**Found by** a model reading the journal.

**How it showed.** One run had 65,250 errors. Its type took a reference, and so did not follow.

**Cause.** A plan looked only at work and waits.

**Fix.** Each node says of each tenant whether another node holds a reference that would not follow her. A plan leaves those alone, and the report counts the moves that it left out. `--break-references` makes them.

**Test.** `a_rebalance_leaves_tenants_whose_references_would_break_unless_it_is_told` in `crates/grano-cli/tests/cli/placement.rs`.

**Cost.** A fleet whose holders all keep such references is not balanced without that option. The look is of one moment, so a reference that is fetched after it can still break, as can a neighbour's.
