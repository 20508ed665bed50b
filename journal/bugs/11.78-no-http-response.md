# 11.78: a request that is no upgrade gets no HTTP response

**Found by** a model that sent one plain GET through nginx, which then had no live upstream for 10 s.

**Cause.** A failed WebSocket handshake is dropped, and any method but GET is taken for TLS. RFC 6455, 4.2.1, asks for an error response.

**It is open.** The expected failure checks only the missing response, and so needs no proxy.
