//! The same small programs on one node and on three, which must not differ.
//!
//! Alice has a ticket to the first of three shelves, each of which has a ticket to the next and forwards to it.

use grano::testing::Network;
use grano::{Forward, GrantId, Node, Peer, Ref, Result, Trace};

#[derive(Trace)]
struct Shelf {
    next: Option<Ref<Shelf>>,
    kept: Option<Ref<Shelf>>,
}

#[grano::object]
impl Shelf {
    fn next(&self) -> &Ref<Shelf> {
        self.next.as_ref().unwrap()
    }

    pub fn itself(&self, depth: usize) -> Forward<Ref<Shelf>> {
        if depth == 0 { Forward::now(grano::this()) } else { self.next().forward().itself(depth - 1) }
    }

    pub fn keep(&mut self, item: Ref<Shelf>) {
        self.kept = Some(item);
    }

    pub fn pass_on(&self, depth: usize, item: Ref<Shelf>) -> Forward<()> {
        let next = self.next().forward();
        if depth == 1 { next.keep(item) } else { next.pass_on(depth - 1, item) }
    }

    pub async fn path(&self) -> Result<Vec<GrantId>> {
        Ok(grano::access()?.path().await?.into_iter().map(|it| it.id).collect())
    }

    pub async fn path_of_kept(&self) -> Result<Vec<GrantId>> {
        self.kept.as_ref().unwrap().path().await
    }
}

#[derive(Clone, Copy, Debug)]
struct Program {
    /// Each shelf's tenant, and whether its ticket is a first contact.
    shelves: [(usize, bool); 3],
}

impl Program {
    /// Alice fetches each shelf's `this()`, and gives it to each shelf. Returns the path of every use, or its failure.
    async fn run(self, tenants: &[Peer], alice: &Peer, key: &str) -> Result<Vec<String>> {
        let (mut own, mut grants) = (Vec::new(), Vec::<grano::Grant>::new());
        for (depth, (tenant, is_first_contact)) in self.shelves.into_iter().enumerate().rev() {
            let host = &tenants[tenant];
            let next = match grants.first() {
                Some(grant) => Some(host.open::<Shelf>(grant.ticket()).await?),
                None => None,
            };
            own.insert(0, host.host(Shelf { next, kept: None }));
            let mint = host.mint_for(&own[0], &format!("{key}.{depth}")).outright();
            grants.insert(0, if is_first_contact { mint.first_contact() } else { mint }.await?);
        }
        let show = |path: Result<Vec<GrantId>>| match path {
            Ok(path) => {
                let depths = path.iter().map(|id| grants.iter().position(|it| it.id() == *id).unwrap());
                format!("{:?}", std::collections::BTreeSet::from_iter(depths))
            }
            Err(error) => error.message().chars().take(40).collect(),
        };
        let (first, mut seen) = (alice.open::<Shelf>(grants[0].ticket()).await?, Vec::new());
        for from in 0..3usize {
            let item = first.itself(from).await?;
            seen.push(format!("{from}: {}", show(item.path().await)));
            for (to, shelf) in own.iter().enumerate() {
                let kept = if to == 0 { first.keep(&item) } else { first.pass_on(to, &item) };
                let path = async {
                    kept.await?;
                    shelf.path_of_kept().await
                };
                seen.push(format!("{from} to {to}: {}", show(path.await)));
            }
        }
        Ok(seen)
    }
}

#[tokio::test(start_paused = true)]
async fn no_path_depends_on_where_tenants_are() -> Result<()> {
    let network = Network::new();
    let (alice, mut nodes, mut together, mut apart) = (network.peer().await, vec![], vec![], vec![]);
    nodes.push(network.node(Node::builder().temporary()).await?);
    for name in ["carol", "dave", "erin"] {
        nodes.push(network.node(Node::builder().temporary()).await?);
        together.push(nodes[0].peer(name).await?);
        apart.push(nodes.last().unwrap().peer(name).await?);
    }
    let mut differences = Vec::new();
    for tenants in [[0, 0, 0], [0, 0, 1], [0, 1, 0], [0, 1, 1], [0, 1, 2]] {
        for bits in 0..8 {
            let program = Program { shelves: std::array::from_fn(|it| (tenants[it], bits >> it & 1 == 1)) };
            let key = format!("{tenants:?}{bits}");
            let (one, three) =
                (program.run(&together, &alice, &key).await?, program.run(&apart, &alice, &key).await?);
            let pairs = one.iter().zip(&three).filter(|(one, three)| one != three);
            differences.extend(pairs.map(|(one, three)| format!("{program:?} {one} | {three}")));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    Ok(())
}
