# Rates, not classes

A token used to name one of two classes, and 1.5 Mbit/s was built into prices, key frames and the policer. A call could not turn its
camera on, and a sender whose video was being shed was only told yes or no. Now a token gives a limit, each direction has a reserved rate, and
the edge tells the sender a rate.

## An increase is a second admission

In `changing-rates`, 150 audio calls on one link ask for 2.5 Mbit/s. By arithmetic about 15 fit on the route that they have, and the
scenario wants 30. So an increase goes through the same planner and the same site leaders as a new call, with credit for what the leg holds, and may
move the call. That admits 52 or 53. It also gives way to admitted calls after a failure, as new calls do, with no rule of its own.

## Both directions or neither

| option | why not, or why |
|---|---|
| Each party asks alone, and keeps what it gets | Calls from X to Y hold one direction while calls from Y to X hold the other. When many ask at once, a link fills with halves that wait for each other for ever |
| The same, but give it back after a timeout | The parties need a protocol of their own to agree, and calls that ask in step can fail in step again and again |
| **Party A's edge asks for both, as at admission** | One request at each site leader. It costs two optional fields in `Hello` |

The first two were rejected by reasoning, and not built. A one-way increase needs none of this, and is what WebRTC parties use.

## Prices

The reservation table sums streams and their rates, and prices the sum: 86 kbit/s for audio, and 1.086 times the video plus 25 kbit/s. That is
the old 1,740 at 1.5 Mbit/s, so old worlds admit the same calls. A link keeps free what its *average* stream's key frame needs, or the new stream's if
that is larger. The largest would be safer, but a sum can't give it back when a call leaves.

## What went wrong

- A party that restarts without its ticket is admitted on the other edge's word. At first that would have given it any rate that it asked for. The other edge now says
  what the party held, and the rest is an ordinary increase.
- The first test of modelled calls ran the scenario with eight times the calls and a sample. It failed on refusals: before a fault the simulator places some calls
  again in order to measure them, and cameras had by then taken all capacity. That is also true of real callers. **Increases and new calls compete as equals**,
  and nothing is kept back for new audio calls.
