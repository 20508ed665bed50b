# With every thread in a method, a new peer's first message ended its link

A model testing the core found it. The message waits for a signature check, and no later batch renews the lease until it has been taken in. Checks were jobs like any other, and no thread was free for one.

The spare thread, which keeps the sockets, now runs the protocol's own jobs. They call none of the program's methods. `links_outlive_the_lease_while_every_worker_is_blocked` now has a newcomer.
