# 6.193: a viewer's facet puts her role on other tickets for its name

**Found by** a model that read `Whose::of`. A host hands out a narrowed reference with no ticket behind it. Its holder has a facet of it minted with `mint_for`. An unlimited ticket for that name then could not edit.

**Cause.** A facet is known for its sharer's by the gates of her grants, and she had none. So it became its name's instance, with her role on the reference that it holds.

**Fix.** If a call has no grant, an object that holds a reference with one of its roles is refused, with the advice to use `mint`. It cannot be taken for hers, since all who have a role share its gate, and a document must not get a second instance.

**Test.** `a_viewers_facet_does_not_narrow_other_tickets_for_its_name`.
