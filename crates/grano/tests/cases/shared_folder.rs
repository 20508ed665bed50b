//! Dave's document is in Carol's folder, which Alice can open.

use grano::{Fallible, Node, Peer, Promise, Ref, Result, SavedRef, This, Ticket};

struct Doc;

#[grano::object]
impl Doc {
    pub async fn share(&self, with: String) -> Result<Ticket> {
        Ok(Peer::current()
            .unwrap()
            .mint::<Doc>("plan")
            .label(with)
            .under(&grano::access()?)
            .await?
            .into_ticket())
    }

    pub async fn whose_access(&self) -> Result<String> {
        Ok(grano::access()?.path().await?.pop().unwrap().label)
    }
}

#[derive(grano::Data)]
struct Folder(SavedRef<Doc>);

#[grano::object]
impl Folder {
    pub fn get(&self) -> Promise<Doc> {
        self.0.get()
    }

    pub async fn put(this: &This<Self>, doc: Ref<Doc>) -> Result<()> {
        let doc = Ref::save(&doc).await?;
        this.update(|folder| folder.0 = doc).await
    }
}

struct World {
    _nodes: [Node; 3],
    dave: Peer,
    alice: Peer,
    folder: Ref<Folder>,
}

async fn world(one_home: bool) -> Fallible<World> {
    let builder = || Node::builder().temporary().restore(|_| Ok(Doc)).saved::<Folder>();
    let node = || builder().allow_saved_refs::<Doc>().show_holders::<Folder>().listen("127.0.0.1:0");
    let nodes = [node().await?, node().await?, node().await?];
    let dave = nodes[0].peer("dave").await?;
    let carol = nodes[if one_home { 0 } else { 1 }].peer("carol").await?;
    let alice = nodes[2].transient_peer();
    let plan = dave.mint::<Doc>("plan").label("Carol").outright().await?;
    carol.create("home", Folder(Ref::save(&carol.open(plan.ticket())).await?)).await?;
    let folder = alice.open(carol.mint::<Folder>("home").label("Alice").outright().await?.ticket()).await?;
    Ok(World { _nodes: nodes, dave, alice, folder })
}

#[tokio::test]
async fn alice_reshares_when_dave_and_carol_have_one_home() -> Fallible<()> {
    let world = world(true).await?;
    world.folder.get().share("Bob").await?;
    Ok(())
}

#[tokio::test]
async fn alice_reshares_when_they_have_two() -> Fallible<()> {
    let world = world(false).await?;
    world.folder.get().share("Bob").await?;
    Ok(())
}

#[tokio::test]
async fn a_folder_keeps_a_reference_that_it_is_handed() -> Fallible<()> {
    let world = world(true).await?;
    let doc = world.alice.open::<Doc>(world.dave.mint::<Doc>("plan").outright().await?.ticket()).await?;
    Ok(world.folder.put(&doc).await?)
}

#[tokio::test]
async fn the_document_can_tell_alices_access_from_carols() -> Fallible<()> {
    let world = world(false).await?;
    assert_eq!(world.folder.get().whose_access().await?, "Alice");
    Ok(())
}
