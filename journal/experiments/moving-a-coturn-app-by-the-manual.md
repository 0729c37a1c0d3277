# Moving a coturn app to Meshline 0.3.0, by the manual

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

I typed the manual's commands on hosts that were network namespaces behind one Linux router: three sites of two relays (later three), a cell, the minting service, TURN with TLS, floating addresses, Prometheus and the dashboard. My own backend and page ran in Chromium and Firefox.
All figures are from the unchanged program, unless they say "patched". The machine was crowded (load average 50 to 145), so I report no gap under half a second as a fault.

**The main path works as written.** The three serious findings are all in floating addresses. Scripts are in `tests/outside/findings/by-hand`.

## Serious

- 1: [One wrong floating address keeps a whole site from starting again, even after it is mended](../bugs/floating/bug-one-wrong-address-kept-a-site-down.md)
- 2: [An upgrade still waits for browsers at floating addresses, and the site has no heir meanwhile](../bugs/floating/bug-an-upgrade-waited-for-idle-browsers.md)
- 3: [If the router drops or polices the probes, every call at the site's floating addresses goes silent](../bugs/floating/bug-dropped-probes-silenced-every-call.md)

## Wrong or missing words

| # | what I did | what it said | case |
|---|---|---|---|
| 4 | `plan` for 20,000 calls on two relays of **one core** at each site | "All 20000 calls fit, also after any single failure", exit 0. `sizing.md` allows about 390 callers a core, and 4,096 allocations a relay. A footnote says that CPU time needs `packets_per_s`, which `hosts` can't set. The first line should say "by bandwidth alone", and give callers for each lane | `words.py plan-cores` |
| 5 | `deploy.md`, and then `turn.md`'s `meshline fleet hosts --turn --unsigned-names` | Exit 0, writes `turn.secret`, and no relay gets TURN. It prints no warning, and `turn.md` has no steps for an existing fleet | `words.py turn-later` |
| 6 | A coturn backend on a fleet made with `--turn` alone; or a wrong secret | A bare 401. Nothing is in the log, `status` or `trace`, and there is no alert; one counter rises. This is the likeliest first mistake. Log the reason, at a limited rate (`core/turn/src/requests.rs`) | `words.py unsigned` |
| 7 | `MeshlineStoreOut` fired; the runbook says "Start that store" | Nothing says which. The alert, `status` and its JSON give only a count ("do not serve: 1", which reads like a store's number), and the proxies log nothing | `words.py which-store` |
| 8 | `privkey.pem` missing, or readable only by root | "cannot serve TLS with **fullchain.pem**: No such file", or "Permission denied" (`config/src/tcp.rs:68`). `deploy.md` also omits the `chown` for these two files | `words.py key-file` |
| 9 | A floating address of another network (a typing slip) | `publish --wait` and `status` exit with 0. `status` says "no relay is known to hold", the manual says to read the logs, and they never name it | `floating.py elsewhere` |
| 10 | Floating addresses as `relays` in `turn.md`'s snippet, which uses one host for UDP and TCP | TCP there gets no answer. ICE gathering was unfinished after 20 s in Chromium, and took 12.9 s in Firefox, against 0.16 s. An app without trickle stalls. Show both hosts in the snippet | |
| 11 | `enrol --token-file`, which the manual says to start at boot | It prints the token, so that goes to the system's journal, and the URL `http://0.0.0.0:9401` (`cli/src/enrol.rs:37`) | `words.py enrol-token` |
| 12 | `allow_peers = ["10.0.0.1"]`, as in coturn | "invalid IP address syntax". It wants `/32` | `words.py one-peer` |

Smaller:

- `fleet --help` and `enrol --help` leave `floating=` out of a line's syntax.
- The manual does not say that `fleet` rewrites `hosts`, and puts a line at its top.
- `sidecar.md` says that `GET /v1/parties` gives `why`, `edge` and `standbys`. It gives only each name's state.
- `MeshlineRelayDown` also goes pending for a relay drained on purpose.
- With two relays unplugged, the dashboard's list of failures named all six healthy ones too ("2 relays stopped hearing london/0").
- A start is said to take "a second or two" to get a lease. I saw 4.7 s to `/readyz` on a restart, and over 5 s for a new fleet.

## Files as people save them

I tried about 300 variants of `hosts`, `relay.toml`, the directory, key files, certificates, `calls.csv`, `sites.csv`, `rtt.csv` and a scenario. None crashed or hung. CRLF, a BOM, tabs, trailing spaces and blank lines gave the clean result, but for a signed directory at a relay, which is rightly refused. Other letter case was taken, or refused with the word named. The exceptions:

- A BOM in `fullchain.pem` drops the first certificate, and the error is "KeyMismatch" (`words.py pem-bom`). In `privkey.pem` it gives "no items found", under the other file's name. A trailing tab gives a list of byte values.
- Under the five headings, the row `london,paris,2,000` is read as **2 calls** (`words.py plan-comma`). Refuse a share such as `000`.
- `sites.csv` with semicolons or tabs says "there is no column "site"", and not that the separator is wrong.
- A bad `web=` or a floating address that is used twice is reported at a line of "the new directory", and not of `hosts`.

## What worked

- TURN by UDP and by TLS on 443 and 5349; `join` with video and messages; a room of three with a reload, two unplugged relays and a denial; the example SFU behind the sidecar, through a relay's death and the sidecar's restart; a Vite build.
- A killed relay cost TURN calls at its floating addresses 0.09 s, also with a default-deny firewall, strict `rp_filter` and forwarding on.
- Adding, draining, `leave`, `join --replace`, `relay --join`, denying, renewing a certificate, and changing the fleet secret with calls up.
- A cell's power cut was renewed by `enrol`. `trace` rightly blamed 8% loss on a downlink. No link in the manual is broken.

**Not tried:** the Debian package and systemd (I ran one relay as an ordinary user with the unit's capabilities; setting `RLIMIT_RTPRIO` was refused here), Docker, Grafana itself, hooks, IPv6 clients, `failOverTurn`, real delay, and load. TLS on 443 gave both browsers relayed addresses, but I carried packets over TLS only with coturn's client, on 5349.

## What would stop me from adopting it (for the next round)

1. **No failover for TURN on a public cloud or behind NAT,** or for clients on TCP and TLS. That was my reason to move.
2. No command that tests a deployment from outside: allocate at each URL, check the secret, the certificate and each heir's firewall.
3. `fleet` does not change an existing relay's `relay.toml`, and `join --replace` overwrites my edits. I need one source for the `[turn]` settings.
4. No list of who holds allocations, and no traffic for each user.
5. No sizing by cores or allocations in `plan`.
6. No alert for an expiring certificate, or for failing TURN credentials; no list of scrape targets for hosts that join.
7. No published package, image or npm module. The README's `npm install path` has no types, so strict TypeScript fails.
