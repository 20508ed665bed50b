//! Serves metrics and health checks. Nothing here can change the node.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::Full;
use hyper::body::Bytes;
use hyper::server::conn::http1;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use prometheus_client::encoding::prometheus_text::CONTENT_TYPE;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::task::AbortHandle;

use super::{Monitor, prometheus};

const MAX_CONNECTIONS: usize = 32;
const REQUEST_DEADLINE: Duration = Duration::from_secs(10);

pub(crate) async fn serve(listener: TcpListener, monitor: Arc<Monitor>, own: Arc<Registry>) {
    let mut connections = VecDeque::<AbortHandle>::new();
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a metrics connection");
                tokio::time::sleep(Duration::from_secs(1)).await;
                continue;
            }
        };
        let (monitor, own) = (monitor.clone(), own.clone());
        let task = tokio::spawn(async move {
            let service = hyper::service::service_fn(|request| respond(&monitor, &own, request));
            let connection =
                http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
            // A scraper that hangs up or stalls harms only itself.
            let _ = tokio::time::timeout(REQUEST_DEADLINE, connection).await;
        });
        // The oldest makes way, so that idle connections neither pile up nor keep a health check waiting.
        connections.retain(|connection| !connection.is_finished());
        connections.push_back(task.abort_handle());
        if connections.len() > MAX_CONNECTIONS {
            connections.pop_front().inspect(AbortHandle::abort);
        }
        // An aborted task keeps its socket until it is next run.
        tokio::task::yield_now().await;
    }
}

async fn respond<B>(
    monitor: &Monitor,
    own: &Registry,
    request: Request<B>,
) -> Result<Response<Full<Bytes>>, Infallible> {
    let (status, body) = match request.uri().path() {
        "/metrics" => (StatusCode::OK, prometheus::render(monitor.status(), own)),
        "/healthz" => (StatusCode::OK, "ok\n".to_owned()),
        "/readyz" => match monitor.trouble() {
            None => (StatusCode::OK, "ready\n".to_owned()),
            Some(trouble) => (StatusCode::SERVICE_UNAVAILABLE, trouble + "\n"),
        },
        _ => (StatusCode::NOT_FOUND, "try /metrics, /healthz or /readyz\n".to_owned()),
    };
    let response = Response::builder().status(status).header(header::CONTENT_TYPE, CONTENT_TYPE);
    Ok(response.body(body.into()).expect("a fixed header is valid"))
}
