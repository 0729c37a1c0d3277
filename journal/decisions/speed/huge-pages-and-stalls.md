# Huge pages and stalls

*Written at `b0a350d`, with figures from working copies of that time.*

**The problem.** `big-relay.toml` with 12,000 calls had gaps of 4.8 s while the machine was 64% idle. The costliest
function in the profile was the kernel's `clear_page_erms`, at about two cores.

**The cause.** The allocator, mimalloc, had been brought in for the simulator, and asks for transparent huge pages.
Touching one for the first time clears 2 MB with the thread stopped. In a fresh virtual machine the host must
probably also find each of its 512 small pages; we did not time a single fault. Trunks then fall silent, frames are
kept and replayed, which takes more memory, which stops the thread again.

**The options,** one run each on a quiet machine of 32 cores, the same program with `MIMALLOC_ALLOW_THP` set either way:

| | huge pages | small pages |
|---|---|---|
| `steady.toml` for 16 s: usable calls | 56% | all that `[expect]` asks |
| its longest gap | 1,397 ms | 59 ms |
| the emulator's worst lateness | 463 ms | 16 ms |
| `big-relay.toml` with 12,000 calls: refused | 5,461 | 0 |
| its longest gap | 6,015 ms | 229 ms |

Huge pages do not always stall: four earlier runs of `steady.toml` with them, on another such machine, had longest gaps of
46 to 103 ms. They spare the processor some address translation, which we did not measure apart from the noise.

**The choice.** Every command but `sim` turns them off for itself and its children (`PR_SET_THP_DISABLE`). The
allocator's own switch would not do, since it only stops asking, and many systems give huge pages unasked.
Touching a reserve at the start was set aside: it would move the stall to each restart.

**A wrong guess.** The lab used to fork itself to restart a relay, and the first stall came at just that moment. Ending
the fork was right, but the stalls stayed.
