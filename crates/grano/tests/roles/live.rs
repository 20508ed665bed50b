//! References that a holder has narrowed.

use grano::testing::{Network, give};
use grano::{Any, ErrorKind, Forward, Node, Peer, Ref, Reply, Result, Role, Stream, Trace};
use tokio::time::{Instant, sleep};

use crate::{MINUTE, assert_forbidden, kind};

#[derive(Default, Trace)]
struct Doc {
    text: String,
    children: Vec<Ref<Doc>>,
}

#[grano::object(roles(viewer < commenter < editor, auditor))]
impl Doc {
    #[role(viewer, auditor)]
    pub fn read(&self) -> &str {
        &self.text
    }

    #[role(editor)]
    pub fn append(&mut self, line: &str) {
        self.text += line;
    }

    pub fn delete(&mut self) {}

    #[role(any)]
    pub fn ping(&self) {}

    #[role(viewer)]
    pub fn child(&self, index: usize) -> Ref<Doc> {
        self.children[index].clone()
    }

    #[role(viewer)]
    pub fn stream(&self) -> Stream<Ref<Doc>> {
        Stream::iter(self.children.clone())
    }

    #[role(viewer)]
    pub fn stamp(&self, child: Ref<Doc>) -> Reply<()> {
        Reply::later(child.append("stamped"))
    }

    #[role(viewer)]
    pub fn append_to_child(&self, line: &str) -> Forward<()> {
        self.children[0].forward().append(line)
    }

    #[role(viewer)]
    pub fn adopt(&mut self, child: Ref<Doc>) {
        self.children.push(child);
    }

    /// Gives one child to another.
    pub fn notify(&self, listener: usize, news: usize) -> Reply<()> {
        Reply::later(self.children[listener].adopt(&self.children[news]))
    }

    /// As the recipient of a share.
    pub fn review(&self, doc: Ref<Doc>) -> Reply<String> {
        Reply::later(doc.read())
    }
}

/// Carol's folder, with a document of her own and one of Dave's, as Alice holds it.
async fn folder(network: &Network) -> Result<(Peer, Ref<Doc>, Ref<Doc>)> {
    let (alice, carol, dave) = (network.peer().await, network.peer().await, network.peer().await);
    let daves = give(&dave, &dave.host(Doc::default()), &carol).await?;
    let own = carol.host(Doc { children: vec![carol.host(Doc::default()), daves], ..Doc::default() });
    let folder = give(&carol, &own, &alice).await?;
    Ok((alice, folder, own))
}

#[tokio::test(start_paused = true)]
async fn a_role_allows_its_own_methods_and_those_of_the_roles_below_it() -> Result<()> {
    let network = Network::new();
    let ((alice, doc, _), bob) = (folder(&network).await?, network.peer().await);
    let misspelt = Role::named("veiwer")?;
    for (roles, reads, appends) in [
        (&[Doc::VIEWER][..], true, false),
        (&[Doc::COMMENTER], true, false),
        (&[Doc::EDITOR], true, true),
        (&[Doc::AUDITOR], true, false),
        (&[Doc::VIEWER, Doc::EDITOR], true, false),
        (&[misspelt], false, false),
    ] {
        let hers = roles.iter().fold(doc.clone(), |doc, role| doc.narrow(*role));
        for doc in [give(&alice, &hers, &bob).await?, hers] {
            assert_eq!(
                (doc.read().await.is_ok(), doc.append("").await.is_ok()),
                (reads, appends),
                "{roles:?}"
            );
            assert_forbidden(doc.delete().await);
            assert_forbidden(doc.clone().cast::<Any>().call("delete", &[]).await);
            doc.ping().await?;
            Ref::describe(&doc).await?;
            Ref::flush(&doc).await?;
        }
    }
    doc.delete().await
}

#[tokio::test(start_paused = true)]
async fn whatever_comes_out_of_a_folder_has_its_role_and_ends_with_it() -> Result<()> {
    let network = Network::new();
    let ((alice, folder, _), bob) = (folder(&network).await?, network.peer().await);
    let (began, shared) = (Instant::now(), folder.narrow(Doc::VIEWER).expires_in(MINUTE));
    let shared = give(&alice, &shared, &bob).await?;
    // No wall clock matters.
    network.set_date(&bob, std::time::UNIX_EPOCH);
    let mut all = vec![shared.clone(), shared.child(0).into_ref(), shared.child(1).into_ref()];
    let mut stream = shared.stream().await?;
    while let Some(child) = stream.next().await? {
        all.push(child);
    }
    assert_eq!(all.len(), 5);
    for doc in &all {
        doc.read().await?;
        assert_forbidden(doc.append("mine").await);
        assert_forbidden(
            shared.stamp(doc).await.map_err(|it| grano::Error::new(ErrorKind::Invalid, it.message())),
        );
    }
    assert_forbidden(shared.append_to_child("mine").await);

    let longer = shared.expires_in(MINUTE * 60);
    assert_eq!(all[2].broken().await.kind(), ErrorKind::Revoked);
    assert!(began.elapsed().abs_diff(MINUTE) < MINUTE / 60, "{:?}", began.elapsed());
    sleep(MINUTE / 60).await;
    for doc in all.iter().chain([&longer]) {
        assert_eq!(kind(doc.read().await), Some(ErrorKind::Revoked));
    }
    assert_eq!(folder.child(1).read().await?, "");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_listener_is_told_only_of_narrowed_references_and_only_until_the_expiry() -> Result<()> {
    let network = Network::new();
    let (alice, folder, own) = folder(&network).await?;
    let listener = alice.host(Doc::default());
    folder.narrow(Doc::VIEWER).expires_in(MINUTE).adopt(&listener).await?;
    // An editor moves it, and it must keep its guard's role.
    let restoring = folder.expires_in(MINUTE * 60);
    restoring.adopt(restoring.child(2).await?).await?;
    for (told, (place, news)) in [(2, 0), (2, 1), (3, 0)].into_iter().enumerate() {
        own.notify(place, news).await?;
        listener.child(told).read().await?;
        assert_forbidden(listener.child(told).append("mine").await);
    }
    sleep(MINUTE).await;
    assert!(own.notify(2, 0).await.is_err() && own.notify(3, 0).await.is_err());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_promise_and_an_object_with_no_host_can_be_narrowed() -> Result<()> {
    let network = Network::new();
    let (alice, folder, _) = folder(&network).await?;
    for index in 0..2 {
        let child = folder.child(index).narrow(Doc::VIEWER).expires_in(MINUTE);
        child.read().await?;
        assert_forbidden(child.append("mine").await);
    }
    let loose = Ref::new(Doc::default());
    assert_eq!(kind(loose.expires_in(MINUTE).read().await), Some(ErrorKind::Invalid));
    assert_forbidden(give(&alice, &loose.narrow(Doc::VIEWER), &network.peer().await).await?.append("").await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_seventeenth_role_is_refused_and_a_bad_name_is_no_role() -> Result<()> {
    let network = Network::new();
    let (_alice, folder, own) = folder(&network).await?;
    let roles = (0..17).map(|it| Role::named(&format!("r{it}"))).collect::<Result<Vec<_>>>()?;
    for doc in [folder, own] {
        let sixteen = roles[..16].iter().chain(&roles[..16]).fold(doc, |doc, role| doc.narrow(*role));
        assert_eq!(kind(sixteen.narrow(roles[16]).ping().await), Some(ErrorKind::Overloaded));
        sixteen.ping().await?;
        assert_eq!(kind(sixteen.narrow(roles[16]).ping().await), Some(ErrorKind::Overloaded));
    }
    for name in ["", "two words", "é", &"r".repeat(33)] {
        assert_eq!(kind(Role::named(name)), Some(ErrorKind::Invalid));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_narrowed_share_takes_the_packets_of_a_plain_one() -> Result<()> {
    let network = Network::seeded(1);
    let mut nodes = Vec::new();
    for _ in 0..3 {
        nodes.push(network.node(Node::builder().key(network.key())).await?);
    }
    let [alice, bob, carol] = [0, 1, 2].map(|index| nodes[index].transient_peer());
    let doc = give(&carol, &carol.host(Doc::default()), &alice).await?;
    let inbox = give(&bob, &bob.host(Doc::default()), &alice).await?;
    inbox.review(&doc).await?;
    let mut costs = Vec::new();
    for narrows in [false, false, true] {
        sleep(MINUTE).await;
        let counts = || nodes.iter().map(|node| node.stats().batches_sent).collect::<Vec<_>>();
        let (before, began) = (counts(), Instant::now());
        for _ in 0..10 {
            inbox
                .review(if narrows { doc.narrow(Doc::VIEWER).expires_in(MINUTE) } else { doc.clone() })
                .await?;
        }
        costs.push((
            began.elapsed(),
            Vec::from_iter(counts().iter().zip(before).map(|(now, then)| now - then)),
        ));
    }
    // The first round only settles the links.
    assert_eq!(costs[1], costs[2]);
    assert!(costs[1].1.iter().all(|&batches| batches >= 10), "{costs:?}");
    Ok(())
}

#[grano::object(roles(guest))]
trait Door {
    #[role(guest)]
    fn knock(&self);
    fn unlock(&self);
    /// It hides `Ref`'s own, as in a program that is older than roles.
    #[role(guest)]
    fn narrow(&self) -> u8;
}

struct Gate;

#[grano::object]
impl Door for Gate {
    fn knock(&self) {}
    fn unlock(&self) {}
    fn narrow(&self) -> u8 {
        7
    }
}

#[tokio::test(start_paused = true)]
async fn a_trait_has_roles_too() -> Result<()> {
    let network = Network::new();
    let door = Ref::narrow(&network.peer().await.host(Gate), <dyn Door>::GUEST);
    door.knock().await?;
    assert_eq!(door.narrow().await?, 7);
    assert_forbidden(door.unlock().await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reference_can_be_narrowed_as_soon_as_it_has_been_handed_over() -> Result<()> {
    let network = Network::new();
    let (_alice, folder, _) = folder(&network).await?;
    // It is Dave's, and she has yet to reach him.
    let child = folder.child(1).await?;
    let narrowed = child.expires_in(MINUTE).narrow(Doc::VIEWER);
    narrowed.read().await?;
    assert_forbidden(narrowed.append("mine").await);
    sleep(MINUTE).await;
    assert_eq!(kind(narrowed.read().await), Some(ErrorKind::Revoked));
    child.append("mine").await
}
