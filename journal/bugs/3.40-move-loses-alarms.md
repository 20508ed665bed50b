# 3.40: a sharer's move lost alarms that were being set

**Found by** a model testing saved state and posts.

**How it showed.** A guest set about 270 alarms a second through a folder on another node, whose tenant moved 15 times. Two to five were saved and never rang, with no fault.

**Cause.** The save asked the gate's maker for the grant's lasting name, once. After the move's cut, that node refused.

**Fix.** That of [3.30](3.30-confirmed-alarm-never-rings.md): the name comes with the gate, so nobody is asked.

**Test.** `one_rings_though_its_sharer_has_moved_before_its_host_could_ask_her_anything`.
