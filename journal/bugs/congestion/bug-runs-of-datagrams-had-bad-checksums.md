# On a host that does NAT with no checksum offload, every run of datagrams was lost

Status: mended

**Found by** a tester, whose browsers connected through the relays in only 2 calls of 8, and through coturn in all.

**How it showed.** A relay sends its datagrams for one peer as a run (GSO). Chromium's DTLS flights are two datagrams, and a key press ends with three, so both make runs.
Nine key presses lost 25 to 28 packets, among them the digit's end. Video froze for 7 to 8 s of 12, and 894 packets on trunks had bad checksums too. No counter showed it. 0.2.0 did the same.

**Cause.** On Linux 7.3, each datagram of a run leaves with a wrong checksum if the same host rewrites it by NAT and the device computes no checksums.
A script without Meshline lost 3 of 3 in that case, and none in the other seven mixes of NAT, offload and runs. The sender expected such a device to refuse a run with EIO, as older kernels do.
Probes go singly, so the link looked sound. The first guess was two bugs, one in TURN and one in the dating of key presses.

| option | verdict |
|---|---|
| At the start, ask the device that has the socket's address, or the default route | Tried: 6 calls of 6 connected, twice, and no packet of a key was lost. But the route chooses the device, and a tunnel that comes up later would lose runs as before |
| No runs if any device lacks offload | A tunnel for management would cost every trunk its runs. Six datagrams in a run cost 480 ns each, and 2,040 singly |
| Also ask whether the host does NAT | It needs rights that a relay does not have |
| **No runs to the prefixes of routes by such a device, following the kernel's changes** | Taken. On a usual host the list is empty, and costs one read of a lock for each batch |

If the routes can't be read, no runs are sent, and the log says so. A device that claims offload, above one that has none, is not seen. No other kernel was tried.

**Test.** `datagrams_go_singly_only_by_a_device_that_computes_no_checksums`.
