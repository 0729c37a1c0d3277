# `connect` altered messages that were not UTF-8

Status: mended

**Found by** a tester.

**How it showed.** The C library sent `08 96 01` and `08 c8 01`. Both came out of `connect` as the same text, and were called delivered. It was reproduced at `857a11e`.

**Cause.** `connect` printed a body with `from_utf8_lossy`.

**Fix.** Such a body is printed as `body_base64`, and `send_base64` sends any bytes. Input that is not exactly one message gives an error.

**Cost.** A `control` event may have no `body`.

**Tests.** `any_bytes_go_between_connect_rust_and_c_unchanged` and `connect_sends_nothing_in_place_of_a_message_that_it_can_not_read` (lab).
