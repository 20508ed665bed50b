//! Telling the protocol what a reference is, as it is about to be sent.

use std::sync::Arc;

use grano_proto::{Described, Host, Named};

use crate::call::send::foreign;
use crate::cap::{Cap, Kind, Remote, Session};
use crate::gate::Gate;
use crate::host::as_object;
use crate::vat::Tables;

impl Remote {
    fn described(&self, guards: Named<Arc<Gate>>) -> Described<Tables> {
        Described::Import { import: self.import(), holder: self.session.local.id, outward: None, guards }
    }
}

impl Tables {
    /// Another thread may have resolved `cap` since it was found to be the end. It goes as what it was then.
    #[inline]
    pub(crate) fn describe_end(&mut self, cap: &Cap, sender: &Arc<Session>) -> Described<Self> {
        match (&cap.0, as_object(cap)) {
            (_, Some(object)) => {
                let host = object.adopt(&sender.local);
                if !Arc::ptr_eq(&host.vat, &sender.vat) {
                    return Described::Broken(foreign());
                }
                if let Some(why) = cap.holders_break().or_else(|| cap.note_given()) {
                    return Described::Broken(why);
                }
                let (path, note) = (cap.path_hash(), cap.note());
                Described::Object { cap: cap.held_by(None), host: host.id, object: object.id(), path, note }
            }
            (Kind::Remote(remote), _) if !Arc::ptr_eq(&remote.session.vat, &sender.vat) => {
                Described::Broken(foreign())
            }
            (Kind::Remote(remote), _) if let Some(why) = remote.session.failure.get() => {
                Described::Broken(why.clone())
            }
            (Kind::Remote(remote), _) if let Some(inherited) = remote.inherited() => {
                let gates = &inherited.guard.gates;
                let named = || remote.described(sender.vat.name_all(gates));
                gates.failure(self.now()).map_or_else(named, Described::Broken)
            }
            (Kind::Remote(remote), _) => remote.described(Named::new()),
            (Kind::Promise(promise), _) if let Some(offer) = promise.offer() => {
                let failure = offer
                    .gates
                    .failure(self.now())
                    .filter(|why| why.is_broken() || offer.outward.note.is_none())
                    .or_else(|| offer.old_revocation(self.now()))
                    .or_else(|| offer.import.following()?.successor().map(|_| grano_proto::moved()));
                match failure.map_or_else(|| self.describe(&offer.import, sender), Described::Broken) {
                    Described::Import { import, holder, .. } => Described::Import {
                        import,
                        holder,
                        outward: Some(offer.outward.clone()),
                        guards: offer.guards.clone(),
                    },
                    broken @ Described::Broken(_) => broken,
                    // The import has followed its host, and would go without the offer's gates.
                    _ => Described::Broken(grano_proto::moved()),
                }
            }
            (Kind::Promise(promise), _) => {
                Described::Promise { cap: cap.clone(), path: Arc::as_ptr(promise).addr() as u64 }
            }
            (_, None) => Described::Broken(cap.failure().expect("nothing else is left")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::{Call, Config, Env, Method, SecretKey, Servant, Time, Vat};

    struct Still;

    impl Env for Still {
        fn now(&self) -> Time {
            Time(1)
        }

        fn instant(&self) -> Instant {
            Instant::now()
        }

        fn random(&self) -> u64 {
            7
        }

        fn wake(&self) {}
    }

    impl Servant for Still {
        fn method(&self, _: &str) -> Option<Method> {
            None
        }

        fn call(&self, _: Call) {}
    }

    #[test]
    fn a_promise_that_resolves_while_it_is_described_goes_as_a_promise() {
        let key = |seed| SecretKey::from_seed([seed; 32]);
        let node = |seed| Vat::new(Config::default(), key(seed), vec!["here:1".into()], Arc::new(Still));
        let (vat, other) = (node(1), node(2));
        let alice = vat.add_peer(key(3));
        let Cap(Kind::Remote(door)) = alice.root_of(&other.contact(), key(4).public()) else {
            unreachable!()
        };
        let (promise, resolver) = Cap::promise();

        let end = promise.end();
        resolver.resolve(alice.host(Box::new(Still)));
        let described = vat.lock().host.describe_end(end, &door.session);
        assert!(matches!(described, Described::Promise { .. }));
    }
}
