# Where the time goes

## The question

On the brief's 1,000 small machines, with its whole load, what does a share wait for, and which machines set its p99? What gives first at twice the load, and when machines die?

One machine cannot say. There a node has a dozen busy links and a fast kernel, and here it has hundreds of quiet links and one core for everything. No build since `c7a24b3`, which failed, has run on more than 500.
