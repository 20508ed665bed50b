# 3.34: an alarm whose change could not be saved blocked the later ones

**Found by** a model testing the public interfaces.

**How it showed.** An alarm's method made a change that was too large to save. It was tried again for ever, and none of that object's later alarms rang.

**Cause.** After three tries the alarm is given up by one more call. That went to the instance which the failed save had just unloaded, so it failed too.

**Fix.** That call goes to the object as it is loaded then. A post to another object was already given up through a new reference.

**Cost.** None.

**Test.** `one_whose_change_cannot_be_saved_blocks_no_other`.
