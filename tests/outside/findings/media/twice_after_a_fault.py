"""One relay is paused (`pause`) or cut off (`cut`), or its whole site is cut off (`site`), for 40 s. Its callers move, and
hang up meanwhile. With `with-mailbox`, that site has the mailbox. With `patient`, calls may end after the fault.
Control: no fault."""
from rig.relays import *
from rig import call_records


def story():
    # The first site has the mailbox, for which a hang-up waits a minute.
    sites = ["rome", "london", "paris"] if "site" in WORDS and "with-mailbox" not in WORDS else ["london", "paris", "rome"]
    fleet = Fleet([site for site in sites for _ in range(2)])
    pairs = [fleet.call("london", "paris") for _ in range(12)]
    until(lambda: all(party.hears(0) > 100 for pair in pairs for party in pair), 30, "media")
    heal, relay, since = lambda: None, fleet.relays["london/0"], time.time()
    if CONTROL:
        pass
    elif "pause" in WORDS:
        relay.send_signal(signal.SIGSTOP)
        heal = lambda: relay.send_signal(signal.SIGCONT)
    else:
        ips = "{ " + ", ".join(fleet.ip[it] for it in ["london/0", "london/1"][: 1 + ("site" in WORDS)]) + " }"
        heal = drop(f"ip saddr {ips} ip daddr != {ips}", f"ip daddr {ips} ip saddr != {ips}")
    time.sleep(8)
    until(lambda: all(party.hears(time.time() - 1) > 25 for pair in pairs for party in pair), 10, "media after the fault")
    [b.process.send_signal(signal.SIGINT) for _, b in pairs]
    have_ended = lambda: all(party.got("ended") for pair in pairs for party in pair)
    if not until(have_ended, 30) and "patient" not in WORDS:
        return True, "some parties had not ended 30 s after the hang-up"
    time.sleep(max(since + 40 - time.time(), 0))
    heal()
    until(have_ended, 40, "the ends")
    time.sleep(125)
    records = call_records.records(fleet.dir)
    wrong = [it for it in records if not it["is_complete"] or {party["ending"] for party in it["parties"]} != {"hung-up"}]
    return len(records) != len(pairs) or wrong, f"{len(records)} records of {len(pairs)} calls; {len(wrong)} do not end with the hang-up"


main(story)
