# Spans, without the OpenTelemetry crates

**The problem.** Calls carried a W3C trace context, but nothing made a span, so no trace showed where a request had spent its time.

**The decision.** A node that has a collector opens a span as a sampled message is cleared, and puts the span's id in place of the caller's. So all that carried the context on needs no change. The span ends with its turn.
A task posts them once a second, as OTLP's JSON. With no collector, a message pays one test of a pointer and one empty field.

| Option | Verdict |
|---|---|
| `opentelemetry`, its SDK and its OTLP exporter, 0.33, with their defaults | They bring 42 crates that grano lacks, among them an HTTP client and Unicode tables. Those took 34 s of compiler time in a debug build, which every user would pay. They would add protobuf and the standard variables. |
| Spans of the `tracing` crate | Every message would ask a subscriber, and the bridge needs the same crates. |
| **80 lines of JSON, on the `hyper` that serves the metrics** | Chosen. It adds two small crates. |

**Who begins a trace.** Only a Rust caller can set a context, so a node also begins one each second, at the first message that has none. That favours no method over time, but may begin in the middle of a request.

**Checked** by a test with three node processes and a collector of its own. The bodies from another such run were decoded by OpenTelemetry's `opentelemetry-proto` crate, with the right ids, parents, kinds and times.
`otel-tui` 0.7.1 from conda-forge, which is built on the OpenTelemetry Collector's receiver, showed `Bot.archive` with `Document.read` and `Share.put` below it, from three node processes. That channel's Jaeger is 1.31, from before it took OTLP.

**Limits.** Receivers that take only protobuf need a collector in between. Clients export no spans, so a share's trace has its nodes' part only. A chain of calls that never ends stays in its trace, and only the bound of 4,096 spans a second limits that.
