# 11.924: after a proxy's restart, pages lost a relay's guest for a minute

**Found by** a model testing the clients and connectors.

**How it showed.** Of 300 pages, 88 broke when nginx restarted.

**Cause.** A closed WebSocket kept its path for 60 s, and all pages had the proxy's address, which got half of the paths.

**Fix.** A path ends within a second of its WebSocket. WebSockets from a private or loopback address are taken for a proxy's, and can have all but a sixty-fifth of the paths.

Letting a host's quietest path give way to its newest would need no word from the sockets, but one stranger behind the proxy could then push live pages out.

**Test.** `a_proxys_pages_get_nearly_all_paths_and_give_them_up_as_their_sockets_close`.

**Cost.** A stranger behind the proxy can take nearly all of a guest's paths, where she could take half.
