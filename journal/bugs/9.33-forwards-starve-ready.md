# 9.33: a guest's forwards starve the facet's owner

**Found by** a model testing the core under load.

**How it showed.** A guest kept writing through Bob's facet. Bob's own `ready()` on its target had not completed after 30 s.

**Cause.** Forwards ignore the ration but count in Bob's meter, so `Meter::review` gives him nothing in every tick.

**Fix.** A meter counts the forwards among what waits. If nothing else does, its sender gets one place in each tick. A forwarded call now says that it is one (`Behalf::Forwarded`), or a guest's calls would still starve him.

**What failed.** Giving every sender one place removed the back pressure: at one message a second, a polite sender's backlog after 300 s was 2,737 instead of 2.

**Cost.** A new value in protocol 7. Bob's message still waits behind the guest's at that object, so he gets about one through each time that they have been worked off.

**Test.** `a_guest_s_forwards_leave_the_facet_s_owner_a_place`.
