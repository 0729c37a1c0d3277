//! The little of call control's state that each packet of media reads: who is there, and whether either party has hung up.

use wire::prefetch::Pass;

use super::Control;

impl Control {
    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        pass.fetch(&self.deadline);
        pass.fetch(&self.peer);
        pass.fetch(&self.notes);
        pass.fetch(&self.goodbyes);
        pass.fetch(&self.outside);
        pass.fetch(&self.succession);
        pass.fetch(&self.store.findings.their_goodbye);
        self.sender.outgoing.prefetch(pass);
        self.receiver.incoming.prefetch(pass);
    }
}
