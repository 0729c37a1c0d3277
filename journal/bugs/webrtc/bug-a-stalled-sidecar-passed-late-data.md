# A stalled sidecar passed on a data channel's packets late

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.


**How it showed.** After three pauses of 0.9 s, about 70 DTLS records came up to 0.92 s old. No audio did.

**Cause.** All DTLS could wait for a second, though only its handshake has no deadline.

**Fix.** Only a datagram that begins with a handshake record may. A flight that begins otherwise and meets a stall is sent again by DTLS itself.

**Tests.** `nor_does_it_pass_on_a_data_channels_record`, in `crates/testing/attack/tests/sidecar/faults.rs`. The case is `sidecar/sidecar_cases.py late-data`.
