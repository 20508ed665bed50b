# 2.901: a rebuilt home waited for ever for keepers that had retired

**Found by** a model that read the manual's caveats, and again the seeded test in `grano/tests/durable/virtual_time/churn.rs`.

**How it showed.** It was rebuilt from its first folder, and stayed `starting` until somebody corrected `keepers`.

**Cause.** [Former keepers](2.930-rebuilt-home-catches-up-for-ever.md) lead a home to its present ones, but these were gone.

**Fix.** A starting home that knows one of its keepers to have retired asks the fleet who keeps its ledger. If that names two, it calls those, as if the operator had corrected the file.

**Test.** `a_home_whose_folder_names_only_retired_keepers_catches_up`, in `grano/tests/durable/virtual_time/retirements.rs`.

**Cost.** Former keepers that are gone and were never retired still need that correction.
