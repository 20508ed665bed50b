# 7.44: polite senders fill the budget through facets

**Found by** a model testing the core under load.

**How it showed.** Eighty tenants each sent 6,000 one-way messages through a facet of a slow document, and awaited `ready()`. About a third of the accepted messages were lost. Without facets all arrived.

**Cause.** A lane's window counts about 270 bytes for such a forward, and the budget 2,304. So some 55 lanes fill the tenant's 512 MiB, and `admit_method` breaks sessions.

**Fix.** A caller's window for one-way forwards shrinks as her facet's tenant runs out of room for running methods, by count or by bytes. From half full it is 16 KiB, and from three quarters it is one message. Her later messages wait, so `ready()` does.
That also cures one polite sender who lost her session at a low `running_methods`.

**What failed.**

| Option | Result |
|---|---|
| Count a forward's 2,304 bytes in its window | 35 references still broke, since a forward to an idle target passes the window. |
| Make the message wait for room to run | Not tried. It would be a wait that the search for rings cannot see. |
| Only the window of 16 KiB | The script passed. But by arithmetic 1,700 callers would fill the budget, or ten a quota of 400. |

**Cost.** While a tenant is half full, a caller's one-way forwards go about 60 at a time, and one-way long polls hold up her later messages. Each caller still takes up to two running methods, so enough callers reach the quota.

**Test.** `ready_waits_before_forwards_use_up_their_facet_s_room_to_run`.
