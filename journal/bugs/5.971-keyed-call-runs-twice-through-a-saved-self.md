# 5.971: a keyed call ran twice through an object's saved reference to itself

**Found by** a model that checked a record of clients' requests.

**How it showed.** A client fetched a bank from its own table of payees, through a first-contact ticket, and made a keyed call. She repeated both steps, and it ran again.

**Cause.** An object's reference to itself takes on the gates of the call that it is serving, but a promise that was still pending did not. So the key had two owners, and the first reference would have outlasted the ticket.

**Fix.** In a call through a first-contact gate, a promise for an object of the same tenant takes those gates on if it settles on the called object.

**Test.** `a_pages_saved_reference_to_itself_has_its_first_contact_gate_whether_or_not_it_was_open`, in `access/putting_back.rs`.

**Cost.** One more promise for each such result.
