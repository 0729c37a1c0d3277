# TURN passed on the copies of a data channel in DTLS 1.3

Status: mended

**Found by** a tester.

**How it showed.** An uplink copied each packet of a TURN client. With Chromium at both ends, every record of a data channel came twice. DTLS rejected them.

**Cause.** `is_dtls_data` knew only the header of DTLS 1.0 and 1.2.

**Fix.** It also knows that of 1.3, with its length, as browsers send it.

**Tests.** `a_copy_of_a_data_channels_packet_is_dropped`, and `stock/dtls13.py`.
