# On AF_XDP in a time namespace, WebRTC calls were silent

Status: mended

**Found by** a tester.

**How it showed.** A relay with `device` ran under `unshare --time`, with its clock 100 s ahead of the host's or 100 s behind. Six ICE clients got no packet in 40 s, though the relay said that it was ready.
On sockets, or with no offset, they got their media. Library callers did on AF_XDP too, because their datagrams carry their own time. A container that was restored from a checkpoint has such an offset.

**Cause.** The XDP program stamps each frame with `bpf_ktime_get_boot_ns`, which is the host's clock. The lane compared that with `CLOCK_BOOTTIME`, which includes the namespace's offset. So every arrival was wrong by the offset.

**Fix** (`net/src/xdp/clock.rs`). The lane reads `/proc/self/timens_offsets` once, and adds the offset to each stamp. Without `/proc` it takes the offset to be zero.

**Test.** `arrivals_are_dated_rightly_in_a_time_namespace`, which needs root.
