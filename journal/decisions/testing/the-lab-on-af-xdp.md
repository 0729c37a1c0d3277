# The lab on AF_XDP

**The problem.** `bench peak` had never run on AF_XDP. The lab lives in 127/8 on loopback, and a relay rightly takes no frame from such an address off a device.

| option | why, or why not |
|---|---|
| let relays use 127/8 on a device | it weakens the product for a test |
| give the lab another address plan | admin ports and stores that are not on loopback need tokens and TLS, and the plan is in many files |
| **a wrapper for `--relays`** | no change to the lab or the relay |

`scripts/relay-on-xdp` gives each pinned relay a namespace and a veth. Stateless nftables rules move its frames between that and the lab's loopback, and show it its callers in 10/8.
The lab receives on its own cores, by RPS.

**Limits.** Trunks use the socket, since the signed directory has their addresses in 127/8. In `two-crash-webrtc`, 98% of datagrams went by AF_XDP, but a transit relay would use none.
The veth's receiving is done by the callers' threads, so these runs say how calls survive, and not [what a call costs](../speed/a-fair-rig-over-veth.md).

**Results,** one run each, on eight cores of a busy machine. Most rows have still not been run.

| row | calls | usable of those hit, % | verdict |
|---|---|---|---|
| `two-crash-webrtc` | 896 | 100 | met |
| `two-crash-video` | 629 | 100 | met |
| `two-crash-webrtc-video` | 552 | 98.4 | missed |
| `two-crash`, `two-pause`, `lone-hiccup`, `one-double` | | | invalid: the callers fell behind |

The callers' threads now also pay for the rules and the veth, and a row gives them no more cores for that.

**What did not work.** `ether daddr set` matches no frame on loopback, so the rules write raw bytes.
