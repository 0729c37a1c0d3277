"""From $RELEASED to this program and back and forth, one host at a time, and then a crash of all stores, while ringing calls talk. No loss may be reported."""
from rig import *
RELEASED = os.environ["RELEASED"]
def story(folder):
    fleet = Fleet(folder, RELEASED)
    for name in ("london/0", "london/1", "paris/0", "paris/1"):
        fleet.add(name)
    fleet.add_cell(0, "london"); fleet.write(); fleet.up(); time.sleep(2)
    files = [fleet.mint(f"call-{n}") for n in range(6)]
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
    receivers = [Party(b) for _, b in files]
    until(lambda: all(len(b.got()) == sent for b in receivers), 30)
    ends = [b.hang_up()["settled"] for b in receivers]
    warnings = sum(fleet.log(name).count("may have lost mail") + fleet.log(name).count("were replaced") for name in fleet.hosts)
    got = [len(b.got()) for b in receivers]
    return warnings or not all(ends) or min(got) < sent, f"{sent} sent, got {got}, settled {ends}, {warnings} warnings"
main(story)
