# Three crates for the daemon

**The problem.** `daemon` had 20,700 lines and three jobs: the relay's process, the operator's tools, and the files that both read. Nothing kept them apart, and they had come to import each other in a circle.
The fuzzers' targets lived in `attack` and imported it, so the relay's stories could not be built without sockets, TLS and etcd's client.

| option | |
|---|---|
| Move only the fuzzers' targets | It gives the whole gain in build time, and leaves the circle |
| The tools beside the relay, with the admin API's client in a fourth crate | Not built. The tools also read a relay's settings and its stored directory, and the API's reports are the relay's own types |
| **`config`, then `daemon`, then `operator`; and `targets` above `attack`** | Chosen. The test of the layers now keeps the relay from importing the tools |

**What broke the circle.** The relay used three things of the tools'. The directory's preamble and record went down to `config`. An ephemeral relay's request to leave went to `daemon::registrar`.
Five methods had to leave their types, which now live in a lower crate. No behaviour changed.

**What it gains.** `cargo tree -p meshline-relay -e all` lists 157 crates, where it listed 303. Build times were not measured, since the machine was full.

**What it costs.** What was private to one crate is now public between three. `daemon` still re-exports `Problem`, `Listing`, `Config` and `secrets`, and the minter and the dashboard still import it for the admin API.

**Not done.** The nine `Fleet` classes of `tests/rig` are still nine. Their cases take minutes each on real processes, so a merge could not be checked in the time left.
