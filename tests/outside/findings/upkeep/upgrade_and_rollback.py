"""From $V0_2_0 to this program and back and forth, one host at a time, and then a crash of all stores, while ringing calls talk. No loss may be reported.
Last come cold starts into the other version, and one with the proxies. Each may end in doubt, but all mail must still come, and a renewal must end the doubt."""
from rig.upkeep import *
RELEASED = os.environ["V0_2_0"]
def story(folder):
    fleet = Fleet(folder, RELEASED)
    for name in ("london/0", "london/1", "paris/0", "paris/1"):
        fleet.add(name)
    fleet.add_cell(0, "london"); fleet.write(); fleet.up(); time.sleep(2)
    files = [fleet.mint(f"call-{n}") for n in range(9)]
    senders, sent = [Party(a) for a, _ in files], 0
    def talk():
        nonlocal sent
        sent += 1
        for a in senders: a.write(send=f"message {sent}")
        need(until(lambda: all(a.acked() == sent for a in senders), 40), f"not acknowledged: {senders[0].events[-3:]}")
    talk()
    for program in (NEW, RELEASED, NEW):
        for name in fleet.stores() + ["london/0", "london/1"]:
            fleet.stop(name); fleet.up(name, program=program); talk()
    fleet.kill(*fleet.stores()); time.sleep(3); fleet.up(*fleet.stores(), program=NEW); talk()
    for a in senders: a.kill()
    receivers = [Party(b) for _, b in files[:6]]
    until(lambda: all(len(b.got()) == sent for b in receivers), 30)
    ends = [b.hang_up()["settled"] for b in receivers]
    warnings = sum(fleet.log(name).count("may have lost mail") + fleet.log(name).count("were replaced") for name in fleet.hosts)
    for name in ("paris/0", "paris/1"):  # Only new relays take a renewal.
        fleet.stop(name); fleet.up(name, program=NEW)
    renewed = []
    for (_, b), (program, proxies) in zip(files[6:], [(RELEASED, []), (NEW, []), (NEW, ["london/0", "london/1"])]):
        fleet.kill(*proxies, *fleet.stores()); time.sleep(3); fleet.up(*proxies, *fleet.stores(), program=program)
        receivers.append(Party(b)); until(lambda: len(receivers[-1].got()) == sent, 30)
        fleet.renew()
        later = Party(fleet.mint(f"later-{len(renewed)}", program=NEW)[0]); later.write(send="hello")
        renewed.append(bool(until(later.acked, 40)))
    got = [len(b.got()) for b in receivers]
    return warnings or not all(ends) or min(got) < sent or not all(renewed), f"{sent} sent, got {got}, settled {ends}, {warnings} warnings; acknowledged after each renewal: {renewed}"
main(story)
