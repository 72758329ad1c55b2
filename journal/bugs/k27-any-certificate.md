# K27: `wss://` accepts any certificate, and the manual did not say so

Found by a model that read the journal of release 0.5.0 and wrote none of the code.

**What an interceptor gets.** TLS is only the carrier. Inside it, Noise proves the entry's listed key, and claims are signed. Whoever ends TLS sees and can drop what any router can on the wallet's other carriers, which have no TLS.

| option | result |
|---|---|
| Verify against bundled roots | Wallets behind an inspecting proxy, with a wrong clock or in an old app lose their only carrier. |
| Verify against the platform's roots | The same where the proxy's root is not installed for the app, and Android needs a Java context. |
| Verify, and continue after a failure | An interceptor gains the same as now, for more code. |
| **Keep it, and state it** | Chosen: a check would add refusals, and protect no tip, payment or key. |

**Fix.** The manual now says so, and that browsers do check: an expired certificate stops only them, so no native wallet shows it.
