# 11.78: a request that is no upgrade gets no HTTP response

**Found by** a model that sent one plain GET through nginx, which then had no live upstream for 10 s.

**Cause.** A failed WebSocket handshake is dropped, and any method but GET is taken for TLS. RFC 6455, 4.2.1, asks for an error response.

**Fix.** Any request that begins with a capital letter is HTTP, and gets 101, 400, 405, 426, 431 or 503. The node parses it itself, so a handshake with many headers, with two `Connection` lines or in single bytes opens too. A bad frame gets a Close.

**Tests.** `tests/websockets.rs` in `grano-runtime`.
