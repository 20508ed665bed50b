# 11.61: a dead node kept a page from dialling a healthy one

**Found by** a model trying to break the clients' fixes.

**How it showed.** For 10 s after one node's death, a hand-off from another behind the same proxy failed.

**Cause.** 11.47's fix forbade a new URL to dial while one that had lately been heard was dialling.

**Fix.** No URL is forbidden to dial. See [11.59](11.59-named-nodes-break-bystander.md).

**Test.** "A node that has just died does not keep a new one from being dialled", in `handshakes.test.ts`.
