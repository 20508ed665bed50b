# 11.74: a holder could call inherited methods

**Found by** a model reviewing the defaults.

**How it showed.** A hosted `class Room extends EventEmitter` let its holder call `emit` and `removeAllListeners`.

**Cause.** Both clients offered every public method of every base class. The manual said so, but nobody reads a library's base class as a list of permissions.

**Fix.** They offer what the object's own class defines, and what a class that was given to `expose` defines. The mark covers that class alone, so exposing `Board` does not expose the `EventEmitter` under it.

| Option | Why not |
|---|---|
| A marker class to inherit from | JavaScript has one base class, and `Room` has spent it. |
| Hide only the platform's classes | Any library's base class is as dangerous. |
| Treat such a call as one of an unknown method | The error could not name the cure. So the core delivers a withheld name, the binding refuses it, and `describe` leaves it out. A holder who guesses the name learns that it exists. |

A function that a base class's constructor stores in a field is still a method in JavaScript, since nothing says who stored it.

**Tests.** "An inherited method can be called only if its class is exposed", in both languages.
