# 6.61 `holders` lists a namesake's facet

**Found by** a model testing sharing and revocation. A page and a document had the same key. The page's list had the document's reader, so revoking all would cut a bystander off.

**Cause.** A facet is taken for that of every object that it is named after, whatever its type.

**A first fix** dropped such a facet if its restore loaded only a namesake. That hid real holders ([6.62](6.62-holders-drops-a-named-facet.md)), which is worse, and was undone.
Any method can load any object of its tenant, so no restore shows that a facet does not lead somewhere.
Take a chart's viewer, and one that differs only in a method which loads the page of its key. Until that method is called, the two have the same records and have done the same. The second must be listed, so the first is too.
A cure needs the program to declare what a facet's type is a facet of.

**Fix.** `.facet_of::<Viewer, Chart>()` declares it, and the declarations are followed through facets of facets. `holders` fails, with that advice, where it would have to guess.
The prototype failed for every undeclared namesake that the index did not tie to the object. That broke each program of 0.5.0 with an unopened viewer's ticket. So such a facet is first restored, and is listed if it loads the object.

**Tests.** `the_facet_of_a_namesake_is_no_holder`, `a_facet_of_a_facet_leads_where_that_one_does` and `holders_does_not_guess_where_a_namesakes_facet_leads`, in `durable/holders.rs`.

**Seen failing.** With every namesake taken for a holder again, the first and the third fail. The second passes, as it should: it guards against leaving a true holder out.
