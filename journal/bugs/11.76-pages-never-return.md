# 11.76: pages never return after their proxy restarts

**Found by** a model that restarted nginx under 1,000 pages, with an RSA-4096 key on one core. In 45 s they dialled 8,666 times, and none got in. The node was idle.

**Cause.** A page closes a socket that has been opening for 1 to 8 s, and dials again at once. Once the proxy's queue is longer than that, it serves only abandoned handshakes.

**It is open.** With those closes disabled all were back in 30 s, but they guard against hung nodes. A patience and a random pause that both grow with each miss are yet to be tried.
