//! The kinds of party that a crowd has.

use std::cell::RefCell;
use std::net::SocketAddr;

use wire::prefetch::Pass;
use wire::{Instant, Outbox};

use crate::browser::Browser;
use crate::callers::Library;
use crate::parties::{Moves, Phone, State};
use crate::talk::Said;

thread_local! {
/// The working memory that a thread lends to each of the library's callers, so that it stays in the cache.
static BUFFERS: RefCell<caller::Buffers> = RefCell::default();
}

pub enum Party {
    Library(Box<Library>),
    Browser(Browser),
    /// One that is [embedded](wire::embedded) in its edge, as TURN's are. It has no datagrams and no timers.
    Embedded(State),
    /// One whose call was not admitted.
    Gone,
}

impl Party {
    /// Its changes of edge, if it can have any.
    pub fn moves(&self) -> Option<&Moves> {
        match self {
            Self::Library(it) => Some(&it.moves),
            Self::Browser(it) => Some(&it.moves),
            Self::Embedded(_) | Self::Gone => None,
        }
    }
}

impl Phone for Party {
    fn state(&self) -> State {
        match self {
            Self::Library(it) => it.state(),
            Self::Browser(it) => it.state(),
            Self::Embedded(state) => *state,
            Self::Gone => State::Over,
        }
    }

    fn is_stock(&self) -> bool {
        matches!(self, Self::Browser(_))
    }

    fn prefetch(&self, pass: Pass) {
        if let Self::Library(it) = self
            && let Some(pass) = pass.follow(&**it)
        {
            it.prefetch(pass);
        }
    }

    fn say(&mut self, now: Instant, said: Said, out: &mut Outbox) {
        match self {
            Self::Library(it) => it.say(now, said, out),
            Self::Browser(it) => it.say(now, said, out),
            Self::Embedded(_) | Self::Gone => {}
        }
    }

    fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8], hear: impl FnMut(&[u8])) {
        match self {
            Self::Library(it) => BUFFERS.with_borrow_mut(|buffers| {
                it.caller.swap_buffers(buffers);
                it.receive(now, from, datagram, hear);
                it.caller.swap_buffers(buffers);
            }),
            Self::Browser(it) => it.receive(now, from, datagram, hear),
            Self::Embedded(_) | Self::Gone => {}
        }
    }

    fn advance(&mut self, now: Instant, out: &mut Outbox) -> Instant {
        match self {
            Self::Library(it) => it.advance(now, out),
            Self::Browser(it) => it.advance(now, out),
            Self::Embedded(_) | Self::Gone => Instant::NEVER,
        }
    }
}
