# Link state fed on itself, and a short pause left a half-idle fleet collapsed

Status: mended

**How it showed.** 96 relays in 32 sites kept their cores 45% busy. Half of the sites were stopped for 3 s. Afterwards the cores stayed full for good,
with ten times the link state, extra leaders and lost media. Merely starting 48 sites on a few cores did the same.

**Cause.** A relay that waits for a core looks silent, which is news, and every LSA costs every other leader a signature check, which makes them later still.
Three things kept that loop going. The throttle allowed 16 times the quiet rate for ever. Detours and replays copied each LSA, and each copy's signature was checked.
And an LSA that had only been overtaken was answered with `Outdated`, which made its author publish again.

**Fix.** The throttle backs off, as in RFC 4222 (`relay/leader/throttle.rs`): its gap grows by half while news keeps coming, up to the quiet gap, and halves with each LSA that has none.
A copy is dropped before its signature is checked. A site is told `Outdated` at most four times a second, and ignores one that is not beyond its own last LSA.
Above 40 sites the quiet gap varies by a fifth, so that leaders no longer refresh in step.

**What it cost.** In a storm, news can wait for a whole quiet gap: a second, or about 3.5 s with 140 sites. Gateways' detours carry the calls meanwhile.
The first four LSAs after a calm go as promptly as before.

**Test.** `link_state_backs_off_while_late_hosts_make_news_without_end` in `sim/tests/recovery`: 23,953 datagrams of link state a second before, and 4,498 after.
The simulator does not charge for signatures, so the collapse itself shows only on real processes. There 114 relays in 38 sites, on a loaded machine whose cores they kept over 80% busy,
had half of their sites stopped for 3 s. In 2 runs of 2 the loss ended, after 8 and 11 s, and link state fell to 1.4 times its earlier rate.

Other messages [kept the same loop going](../congestion/bug-late-hosts-kept-each-other-late.md), and were found later.

A collapse of a thousand relays ([a-thousand-relays](../../experiments/a-thousand-relays.md)) had the same signs. That run has not been repeated.
