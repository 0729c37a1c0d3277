# If the router drops or polices the probes, every call at the site's floating addresses goes silent

Status: open.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

`probes.py filtered`, `probes.py policed`

Both relays ran, and clients could reach them. I disturbed only UDP 3479 through the router, for 6 s or more.

| at the router | longest silence at a floating address | at the relay's own address |
|---|---|---|
| all dropped | the whole time, at both addresses, in 5 runs of 5 | under 0.2 s |
| limited to 200 a second | 3.2 s to the whole time in 4 runs of 5; 0.5 s in the other | under 0.2 s |
| limited to 500 a second | 6.3 s, in one run | 0.24 s |
| half lost at random | 0.3, 0.3 and 1.4 s | 0.05, 0.1 and 0.25 s |

Calls came back when it ended. This follows from the lease, and may be the right price for "at most once". But the manual says only that addresses then "do not move". It also says that a router may turn the probes round in software, which is where routers police.
With all probes dropped **neither relay logged a line about it,** and `status` said `ready`, and both `holds 192.0.2.101` and `no relay is known to hold 192.0.2.101`. It did name the router.

**Fix:** say this in `floating-addresses.md` and `limits.md`, and log a lease that lapses. Letting a holder go on while its heir confirms directly that it has made no claim would remove it, but that changes the protocol, and I have not tried it.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/probes.py filtered`, `by-hand/probes.py policed`.
