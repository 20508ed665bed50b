# 6.928: one object had two identities

**Found by** a model testing references that follow moves.

**How it showed.** A client held a stock document by its ticket, and through a folder on another node. `identity` differed, so a set held it twice.

**Cause.** An import had its object's lasting name only if it could follow a move. One behind a held gate cannot, and so had its node's key and the object's number.

**Fix.** Every export of such an object has its name. One that cannot follow is a NamedHosted, and its holder bars it from following at once. A FollowingHosted would not do, since the holder would wait for a pass.

**Test.** The differential test `access/routes.rs`.

**Cost.** Protocol 9. Such an import takes about 100 more bytes.
