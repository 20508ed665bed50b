# 11.67: a page closed each socket that could have saved its link

**Found by** a model testing the clients and connectors.

**How it showed.** A page's connection went silent while new ones worked. Its references broke if a handshake took 1.8 s, or if it had been dialling a dead node for 100 s.

**Cause.** A successor was dialled afresh after a fixed 1.5 s. After many failed dials, Chromium puts every dial off by 1 to 5 s.

**Fix.** A successor gets twice what the last handshake took, or 6 s once the page's dials have mostly failed. Dialling dead nodes less often would have made every restart slower to notice.
The cost is a later recovery if such a successor was dialled during an outage.

**Test.** The last two of `handshakes.test.ts`, with a model of the browser.
