//! Signatures, which cost as much as a hundred messages each. The host checks them without holding the endpoint.

use grano_wire::{CERTIFICATE_DOMAIN, Digest, Malformed, PublicKey, Signature, VOUCH_DOMAIN};

use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::LinkId;
use crate::link::names::Vouch;
use crate::link::state::Arrears;

/// A link with more arrears than this brings a crowd, which goes behind other work.
const FEW: usize = 16;

/// A signature to check. Bring the verdict to [`Endpoint::checked`].
pub struct Check {
    pub key: PublicKey,
    pub message: Digest,
    pub signature: Signature,
    pub(crate) link: LinkId,
    pub(crate) subject: Subject,
}

pub(crate) enum Subject {
    Vouch,
    /// `is_shared` says that other certificates are under the same root.
    Redemption {
        question: u64,
        body: Vec<u8>,
        is_shared: bool,
    },
}

impl Check {
    /// What the message was signed for.
    pub fn domain(&self) -> &'static str {
        match self.subject {
            Subject::Vouch => VOUCH_DOMAIN,
            Subject::Redemption { .. } => CERTIFICATE_DOMAIN,
        }
    }
}

impl<H: Host> Endpoint<H> {
    /// Whether [`Self::next_check`] has anything to do.
    pub fn has_checks(&self) -> bool {
        !self.redemptions.is_empty() || !self.in_arrears[0].is_empty()
    }

    /// Takes the next step that a hand-off may be waiting for. If that is a signature, it is left to the host.
    pub fn next_check(&mut self) -> Option<Check> {
        // A redemption is cheap to turn away, and there are few newcomers.
        let check = if self.in_arrears[0].is_empty() { self.next_redemption() } else { self.next_arrears(0) };
        self.settle();
        check
    }

    /// Whether [`Self::next_slow_check`] has anything to do.
    pub fn has_slow_checks(&self) -> bool {
        !self.in_arrears[1].is_empty()
    }

    /// The same for links that have brought a crowd of new peers.
    pub fn next_slow_check(&mut self) -> Option<Check> {
        let check = self.next_arrears(1);
        self.settle();
        check
    }

    /// Goes on with whatever waited for a signature.
    pub fn checked(&mut self, Check { key, message, link, subject, .. }: Check, is_signed: bool) {
        let Some(l) = self.links.find(link.0) else { return };
        match subject {
            Subject::Redemption { question, body, is_shared } => {
                self.redemption_checked(l, question, &body, is_shared.then_some(message), is_signed);
            }
            Subject::Vouch if is_signed => {
                let names = &mut self.links[l].names;
                names.find(&key).into_iter().for_each(|party| *names.vouch_mut(party) = Vouch::Good);
            }
            Subject::Vouch => {
                self.end_for(l, &Malformed("a peer's word that a node speaks for it is not signed"))
            }
        }
        self.settle();
    }

    /// Adds to a link's arrears, in order.
    pub(crate) fn put_off(&mut self, l: u32, more: impl IntoIterator<Item = Arrears>) {
        let was_listed = !self.links[l].arrears.is_empty();
        self.links[l].arrears.extend(more);
        if !was_listed {
            self.list_arrears(l);
        }
    }

    fn list_arrears(&mut self, l: u32) {
        let (id, arrears) = (self.link_id(l), &self.links[l].arrears);
        if !arrears.is_empty() {
            let is_slow = arrears.len() > FEW || matches!(arrears[0], Arrears::CatchUp);
            self.in_arrears[usize::from(is_slow)].push_back(id);
            self.host.wake();
        }
    }

    fn next_arrears(&mut self, line: usize) -> Option<Check> {
        let link = self.in_arrears[line].pop_front()?;
        let l = self.links.find(link.0).filter(|&l| self.links[l].is_open())?;
        let next = self.links[l].arrears.pop_front()?;
        self.list_arrears(l);
        let outcome = match next {
            Arrears::Vouch(key, signature) => {
                return Some(Check {
                    key,
                    message: self.links[l].remote.0,
                    signature,
                    link,
                    subject: Subject::Vouch,
                });
            }
            Arrears::Batch(number) => self.resume_batch(l, number).and_then(|()| self.catch_up(l)),
            Arrears::CatchUp => self.catch_up(l),
        };
        outcome.unwrap_or_else(|violation| self.end_for(l, &violation));
        None
    }
}
