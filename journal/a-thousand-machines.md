# The brief's load on a thousand machines

## The question

Does `federation` hold on 1,000 small machines, in three regions with 1% loss, with no bystander error or broken reference, also through faults and at twice the load?

One machine cannot say. There each node has a dozen busy links, and here it has hundreds that carry two messages a second. Each packet costs about 70 µs outside the process, on the node's only core, and one share in seven meets a stranger.
Fewer machines have fewer links and strangers: 90 passed with a build whose successor, `c7a24b3`, failed on 1,000. `832e36d` passed there, but its pieces have since been rewritten beside a new mailbox.

Twelve machines come first, only to rehearse the scripts.

Only 500 machines could be had, so that question stays open. They can answer a smaller one: does each machine's part of that load hold among hundreds of quiet links, also through faults, and does the whole load fit on half the machines?
