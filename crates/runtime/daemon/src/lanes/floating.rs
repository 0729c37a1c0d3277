//! A lane's part in the relay's floating addresses.

use std::io;

use super::Lane;
use crate::floating::Feed;

impl Lane {
    /// Readies its sockets for floating addresses, of which it will hear by this `feed`. Each `is_foreign` unless it is
    /// of loopback, as in the lab.
    pub(crate) fn serve_floating(&mut self, feed: Feed, is_foreign: bool) -> io::Result<()> {
        let mut sockets = self.turn.iter().map(|it| it.listener()).chain([self.io.kernel.socket()]);
        sockets.try_for_each(|it| it.allow_floating(is_foreign))?;
        self.feed = Some(feed);
        Ok(())
    }

    pub(super) fn read_feed(&mut self) {
        while let Some(news) = self.feed.as_ref().and_then(Feed::poll) {
            self.turn.iter_mut().for_each(|it| it.handle_news(&news));
        }
    }

    pub(super) fn write_feed(&mut self) {
        let Some(feed) = &self.feed else { return };
        let mut writes = Vec::new();
        self.turn.iter_mut().for_each(|it| it.take_writes(&mut writes));
        feed.write(writes);
    }
}
