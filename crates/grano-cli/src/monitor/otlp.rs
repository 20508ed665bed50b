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

/// How often spans are sent to a collector that says it is busy, and the longest wait in between.
const ATTEMPTS: u32 = 3;
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
const FOR_LAST_ANSWER: Duration = Duration::from_secs(1);

/// Sends the last spans once `stopped` has ended. Those that the collector does not take are dropped.
pub(crate) async fn export(spans: Arc<Spans>, node: PublicKey, collector: Address, stopped: impl Future) {
    let mut unsent = Vec::new();
    let exporting = async {
        let mut has_warned = false;
        loop {
            sleep(SEND_EVERY).await;
            unsent = spans.take();
            match send(&collector, node, &unsent).await {
                Ok(()) => has_warned = false,
                Err(_) if std::mem::replace(&mut has_warned, true) => {}
                Err(error) => {
                    tracing::warn!(%collector, %error, "dropping spans until the collector takes them")
                }
            }
            unsent.clear();
        }
    };
    tokio::select! {
        () = exporting => {}
        _ = stopped => {}
    }
    unsent.extend(spans.take());
    let _ = timeout(FOR_LAST_ANSWER, send(&collector, node, &unsent)).await;
}

async fn send(collector: &Address, node: PublicKey, spans: &[Span]) -> Fallible<()> {
    if spans.is_empty() {
        return Ok(());
    }
    let (body, mut attempt) = (Bytes::from(request(node, spans).to_string()), 1);
    loop {
        let answer = timeout(FOR_ANSWER, post(collector, body.clone())).await??;
        let asked = answer.headers.get(header::RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
        match answer.status.as_u16() {
            200..300 => return Ok(()),
            429 | 502..=504 if attempt < ATTEMPTS => {
                sleep(asked.map_or(attempt * SEND_EVERY, Duration::from_secs).min(LONGEST_PAUSE)).await;
            }
            _ => return Err(format!("it has answered {}", answer.status).into()),
        }
        attempt += 1;
    }
}

async fn post(collector: &Address, body: Bytes) -> Fallible<hyper::http::response::Parts> {
    let stream = TcpStream::connect(collector.to_string()).await?;
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    let request = Request::post("/v1/traces")
        .header(header::HOST, collector.to_string())
        .header(header::CONTENT_TYPE, "application/json")
        .body(Full::new(body))?;
    // The connection ends when the sender is dropped.
    let sending = async move { sender.send_request(request).await.map(|response| response.into_parts().0) };
    Ok(tokio::join!(sending, connection).0?)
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
