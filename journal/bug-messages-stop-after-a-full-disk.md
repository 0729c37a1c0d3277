# Messages stop both ways after a party's disk was full

Status: open.

**How it shows.** A party with a state file has its disk filled and freed four times, and is killed twice, while both parties send messages of up to 16 KiB. The cell is sound.
After its last restart no more messages pass either way. It ends unsettled 60 s after the hang-up, without up to 23 that were acknowledged for it.

That happened in 4 calls of 8 at `281af36`, and in none of 8 at `6d78640` or at `2cbbbe1`.

**Cause.** Not traced. It came with `ea74496` or `b5dfe44`.

**Test.** The story `state_files` of [the check from outside](../tests/outside/README.md), which has one such call, and so fails only now and then.
