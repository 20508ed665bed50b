# 11.37: hosted methods mishandle extra arguments

**Found by** a model testing the clients and connectors.

**How it showed.** A newer caller passed one more argument. Python gave `Failed` for `None`. JavaScript ignored `dryRun = true`, and ran the method.

**Cause.** `Objects.deliver`, in both packages, spreads the arguments unchecked.

**It is open.** Its expected failure is `grano-known-issues/scripts/client_extra_arguments.py`.
