# 12.4 Several releases called themselves 0.1.0

**Found by** the models that reviewed `c7a24b3` and its documents.

**How it showed.** `grano --version`, the log and the monitor said 0.1.0 for four builds that spoke four protocols. So an operator could not tell which upgrade steps applied. The changelog also lacked three of those steps.

**Cause.** Nothing tied the version to the changelog, whose latest section was always "Unreleased".

**Fix.** This release is 0.2.0, and the changelog has the three steps. Earlier releases cannot be renumbered, so they go by their commits.

**Cost.** A crate that names `version = "0.1"` beside its path must change that.

**Test.** `grano-cli/tests/version.rs`. It failed with the old number. It cannot tell that a later change needs a new section.
