//! Signatures, which cost as much as a hundred messages each. The host checks them without holding any link.

use grano_wire::{
    CERTIFICATE_DOMAIN, Certificate, Digest, Error, Malformed, PublicKey, Record, Redemption, Result,
    Signature, VOUCH_DOMAIN,
};

use crate::accounts::Resource;
use crate::host::Host;
use crate::ids::LinkKey;
use crate::link::errands::{Errand, Presented};
use crate::link::state::Link;
use crate::link::tray::Left;
use crate::node::endpoint::Endpoint;
use crate::steps::honouring::{link_is_over, refuse};

/// A signature to check. Bring the verdict to [`Endpoint::checked`].
pub struct Check {
    pub key: PublicKey,
    pub message: Digest,
    pub signature: Signature,
    /// The one that it came on.
    link: LinkKey,
    subject: Subject,
}

enum Subject {
    Vouch,
    Redemption { claim: Presented, body: Vec<u8> },
}

/// What a first look at a redemption has found.
enum Examined {
    Honoured,
    /// Its giver's link is another worker's.
    Anothers(LinkKey),
    /// It is good if this key has signed this root.
    Unchecked(PublicKey, Digest, Signature),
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

fn read_redemption(body: &[u8]) -> Result<(Redemption<'_>, Certificate<'_>), Malformed> {
    let redemption = Redemption::decode(body)?;
    let certificate = Certificate::decode(redemption.certificate)?;
    Ok((redemption, certificate))
}

fn unsigned() -> Error {
    refuse("the certificate is not signed by its giver")
}

impl<H: Host> Endpoint<H> {
    /// Whether [`Self::next_check`] has anything to do.
    #[inline]
    pub fn has_checks(&self) -> bool {
        !self.agenda.redemptions.is_empty()
            || !self.agenda.in_arrears[0].is_empty()
            || !self.agenda.presented.is_empty()
    }

    /// Takes the next step that a hand-off may be waiting for. If that is a signature, it is left to the host.
    pub fn next_check(&mut self) -> Option<Check> {
        // A redemption is cheap to turn away, and there are few newcomers.
        if self.agenda.in_arrears[0].is_empty() { self.next_redemption() } else { self.next_arrears(0) }
    }

    /// Whether [`Self::next_slow_check`] has anything to do.
    #[inline]
    pub fn has_slow_checks(&self) -> bool {
        !self.agenda.in_arrears[1].is_empty()
    }

    /// The same for links that have brought a crowd of new peers.
    pub fn next_slow_check(&mut self) -> Option<Check> {
        self.next_arrears(1)
    }

    /// Goes on with whatever waited for a signature.
    pub fn checked(&mut self, Check { key, message, link, subject, .. }: Check, is_signed: bool) {
        let Subject::Redemption { claim, body } = subject else {
            self.on(link, |link| link.vouch_checked(&key, is_signed));
            return;
        };
        // Asking again only spares the certificate of a recipient who has gone meanwhile.
        let question = claim.question;
        let claim =
            if self.is_anothers(link) { Some(Ok(claim)) } else { self.on(link, |link| link.claim(question)) };
        let Some(claim) = claim else { return };
        let (redemption, certificate) = read_redemption(&body).expect("it has been examined");
        let root = (!redemption.path.is_empty()).then_some(message);
        let honoured = if is_signed {
            self.on_giver(&certificate, |giver| giver.honour_signed(claim, &certificate, root))
        } else {
            Err(unsigned())
        };
        self.or_refuse(link, question, honoured);
    }

    fn next_arrears(&mut self, line: usize) -> Option<Check> {
        let link = self.agenda.in_arrears[line].pop_front()?;
        self.on(link, |link| {
            let (key, signature) = link.next_arrears()?;
            Some(Check { key, message: link.remote.0, signature, link: link.id.key, subject: Subject::Vouch })
        })?
    }

    /// Looks at the next redemption. If its signature must be checked, that is left to the host.
    fn next_redemption(&mut self) -> Option<Check> {
        let (link, question, body, claim) = match self.agenda.presented.pop_front() {
            Some((claim, body)) => (claim.session.link, claim.question, body, Some(claim)),
            None => self
                .agenda
                .redemptions
                .pop_front()
                .map(|(link, question, body)| (link, question, body, None))?,
        };
        let read = read_redemption(&body);
        let claim = claim.map(Ok).or_else(|| {
            self.on(link, |link| {
                link.accounts.sub(link.charges.account(), Resource::LinkBytes, body.len());
                if read.as_ref().is_ok_and(|(_, certificate)| !certificate.is_shut) {
                    link.begin_open_redemption(question);
                }
                link.claim(question)
            })
        })?;
        let examined = claim.and_then(|claim| match &read {
            Ok((redemption, certificate)) => Ok((claim, self.examine(claim, redemption, certificate)?)),
            Err(Malformed(why)) => Err(Malformed(why).into()),
        });
        match self.or_refuse(link, question, examined)? {
            (_, Examined::Honoured) => None,
            (claim, Examined::Anothers(giver)) => {
                self.leave_step(giver, Left::Errand(Errand::Examine(claim, body)));
                None
            }
            (claim, Examined::Unchecked(key, message, signature)) => {
                Some(Check { key, message, signature, link, subject: Subject::Redemption { claim, body } })
            }
        }
    }

    fn examine(
        &mut self,
        claim: Presented,
        redemption: &Redemption<'_>,
        certificate: &Certificate<'_>,
    ) -> Result<Examined> {
        if self.has_company()
            && let Some(giver) = self.giver(certificate).filter(|&it| self.is_anothers(it))
        {
            return Ok(Examined::Anothers(giver));
        }
        Ok(match self.on_giver(certificate, |giver| giver.examine(claim, redemption, certificate))? {
            Some((key, root)) => {
                Examined::Unchecked(key, root, redemption.signature.ok_or_else(unsigned)?.into_array())
            }
            None => Examined::Honoured,
        })
    }

    fn giver(&self, certificate: &Certificate<'_>) -> Option<LinkKey> {
        self.node.directory.lock().with_nonce(certificate.link)
    }

    fn on_giver<R>(
        &mut self,
        certificate: &Certificate<'_>,
        step: impl FnOnce(&mut Link<H>) -> Result<R>,
    ) -> Result<R> {
        self.giver(certificate).and_then(|giver| self.on(giver, step)).ok_or_else(link_is_over)?
    }

    fn or_refuse<R>(&mut self, link: LinkKey, question: u64, outcome: Result<R>) -> Option<R> {
        outcome.map_err(|error| self.on(link, |link| link.reply(question, Err(error)))).ok()
    }
}
