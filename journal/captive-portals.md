# Naming a captive portal

0.3.0 named the cause of a dead network after 31 to 36 s. The first fix named it once a call had run for 5 s, and ended the call if
most failed connections had got a reply that was no Noise message. A sync that backs off opens one connection, so under overload one
hostile peer could end it (found by reading, not run).

Each cell has 12 calls of the command against 24 listed addresses in a network namespace (4 without the portal). The portal
answered `HTTP/1.1 302` before or after it read the request.

| the app learns after | first fix (c176e69) | with probes (1113972) |
|---|---|---|
| portal, new phone | 5.0 to 5.4 s | 0.7 to 0.9 s |
| portal, `send` | 5.0 to 5.1 s | 0.5 to 0.7 s |
| portal, returning phone | 5.1 to 8.3 s | 1.7 to 6.7 s |
| all packets dropped, returning phone | 5.2 to 6.8 s | 5.0 to 5.4 s |

After a foreign reply, the client now connects to one further peer at a time, for as long as most replies are foreign. Twelve end the
call. A hostile peer therefore costs the honest ones one connection, and a third of a list of 24 cannot imitate a portal.

These options were reasoned about, not measured:

| option | why not |
|---|---|
| End a call at the first foreign reply | One hostile peer could refuse every sync over TCP. |
| Let a returning phone connect sooner | Silence is also what overload looks like, and a connection costs a node about five claims. |
| End a sync after 5 s of silence | Phones that wait out an overload all complete. The cause goes into a progress event instead. |
| Ask port 80 of a peer, which portals intercept | The operator has not offered that port to wallets. |

A proxy that accepts every connection and never answers still gets no name, because 24 hung nodes look the same.
