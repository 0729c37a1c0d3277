//! A party dies, and comes back remembering nothing.

use siege::{World, address, directory};
use wire::{Class, Span};

use crate::ms;

#[test]
fn a_party_without_its_ticket_is_soon_heard_again_wherever_the_two_had_moved() {
    for (party, moves) in [0, 1].into_iter().flat_map(|party| (0..3).map(move |moves| (party, moves))) {
        let mut world = World::new(directory(&[4, 4], 100.0));
        let credentials = world.mint(Class::Audio, [0, 1]);
        let phones = credentials.each_ref().map(|credential| world.join(credential, Class::Audio));
        for rank in 0..moves {
            world.run(Span::from_secs(1));
            credentials.iter().for_each(|credential| world.pause(address(credential.edges[rank].id)));
        }
        world.run(Span::from_secs(1));
        credentials.iter().flat_map(|it| &it.edges).for_each(|edge| world.wake(address(edge.id)));
        world.run(ms(2_500));

        world.kill(phones[party]);
        world.phone(phones[1 - party]).longest_gap = Span::ZERO;
        let reborn = world.join(&credentials[party], Class::Audio);
        world.run(Span::from_secs(1));
        assert!(world.phone(reborn).placement.is_some(), "party {party}, after {moves} moves");
        assert!(world.phone(phones[1 - party]).longest_gap < ms(300), "party {party}, after {moves} moves");
    }
}
