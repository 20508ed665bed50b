# 4.922: a method that saved just after the cut broke every holder

**Found by** a model testing references that follow.

**How it showed.** An async method saved its progress with `this.update`, and outlasted the hold of a drain. Every reference to its object broke, and another client lost 276 of 276 messages.

**Cause.** A save after the cut was refused, which unloaded the object and closed its gate before the passes were made.

**Fix.** A step takes its errand first. If it then sees no cut, its save is waited for. Otherwise it does not run, and its method is dropped.

**Test.** `a_method_that_goes_on_saving_costs_no_message` in `crates/grano/tests/durable/following/cutting.rs`, which fails without the fix.

**Cost.** Two more counts and fences for each step.
