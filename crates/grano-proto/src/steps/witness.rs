//! Confirming a promise ahead of its resolution.
//!
//! A promise resolves only once its barrier has moved on, and that barrier may be behind a message which waits
//! to have a copy of the same promise confirmed. So the host gives out a *witness*: the object behind a closed
//! gate. It travels like any reference, so that only the host can have begun it, but behind no barrier.

use grano_wire::{Descriptor, ExportId, Frame, Identity, Malformed, Payload, decode, encode};

use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::LinkId;
use crate::link::log::Urgency;
use crate::rules::{Rule, mark};
use crate::steps::references::{Behind, Context};

/// From the host to the first promise.
impl<H: Host> Endpoint<H> {
    /// For a redemption that must wait at its barrier.
    pub(crate) fn write_confirm(&mut self, l: u32, question: u64, object: &H::Cap) {
        let s = self.links[l].answers[&question].session;
        let witness = Payload::of_cap(self.host.witness(object));
        let (bytes, is_ordered) = match self.admit_references(s, &witness) {
            Ok(()) => {
                let described = self.describe(s, &witness.caps, Behind::Nothing);
                (described.bytes, described.is_ordered)
            }
            Err(error) => (encode(&Descriptor::Broken((&error).into())), false),
        };
        let frame = Frame::Confirm { question, witness: bytes[..].into() };
        self.write(l, &frame, is_ordered, Some(Urgency::Normal));
    }

    pub(crate) fn on_confirm(
        &mut self,
        context: &Context<'_>,
        question: u64,
        witness: &[u8],
    ) -> Result<(), Malformed> {
        let (l, descriptor) = (context.link, decode(witness)?);
        if !matches!(descriptor, Descriptor::SenderHosted { .. } | Descriptor::Broken(_)) {
            return Err(Malformed("a host's witness that is not its own"));
        }
        let asked =
            self.links[l].questions.get_mut(&question).filter(|it| self.sessions[it.session].is_live());
        let redemption = asked.and_then(|asked| {
            let gift = asked.pipe.as_mut()?.gift.as_mut()?;
            (!std::mem::replace(&mut gift.is_confirmed, true)).then_some((asked.session, gift.claim))
        });
        let Some((s, claim)) = redemption else { return self.discard(l, witness) };
        let witness = self.read_one(context, s, descriptor)?;
        if let Some(claim) = claim {
            let identity = self.claims.get_mut(claim).map(|claim| claim.identity);
            self.settle_claim(claim, identity);
        }
        self.host.set_witness(&self.links[l].questions[&question].caller, witness.cap);
        Ok(())
    }
}

/// From one promise to the next.
impl<H: Host> Endpoint<H> {
    /// Shows the other side that an exported promise is what it claims to be.
    pub fn show_witness(&mut self, link: LinkId, promise: ExportId, witness: H::Cap) {
        if let Some((l, s, _)) = self.exported_promise(link, promise).filter(|_| Rule::ShowWitness.holds()) {
            let described = self.describe(s, &[witness], Behind::NoBarrier);
            self.tell(l, &Frame::Witness { promise, witness: described.bytes[..].into() });
        }
    }

    pub(crate) fn on_witness(
        &mut self,
        context: &Context<'_>,
        promise: ExportId,
        witness: &[u8],
    ) -> Result<(), Malformed> {
        let l = context.link;
        let row =
            self.imported_promise(l, promise).filter(|row| row.claim.is_some() && row.examiner.is_none());
        let Some(s) = row.map(|row| row.session) else { return self.discard(l, witness) };
        let witness = self.read_one(context, s, decode(witness)?)?.cap;
        let examiner = self.host.examine(witness, &self.sessions[s].shared, (self.link_id(l), promise));
        self.links[l].promises.get_mut(&promise).expect("just found").examiner = Some(examiner);
        Ok(())
    }

    /// An imported promise's witness has turned out to be this object.
    pub fn witnessed(&mut self, link: LinkId, promise: ExportId, witness: H::Cap, identity: Identity) {
        let Some(l) = self.links.find(link.0) else { return };
        let Some(row) = self.links[l].promises.get_mut(&promise) else { return };
        if let Some(claim) = row.claim.take_if(|_| row.identity == Some(identity)) {
            mark("a witness confirmed a promise");
            self.settle_claim(claim, Some(identity));
            self.host.set_witness(&self.links[l].promises[&promise].resolver, witness);
            self.settle();
        }
    }
}
