//! Checks that the messages of the released program keep their meaning. The samples are in `tests/formats/messages`.

mod samples;

use self::samples::check;

#[test]
fn what_released_relays_and_callers_send_keeps_its_meaning() {
    check::<super::Envelope>("signals");
    check::<wire::access::Up>("up");
    check::<wire::access::Down>("down");
    check::<routing::Lsa>("link-state");
    check::<directory::Message>("directory");
}
