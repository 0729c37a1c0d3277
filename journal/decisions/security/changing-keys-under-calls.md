# Changing keys under calls

*Written at `ef17f0a`, with figures from working copies of that time.*

**The problem.** Three kinds of key must change with no call harmed, and files reach 8,400 hosts at different times.

**A relay's key.** The directory lists one key for a relay, and peers drop their trunk when it changes, which calls
would feel as a crash. The options, of which only the last was built:

- Two keys for each relay in the directory. Every handshake, signature and credential would have to try both.
- Drain when the key file alone changes. Then a wrong file, copied everywhere, would empty the fleet.
- Drain when the key file and the relay's own copy of the directory change together, and then start a fresh machine
  in the same process. Either change alone is a bad reload, and is rejected. The pure layers know nothing of it.

**The fleet secret** has an overlap: the first seals, and all open. That was not enough. Edges sealed a ticket only when
a call's route changed, so a long call would have kept a ticket that nobody could open, and found out only when its edge
died. This came out in writing the runbook. Edges now seal every ticket again after the secrets change.

**The issuer** has an overlap too, but a caller shows its token to every new standby and has no way to get another. So an
old issuer must stay listed until its calls have ended, not only until its tokens have expired.

**Noticing files.** They are looked at twice a second, and read only after two looks agree, because a directory cut off
between two sites is valid and would remove the rest of the world.

`crates/runtime/cli/tests/fleet/changes.rs` makes each change under a call on real processes. No packet is lost when a relay's key
or the issuer changes, and a call from before a change of fleet secret resumes from its ticket when its edge is killed.
