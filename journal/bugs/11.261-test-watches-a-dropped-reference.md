# 11.261: a Python test of roles hung (open)

**Found by** CI at 86b401ae, in one full run of three. `test_a_ticket_and_a_holder_can_both_narrow` reached its limit of 120 s.

**Not traced.** The log does not say where it waited. One guess is `grano.broken(grano.expires_in(doc, 0.2))`, where nothing else holds the reference. It has no line in the README or expected failure yet.
