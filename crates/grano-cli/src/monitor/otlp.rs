//! Sends spans to an OpenTelemetry collector, as OTLP's JSON over HTTP. See journal/spans.md.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use grano::{Fallible, PublicKey, Span, Spans};
use http_body_util::Full;
use hyper::body::Bytes;
use hyper::{Request, header};
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::config::Address;

const SEND_EVERY: Duration = Duration::from_secs(1);
const FOR_ANSWER: Duration = Duration::from_secs(5);
const KIND_SERVER: u8 = 2;
const STATUS_ERROR: u8 = 2;

/// Spans that the collector does not take are dropped.
pub(crate) async fn export(spans: Arc<Spans>, node: PublicKey, collector: Address) {
    let mut has_warned = false;
    loop {
        sleep(SEND_EVERY).await;
        let some = spans.take();
        if some.is_empty() {
            continue;
        }
        let sent = timeout(FOR_ANSWER, post(&collector, request(node, &some).to_string())).await;
        match sent.unwrap_or_else(|late| Err(late.into())) {
            Ok(()) => has_warned = false,
            Err(_) if std::mem::replace(&mut has_warned, true) => {}
            Err(error) => tracing::warn!(%collector, %error, "dropping spans until the collector takes them"),
        }
    }
}

async fn post(collector: &Address, body: String) -> Fallible<()> {
    let stream = TcpStream::connect(collector.to_string()).await?;
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    let request = Request::post("/v1/traces")
        .header(header::HOST, collector.to_string())
        .header(header::CONTENT_TYPE, "application/json")
        .body(Full::new(Bytes::from(body)))?;
    // The connection ends when the sender is dropped.
    let sending = async move { sender.send_request(request).await.map(|response| response.status()) };
    match tokio::join!(sending, connection).0? {
        status if status.is_success() => Ok(()),
        status => Err(format!("it has answered {status}").into()),
    }
}

fn request(node: PublicKey, spans: &[Span]) -> Value {
    let resource = [text("service.name", "grano"), text("service.instance.id", node)];
    let scope = json!({ "name": "grano", "version": env!("CARGO_PKG_VERSION") });
    json!({ "resourceSpans": [{
        "resource": { "attributes": resource },
        "scopeSpans": [{ "scope": scope, "spans": Vec::from_iter(spans.iter().map(span)) }],
    }] })
}

fn span(span: &Span) -> Value {
    let nanos = |time: SystemTime| {
        time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos().to_string()
    };
    let waited =
        json!({ "key": "grano.waited_ms", "value": { "doubleValue": 1e3 * span.waited.as_secs_f64() } });
    json!({
        "traceId": hex::encode(span.trace_id),
        "spanId": hex::encode(span.id),
        "parentSpanId": span.parent.map(hex::encode).unwrap_or_default(),
        "name": span.method,
        "kind": KIND_SERVER,
        "startTimeUnixNano": nanos(span.arrived),
        "endTimeUnixNano": nanos(span.ended),
        "attributes": [text("grano.tenant", span.peer), waited],
        "status": { "code": if span.has_failed { STATUS_ERROR } else { 0 } },
    })
}

fn text(key: &str, value: impl ToString) -> Value {
    json!({ "key": key, "value": { "stringValue": value.to_string() } })
}
