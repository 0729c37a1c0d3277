"""As two_versions.py mixed-false-loss, with just ONE earlier store ($BEFORE, or the variable that OLDV names). The case is its role. Control: it has this version."""
from two_versions import *
def run(role):
    with Fleet() as f:
        unfit, host, old = f.stores; earlier = dict(zip(["unfit", "host", "old"], f.stores))[role]
        start = lambda *names: [f.start(it, program=os.environ[os.environ.get("OLDV", "BEFORE")] if it == earlier and not CONTROL else None) for it in names]
        start(*f.address); need(f.serving(), "no start"); time.sleep(2.1); cp(f.data(old), f.folder / "backup"); mail = leave_mail(f); time.sleep(5)
        f.kill(*f.stores); cp(f.folder / "backup", f.data(old))
        with port_taken(f, unfit): start(*f.stores); time.sleep(10)
        need(f.serving(None, 90), "the cell did not return"); got = collect(f, *mail)
        return got != (3, [], True), f"told by: {[it for it in f.stores if 'may have lost' in f.log(it)]}; messages, errors, settled: {got}"
main({it: lambda it=it: run(it) for it in ("unfit", "host", "old")})
