//! Audio that costs more than its reservation.

use meshline_turn::Rules;
use wire::Span;

use super::connection::*;
use super::{AUDIO, Conversation, Flow};
use crate::client::CHANNEL;
use crate::world::World;

/// How many calls with packets of so many `bytes` a link of 0.5 Mbit/s admits, if one comes every second to an empty fleet.
fn admitted(bytes: usize) -> usize {
    let (mut world, mut calls) = (World::new(0.5, Rules::default()), Vec::<Conversation>::new());
    // One way is left, by Paris.
    world.cut.insert(FIRST.map(|it| it.site));
    world.run(Span::from_secs(3));
    for number in 0..6 {
        let [mut a, mut b] = FIRST.map(|server| allocate(&mut world, &format!("user {number}"), server));
        if a.bind(&mut world, CHANNEL, b.relayed).is_err() {
            break;
        }
        b.bind(&mut world, CHANNEL, a.relayed).unwrap();
        calls.push(Conversation { parties: [a, b], sent: Vec::new() });
        for _ in 0..50 {
            calls.iter_mut().for_each(|it| it.say(&mut world, Flow { bytes, ..AUDIO }));
            world.run(Span::from_millis(20));
        }
    }
    calls.len()
}

/// Packets of 230 bytes cost 129 kbit/s, about as much as Firefox's audio with its reports.
#[test]
fn new_calls_leave_room_for_rich_audio_from_its_first_second() {
    assert_eq!([100, 230].map(admitted), [5, 3]);
}
