# 11.40: a large OCapN argument aborts its session

**Found by** a model testing the clients and connectors.

**How it showed.** An argument of 17 MiB, or of 70 levels, got `op:abort`. The manual says that it fails one call.

**Cause.** The limits are applied while the frame is read, before the call is known.

**Fix.** A call beyond any limit is skimmed. Its target, its resolver and the sender's references are kept, its arguments are dropped, and it is refused as `Invalid`. A one-way message still ends the session, since nobody could hear of that gap.

tungstenite gives only whole messages. A higher limit there was considered, but it would only move the abort, and let each stranger's connection hold that much.
So `pieces.rs` cuts frames into small messages beneath it, and joins or skims those above it. The cost is two more copies of each incoming byte. The testing netlayer still ends at 16 MiB.

**Tests.** `an_argument_beyond_syrup_s_limits_fails_only_its_call` and `a_message_is_whole_however_its_frames_are_cut`.
