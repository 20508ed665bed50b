# Looking names up

## The problem

A resolver in Rust asked all servers at once and believed the first "no such name", so names that every other program resolved failed. It allowed 16 look-ups, each for all of a contact's names in turn.
So 16 contacts with a silent nameserver blocked every name, a keeper's too, and an address beside such a name was never dialled.

## The options

| Option | For | Against |
|---|---|---|
| Set that resolver to ask in order | A look-up is cheap, and can be cancelled. | It would still differ from the C library in search order, `nsswitch.conf` and mDNS. |
| **The C library, a thread for each name** | A name means the same to every program. A large dependency goes. | A look-up cannot be cancelled, so threads must be limited. |

Any limit can be filled by a stranger, so the room is shared by rank: the operator's names need none, a link's first name may take all of it, and retries and further names take half.
With that, 160 contacts of eight dead names each hold up no other name, and 1,600 contacts hold up no keeper's.

No round of dialling waits for a look-up. It uses what is known, and a new address starts another round. Datagrams to an address that has never answered were rationed by the link's round, which would have
passed over an address that came late. They are now counted for each address.

## Left

While 1,024 first look-ups are stuck, a stranger's good name waits for room.
