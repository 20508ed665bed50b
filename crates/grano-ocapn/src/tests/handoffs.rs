//! Third-party hand-offs, with the host in each of the three roles.

use super::*;
use crate::certificate::{Give, Receive};

/// A gifter and a receiver, both connected to the host as exporter.
struct Triangle {
    host: Host,
    gifter: Wire,
    receiver: Wire,
    /// The receiver's key towards the gifter.
    receiver_key: KeyPair,
    echo: Position,
}

impl Triangle {
    async fn start(gift_lifetime: Duration) -> Self {
        let host = Host::with(Config::default(), gift_lifetime).await;
        let mut gifter = Site::new("alice").await.session(&host).await;
        let receiver = Site::new("bob").await.session(&host).await;
        Self { echo: gifter.fetch("echo").await, host, gifter, receiver, receiver_key: KeyPair::generate() }
    }

    fn give(&self, signer: &KeyPair) -> Give {
        let exporter = self.host.ocapn.locator().to_syrup();
        let give = Give::sign(signer, self.gifter.id(), exporter, self.receiver_key.public(), text("gift"));
        Give::from_syrup(&give).unwrap()
    }

    fn claim(&self, signer: &KeyPair, count: u64, give: Give) -> Vec<Syrup> {
        let receive = Receive::sign(signer, self.receiver.id(), self.receiver.key.public().id(), count, give);
        vec![Syrup::symbol("withdraw-gift"), receive]
    }

    fn honest_claim(&self, count: u64) -> Vec<Syrup> {
        self.claim(&self.receiver_key, count, self.give(&self.gifter.key))
    }

    async fn deposit(&mut self) -> Result<Syrup, String> {
        let args = vec![Syrup::symbol("deposit-gift"), text("gift"), Target::Export(self.echo).to_syrup()];
        self.gifter.call(BOOTSTRAP, args).await
    }

    async fn withdraw(&mut self, claim: Vec<Syrup>) -> Result<Syrup, String> {
        self.receiver.call(BOOTSTRAP, claim).await
    }

    /// Leaves a withdrawal waiting at answer 0.
    async fn withdraw_early(&mut self) {
        self.receiver.pipeline(Target::Export(BOOTSTRAP), self.honest_claim(0), 0).await;
        self.receiver.fetch("greet").await;
        self.receiver.ask(Target::Answer(0), vec![]).await;
    }
}

#[tokio::test]
async fn a_gift_is_withdrawn_once_in_either_order() {
    for deposit_first in [true, false] {
        let mut t = Triangle::start(PATIENCE / 2).await;
        if deposit_first {
            t.deposit().await.unwrap();
            t.withdraw_early().await;
        } else {
            t.withdraw_early().await;
            t.deposit().await.unwrap();
        }
        assert_eq!(t.receiver.outcome().await, Ok(Syrup::List(vec![])));
        assert_broken(t.deposit().await, "has been used");
        assert_broken(t.withdraw(t.honest_claim(0)).await, "count");
        assert_broken(t.withdraw(t.honest_claim(1)).await, "already claimed");
        assert_eq!(t.host.ocapn.stats().gifts, 0);
    }
}

#[tokio::test]
async fn only_the_named_receiver_can_withdraw_and_others_spoil_nothing() {
    let mut t = Triangle::start(PATIENCE / 2).await;
    t.deposit().await.unwrap();
    let stranger = KeyPair::generate();
    assert_broken(t.withdraw(t.claim(&stranger, 0, t.give(&t.gifter.key))).await, "receiver's signature");
    assert_broken(t.withdraw(t.claim(&t.receiver_key, 1, t.give(&stranger))).await, "gifter's signature");
    let mut eavesdropper = Site::new("eve").await.session(&t.host).await;
    assert_broken(eavesdropper.call(BOOTSTRAP, t.honest_claim(0)).await, "another session");
    assert_eq!(t.withdraw(t.honest_claim(0)).await, Ok(import(1)));
}

#[tokio::test]
async fn a_gift_outlives_its_gifter() {
    let mut t = Triangle::start(PATIENCE / 2).await;
    t.deposit().await.unwrap();
    t.gifter.send(Op::Abort("gone".into())).await;
    t.host.reaches(|stats| stats.sessions == 1).await;
    assert_eq!(t.withdraw(t.honest_claim(0)).await, Ok(import(1)));
}

#[tokio::test]
async fn a_withdrawal_breaks_when_the_gifter_leaves_without_depositing() {
    let mut t = Triangle::start(PATIENCE / 2).await;
    t.withdraw_early().await;
    t.gifter.send(Op::Abort("gone".into())).await;
    assert_broken(t.receiver.outcome().await, "never deposited");
}

#[tokio::test]
async fn an_unclaimed_gift_expires() {
    let mut t = Triangle::start(Duration::from_millis(200)).await;
    t.deposit().await.unwrap();
    t.host.reaches(|stats| stats.gifts == 0).await;
    assert_broken(t.withdraw(t.honest_claim(0)).await, "expired");
}

#[tokio::test]
async fn as_receiver_it_dials_the_exporter_and_countersigns() {
    let (host, carol) = (Host::start().await, Site::new("carol").await);
    let mut alice = Site::new("alice").await.session(&host).await;
    let greet = alice.fetch("greet").await;
    let give = |receiver| {
        Give::sign(&KeyPair::generate(), [7; 32], carol.tcp.locator.to_syrup(), receiver, text("g"))
    };
    assert_broken(alice.call(greet, vec![give(alice.key.public())]).await, "another receiver");
    alice.tell(greet, vec![give(alice.their_key)]).await;
    alice.tell(greet, vec![give(alice.their_key)]).await;
    alice.send(Op::Abort("gone".into())).await;

    let mut wire = carol.accept().await.greeted().await;
    let mut resolvers = Vec::new();
    for count in 0..2 {
        let Op::Deliver { args, resolver, .. } = wire.next_call().await else { panic!("no withdrawal") };
        let claim = Receive::from_syrup(&args[1]).unwrap();
        assert!(claim.signed.is_signed_by(&alice.their_key));
        assert_eq!((claim.session, claim.side, claim.count), (wire.id(), wire.their_key.id(), count));
        resolvers.extend(resolver);
    }
    wire.tell(resolvers[0], vec![Syrup::symbol("fulfill"), import(9)]).await;
    assert!(matches!(wire.next_call().await, Op::Deliver { to: Target::Export(9), .. }));
}

#[tokio::test]
async fn as_gifter_it_deposits_behind_its_own_messages_and_before_its_release() {
    let (host, bob_site, carol_site) =
        (Host::start().await, Site::new("bob").await, Site::new("carol").await);
    let (mut bob, mut carol) = (bob_site.session(&host).await, carol_site.session(&host).await);
    let bot = host.import_from(&bob_site, &mut bob).await;
    let doc = host.import_from(&carol_site, &mut carol).await;
    (0..100).for_each(|line| crate::send(&doc, vec![Value::int(line)]).unwrap());
    crate::send(&bot, vec![doc.into()]).unwrap();

    let Op::Deliver { args, .. } = bob.next_call().await else { panic!("no call") };
    let give = Give::from_syrup(&args[0]).unwrap();
    assert!(give.signed.is_signed_by(&carol.their_key));
    assert_eq!((give.receiver, &give.exporter, give.session), (bob.key.public(), &carol.locator, carol.id()));

    let writes = (0..100).map(|line| vec![Syrup::int(line)]);
    let deposit = vec![Syrup::symbol("deposit-gift"), give.gift, Target::Export(1).to_syrup()];
    for expected in writes.chain([deposit]) {
        assert!(matches!(carol.next_call().await, Op::Deliver { args, .. } if args == expected));
    }
    assert!(!carol.releases.iter().any(|op| matches!(op, Op::GcExports(_))));
    carol.expect_release(1, 1).await;
}

#[tokio::test]
async fn a_gated_foreign_object_is_relayed_so_that_its_gate_holds() {
    let (host, bob_site, carol_site) =
        (Host::start().await, Site::new("bob").await, Site::new("carol").await);
    let (mut bob, mut carol) = (bob_site.session(&host).await, carol_site.session(&host).await);
    let (doc, revoker) = host.import_from(&carol_site, &mut carol).await.revocable().unwrap();
    host.ocapn.publish_as("doc", &doc);
    let relayed = bob.fetch("doc").await;
    bob.tell(relayed, vec![text("through")]).await;
    assert!(matches!(carol.next_call().await, Op::Deliver { args, .. } if args == [text("through")]));
    revoker.revoke().await;
    assert_broken(bob.call(relayed, vec![]).await, "revoked");
}

/// A gifter that owed a promise has forwarded what the receiver sent on that, so this would be a gap in his messages.
#[tokio::test]
async fn a_gift_is_withheld_if_its_gifter_s_earlier_messages_are_lost() {
    use grano_vat::untyped::AsCap;

    for is_lost in [true, false] {
        let mut t = Triangle::start(PATIENCE / 2).await;
        let object = t.host.ocapn.function(|_| Ok(Value::Null));
        t.host.ocapn.publish_as("busy", &object);
        t.echo = t.gifter.fetch("busy").await;
        let busy = object.as_cap().pause();
        t.gifter.tell(t.echo, vec![text("one")]).await;
        t.deposit().await.unwrap();
        t.receiver.ask(Target::Export(BOOTSTRAP), t.honest_claim(0)).await;
        if is_lost {
            t.gifter.send(Op::GcAnswers(vec![404])).await;
            t.host.reaches(|stats| stats.sessions == 1).await;
        }
        drop(busy);
        assert_eq!(t.receiver.outcome().await.is_err(), is_lost);
    }
}

#[tokio::test]
async fn a_peer_on_another_machine_is_not_sent_to_loopback() {
    let (host, carol) = (Host::start().await, Site::new("carol").await);
    let mut hers = carol.session(&host).await;
    let object = host.import_from(&carol, &mut hers).await;
    host.ocapn.publish_as("hers", &host.ocapn.function(move |_| Ok(Value::Ref(object.clone()))));
    for (address, is_relayed) in [("127.0.0.1", false), ("bob.invalid", true)] {
        let mut bob = Site::new(address).await.dial(&host).await;
        bob.locator.hints.insert("host".into(), address.into());
        let mut bob = bob.greeted().await;
        let giver = bob.fetch("hers").await;
        let given = bob.call(giver, vec![]).await.unwrap();
        assert_eq!(op::position(&given, IMPORT_OBJECT).is_some(), is_relayed);
    }
}
