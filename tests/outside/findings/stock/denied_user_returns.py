"""A WebRTC user is denied after she has shown a second credential, which names her. `back`: she then checks with her first, which names nobody.
`many`: she has shown 18 other users' too. `plain`: neither. In the control her first credential names her as well."""
from rig.stock import *

def case(kind):
    with Fleet(relays=3) as fleet:
        mint = lambda *users: fleet.call("london", "paris", "--call", "the-call", *["--users", *users] * bool(users))
        first = mint(*(("mallory", "bob") if CONTROL else ()))
        a, b = connected(pair(*map(Ice, first)))
        a.ice, a.forgets = mint("mallory", "bob")[0]["ice"], 3600
        loop.run(8)
        if kind == "back":
            a.ice = first[0]["ice"]
            loop.run(8)
        if kind == "many":
            for n in range(18):
                a.ice = mint(f"u{n}", "bob")[0]["ice"]
                a.began = now()
                loop.run(0.5)
        assert min(a.heard(now() - 2), b.heard(now() - 2)) > 80, "the second credential does not work"
        fleet.run("deny", "--user", "mallory", "--wait")
        denied = now()
        loop.run(15)
        heard = [it.heard(denied + 1) for it in (a, b)]
        return any(heard), f"from 1 to 15 s after a confirmed denial, mallory got {heard[0]} packets and the other party {heard[1]}; the longest gap was {b.gap(denied):.1f} s"

main({it: lambda it=it: case(it) for it in ("plain", "back", "many")})
