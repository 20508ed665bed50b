//! Known races between shares and their revocation, each staged step by step. The model of gates judges every one as
//! well as the assertions do.

mod held_gates;
mod ledgers;
mod replies;
mod restoring;
mod roles;

use std::time::Duration;

use grano_sim::{Ask, GateId, Grant, HandleId, Manner, MessageId, Setup, Sharing, Tenant, Wants};
use grano_vat::Config;
use grano_vat::ErrorKind::{self, Failed, NotDelivered, Refused, Revoked};

const ALICE: Tenant = Tenant(0, 0);
const BOB: Tenant = Tenant(1, 0);
const CAROL: Tenant = Tenant(2, 0);
const DAVE: Tenant = Tenant(3, 0);
const EVE: Tenant = Tenant(4, 0);

const REVOCABLE: Grant = Grant { parent: None, is_leased: false, is_first_contact: false, lifetime: None };
const TICKET: Grant = Grant { is_leased: true, ..REVOCABLE };

fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

fn lengthen_lease(configs: &mut [Config], at: Tenant) {
    (configs[at.0].lease, configs[at.0].cert_ttl) = (secs(40.0), secs(5.0));
}

/// Carol has shared a folder with Alice. Leases are 10 s, and certificates last 30 s.
struct Stage {
    sharing: Sharing,
    /// Carol's own reference.
    own: HandleId,
    gate: GateId,
    /// Alice's.
    folder: HandleId,
}

impl std::ops::Deref for Stage {
    type Target = Sharing;
    fn deref(&self) -> &Sharing {
        &self.sharing
    }
}

impl std::ops::DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut Sharing {
        &mut self.sharing
    }
}

impl Stage {
    fn wait(&mut self, seconds: f64) {
        self.sharing.wait(secs(seconds));
    }

    fn call(&mut self, on: HandleId) -> MessageId {
        self.post(on, Ask::Keep, &[], Manner::default()).0
    }

    fn try_out(&mut self, on: HandleId) -> Result<(), ErrorKind> {
        let call = self.call(on);
        self.wait(0.4);
        self.outcome(call).expect("an outcome within 0.4 s")
    }

    fn ask(&mut self, on: HandleId, ask: Ask, with: &[HandleId]) -> (MessageId, HandleId) {
        let with: Vec<_> = with.iter().map(|&handle| handle.into()).collect();
        let (call, promise) =
            self.post(on, ask, &with, Manner { wants: Wants::Promise, ..Manner::default() });
        self.wait(0.4);
        (call, promise.unwrap())
    }

    /// What the host of `on` gets when it is sent `handle`.
    fn put(&mut self, on: HandleId, handle: HandleId) -> HandleId {
        let (call, _) = self.post(on, Ask::Keep, &[handle.into()], Manner::default());
        self.wait(0.4);
        self.argument(call).unwrap()
    }

    /// What the holder of `on` gets when its host returns `handle`.
    fn fetch(&mut self, on: HandleId, handle: HandleId) -> HandleId {
        let (call, promise) = self.ask(on, Ask::Later, &[]);
        self.answer(call, Some(handle.into()));
        self.wait(0.4);
        promise
    }

    fn echo(&mut self, on: HandleId, handle: HandleId) -> HandleId {
        self.ask(on, Ask::Echo, &[handle]).1
    }

    /// Passes a handle on through no gate.
    fn give(&mut self, handle: HandleId, to: Tenant) -> HandleId {
        let giver = self.holder(handle);
        let inbox = self.open(giver, to);
        self.put(inbox, handle)
    }

    /// Shares a handle with `to`, behind a new gate.
    fn share(&mut self, handle: HandleId, grant: Grant, to: Tenant) -> (GateId, HandleId) {
        let (gate, gated) = self.grant(handle, grant);
        let given = self.give(gated, to);
        self.release(gated);
        (gate, given)
    }

    /// A settled reference to a new object of `host`'s.
    fn object(&mut self, holder: Tenant, host: Tenant) -> HandleId {
        let object = self.open(holder, host);
        self.wait(0.4);
        object
    }

    /// Alice gets a document of `host`'s out of the folder.
    fn document(&mut self, host: Tenant) -> HandleId {
        let (folder, carols) = (self.folder, self.object(CAROL, host));
        self.fetch(folder, carols)
    }

    fn cut(&mut self, one: Tenant, other: Tenant, seconds: f64) {
        self.world().cut(one.0, other.0, secs(seconds));
        self.world().cut(other.0, one.0, secs(seconds));
    }

    /// Revokes the folder's grant. Returns how many seconds that took, in which `busy` is called all the time.
    fn revoke_under(&mut self, busy: &[HandleId]) -> f64 {
        let (gate, start) = (self.gate, self.world().now());
        self.revoke(gate);
        while !self.is_acknowledged(gate) {
            busy.iter().for_each(|&handle| _ = self.call(handle));
            self.wait(0.02);
            assert!(self.world().now() < start + secs(60.0), "it is never acknowledged");
        }
        (self.world().now() - start).as_secs_f64()
    }
}

/// Runs `script`, then heals the world and demands that everything ends and is freed.
fn stage(grant: Grant, script: impl FnOnce(&mut Stage, HandleId)) {
    stage_with(|_| {}, grant, script);
}

fn stage_with(
    configure: impl FnOnce(&mut [Config]),
    grant: Grant,
    script: impl FnOnce(&mut Stage, HandleId),
) {
    let mut configs = vec![Config::default(); 5];
    configure(&mut configs);
    let mut sharing = Sharing::new(Setup { configs, ..Setup::default() });
    let own = sharing.host(CAROL);
    let (gate, folder) = sharing.grant(own, grant);
    let mut stage = Stage { sharing, own, gate, folder };
    let alices = stage.give(folder, ALICE);
    stage.release(folder);
    stage.folder = alices;
    script(&mut stage, alices);
    assert_eq!(stage.finish(), Vec::<String>::new());
}
