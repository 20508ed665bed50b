# Suspects in saved state

Two models read the journal and the manual for faults that the README did not list. These were about saved objects and values.

| Suspect | Verdict |
|---|---|
| The derive misses a generic type's own `Deserialize`. | Real, and fixed: [5.58](bugs/5.58-generic-deserialize-skipped.md). |
| A true infinity is refused beside an ignored wide number. | Real, and fixed: [5.59](bugs/5.59-true-infinity-refused.md). |
| An async method passes on what a panic undid. | Real, and fixed in part: [3.37](bugs/3.37-async-method-hears-undone-change.md). An innocent one's `Failed` says that its changes stand, so that is no wrong answer. |
| Two instances of one object live at once. | Real, and open: [6.65](bugs/6.65-two-instances.md). |
| A holder with a silent node delays others' replies by 5 s. | The wait went with [3.30](bugs/3.30-confirmed-alarm-never-rings.md). |
| One holder can take all of an object's 100,000 alarms. | True, by reading. The limit is the object's, and no promise shares it out. Its method decides who may set one, as it does for a table's rows. |
| The list of failed posts has no limit but its 90 days. | True, by reading. Those days are promised, and saved state has no quota either. |
| A stop ends an async transfer between its steps. | True, by reading. No promise makes two steps one, and a post does. |
