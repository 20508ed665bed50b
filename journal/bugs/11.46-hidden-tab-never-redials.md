# 11.46: one closed socket broke a hidden tab's references

**Found by** a model testing the clients and connectors.

**How it showed.** The page did not redial for up to a minute.

**Cause.** With no socket, only the engine's timer gave turns. Each timer set the next, and a long-hidden tab fires such a chain once a minute.

**Fix.** A timer's turn runs from a `MessageChannel`, so there is no chain.

**Test.** "A hidden tab replaces a socket that has closed", which imitates that throttling in Chromium.
