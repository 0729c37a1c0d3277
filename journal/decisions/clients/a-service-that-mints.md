# A service that mints

Code: `crates/runtime/minter`.

**The problem.** A backend had to copy 172 lines that repeat the relays' hashing and a binary format, follow the directory, and choose each party's home unaided. Each new field, such as `spares` or `first_exp`, needed a change in every backend. No example renewed a credential.

**The choice** is an HTTP service in the one program. A library for each language would have the same copies, only ours. `meshline mint` runs the same code, but avoids no relay and checks no denial, since it has only a file that may be old.
The two examples stay, because released documents point to them, and they test the format with other people's libraries.

## Relays that are out of service

Relays work out a call's edges from its name, and a ufrag does not list them. These shares are computed, for sites of 60 with two thirds stopped. Only the last option was built.

| option | parties with no running relay at home | why not |
|---|---|---|
| name the first four, as backends do | 20% | |
| leave the stopped ones out | 20% | it only saves the time to dial them |
| name the running ones among the first eight | 3% | beyond eight, a relay takes a WebRTC party for a stray. Such calls would also depend on the rarely used rules for displaced candidates |
| **draw the call's name again** until both parties have two running relays at home, 64 times at most, and leave the others out | none in 10²⁸ | an app can't choose the name |

No relay changes, so this works with a fleet of `61ee3f41`. One stopped relay causes no second draw. A renewal keeps its name, and can only leave relays out.

The service's view can be wrong, as behind a firewall. Taking every silent relay for stopped would then send all calls to the few that it can reach. So:

- A relay that has never answered or refused a connection counts as running, [unless another of its site has](../../bugs/failover/bug-a-new-minter-trusted-silent-hosts.md).
- A home moves only to a neighbour that the directory lists, by the relays' own rule.
- A credential that would have under two edges, or none at home, names them all. One that would have one at home names its siblings too.

## The directory

A copy on disk may be old, and [an old directory mints wrongly](../../bugs/directory/bug-a-backend-is-given-an-old-directory.md). So nothing is minted until a ready relay has been asked.
After that the service goes on with what it has if it reaches none: relays enforce denials themselves, and refusing would stop all new calls for a fault of the admin network.

A former issuer's token is not renewed. A backend may pass on whatever a client sends, and a thief of the old key would get new tokens that way.

## Speed

`meshline mint` signed each token, then parsed and signed it again for each added claim. It now builds the claims first, so a call takes four signatures where it took six or eight.

The aim is 5,000 calls a second on one core. `meshline bench minter` asks over HTTP, with 140 sites of 60 relays, so each answer names 46 relays.
The guess was that signatures would be most of the cost, and that a release build on a quiet machine would be much faster than a test build on a busy one. Both were wrong.

| on a quiet AMD EPYC, three runs each | calls a second |
|---|---|
| at first | 2,529, 3,067 and 3,356 |
| with the three changes below | 4,963, 4,966 and 5,016 |

They were timed only together. These shares of the service's time are from a profile before them:

| cost | share | change |
|---|---|---|
| Ed25519, half of it to derive the key pair again for each signature | 27% | the issuer keeps its key pair, and writes the JWT itself |
| distances to every site, and twice to every cell | about 15% | dot products with unit vectors; once for each cell |
| sorting a site's 60 relays, twelve times | about 11% | a heap |

After that the profile is flat: signatures take 25%, the kernel 17%, and listing and writing the relays about 25%. Keeping each relay's JSON ready might save half of the last, and was not built.
Then spares lost their `web` URLs, which no client reads, and a site whose relays all run is no longer ranked for the draw. Three runs in turn on busy cores gave 155 to 211 µs a call, against 175 to 214, so no gain is shown.

With 500 connections opened at once against a saturated service, the slowest 1% of requests took 3 s. The cause was not sought.
