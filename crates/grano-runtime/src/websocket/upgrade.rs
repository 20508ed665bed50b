//! The HTTP request that opens a WebSocket (RFC 6455, 4.2), and the response.
//!
//! Every request gets one, since a proxy takes silence for a dead server.

use grano_transport::NodeName;
use httparse::{EMPTY_HEADER, Request, Status};
use tungstenite::handshake::derive_accept_key;

pub(super) const MAX_REQUEST: usize = 64 << 10;
const MAX_HEADERS: usize = 512;

const BAD: &str = "400 Bad Request";
const NOT_GET: &str = "405 Method Not Allowed\r\nAllow: GET";
const NO_UPGRADE: &str = "426 Upgrade Required\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13";
const TOO_LARGE: &str = "431 Request Header Fields Too Large";
pub(super) const UNREACHABLE: &str = "502 Bad Gateway";
pub(super) const FULL: &str = "503 Service Unavailable\r\nRetry-After: 10";

/// A status, with any headers that go with it.
pub(super) type Refusal = &'static str;

pub(super) fn refuse(refusal: Refusal) -> String {
    format!("HTTP/1.1 {refusal}\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
}

/// The same request for whichever node gets it, so that none passes it on again.
pub(super) fn without_target(request: &[u8]) -> Vec<u8> {
    let headers = request.trim_ascii_start().splitn(2, |&byte| byte == b'\n').nth(1);
    [b"GET / HTTP/1.1\r\n", headers.unwrap_or_default()].concat()
}

/// To a good request.
pub(super) struct Answer {
    pub(super) request_length: usize,
    pub(super) wanted: Option<NodeName>,
    pub(super) response: String,
}

/// `None` until the request is whole.
pub(super) fn answer(bytes: &[u8]) -> Result<Option<Answer>, Refusal> {
    let mut headers = [EMPTY_HEADER; MAX_HEADERS];
    let mut request = Request::new(&mut headers);
    let length = match request.parse(bytes) {
        Ok(Status::Complete(length)) => length,
        Ok(Status::Partial) if bytes.len() < MAX_REQUEST => return Ok(None),
        Ok(Status::Partial) | Err(httparse::Error::TooManyHeaders) => return Err(TOO_LARGE),
        Err(_) => return Err(BAD),
    };
    let values = |name: &'static str| {
        let lines = request.headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
        lines.flat_map(|header| header.value.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
    };
    let has = |name, value: &str| values(name).any(|it| it.eq_ignore_ascii_case(value.as_bytes()));
    if request.method != Some("GET") {
        return Err(NOT_GET);
    } else if !(has("Connection", "upgrade")
        && has("Upgrade", "websocket")
        && has("Sec-WebSocket-Version", "13"))
    {
        return Err(NO_UPGRADE);
    }
    let key = values("Sec-WebSocket-Key").next().filter(|key| key.len() == 24 && request.version == Some(1));
    let response = format!(
        "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: {}\r\n\r\n",
        derive_accept_key(key.ok_or(BAD)?)
    );
    Ok(Some(Answer { request_length: length, wanted: request.path.and_then(NodeName::in_url), response }))
}
