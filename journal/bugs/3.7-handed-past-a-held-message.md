# A reply handed a reference past the object's own held message

A model recording a cluster found it. While a method was halfway, a writer's message to a document was held, and a reader returned that document at once. Its caller's line came first.

Readers now wait with the writers. What may still leave meanwhile is held back if it names an object that a held message is for (`Lanes`).
`a_reply_hands_no_reference_past_a_held_message` shows it.
