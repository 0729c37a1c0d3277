# Idle lanes keep bandwidth that a dead sibling's calls need

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** In a full site of two small relays with eight lanes, 2 of 6 calls lost their video for good when one died. With one lane none did.

**Cause.** By reading: each lane is taken to use at least half of an even share, while the leader books the whole relay.

**Tried.** Nothing. Lanes could declare their true use once the relay seems full.

**Test.** Expected to fail: `load/idle_lanes.py eight`.
