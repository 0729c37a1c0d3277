# Someone on the path could forge the votes that confirm a change

Status: mended.

**Found by** reading. SECURITY.md named it in 0.3.0.

**How it showed.** A command took any answer from a relay's admin URL for that relay's vote. Through a proxy that altered the answers, `publish` exited with 0. So a denial could be reported as confirmed, though no relay had it.

**Cause.** Votes hold no secret, so they had stayed on plain HTTP.

**Fix.** The request has a random challenge in a header, and the relay signs that and its answer with its key for link state. Beyond loopback, a command counts a vote only with a signature by a key that the operator's directory or the fleet's lists for that relay.
Without one it asks again by TLS, which the relay's admin token proves. Relays have had that since 0.2.1.
Proof is demanded once the directory records, as `voters.sign`, that a command has had signed votes from all voters, and no unsigned one.
At first it was always demanded. But a relay of 0.2.0 has neither kind, so the new commands could not have published while such a fleet was upgraded.

| option | why not |
|---|---|
| take an unsigned vote from an older relay | anyone could strip the signature |
| only signatures, once all relays sign | after going back to 0.3.0, no command could publish |
| only TLS | nothing could be published while the admin secret is replaced, or from a folder that lacks it |

**Cost.** Two headers, and one signature for each vote. A relay that then goes back to 0.2.1 or 0.3.0 is asked twice, and only from a folder that has the present `admin.key`, or through a tunnel. One of 0.2.0 needs a tunnel, or its own version's commands.
While proof was always demanded, the new commands published to three relays of 0.3.0 beyond loopback by TLS.

**What is left.** Whoever strips the signatures from the very first change keeps the fleet from demanding them. Someone on the path can still hold votes back, or refuse a connection, which `deny --wait` takes for a stopped relay. The relay at the far end of a tunnel is believed about its neighbours' votes.

**Test.** `a_vote_from_another_host_counts_only_if_it_is_signed_or_comes_by_tls` (fleet).
