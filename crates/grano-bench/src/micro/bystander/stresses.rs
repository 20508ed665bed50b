//! The stresses. Each sets its scene, runs its timed part, and checks how that ended.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, try_join_all};
use grano::{CallOptions, Error, ErrorKind, Node, Peer, Ref, Ticket};
use tokio::time::sleep;

use super::Route::{self, Client, Host, Link, Tenant};
use super::Stress;
use super::scene::Scene;
use crate::micro::desk::{BATCH, Desk, FILLER, add_tenant, expect_polls, open_polls, use_stock_buffers};
use crate::micro::objects::{Message, Object, echo};

const BOTH_ENDS: &[Route] = &[Host, Client, Link];
/// The wait before a refused call is made again.
const RETRY: Duration = Duration::from_millis(250);

pub const STRESSES: &[Stress] = &[
    Stress {
        name: "remove-tenant",
        about: "A tenant is removed, while a gateway watches up to 200,000 objects of another. Size: its holders",
        size: 2000,
        routes: BOTH_ENDS,
        fills_quota: false,
        run: |scene| remove_tenant(scene).boxed(),
    },
    Stress {
        name: "log-out",
        about: "A gateway with up to 300,000 long polls open logs users out. Size: users",
        size: 10_000,
        routes: BOTH_ENDS,
        fills_quota: false,
        run: |scene| log_out(scene).boxed(),
    },
    Stress {
        name: "crowd",
        about: "New peers all make their first call over one link. Size: peers",
        size: 11_000,
        routes: BOTH_ENDS,
        fills_quota: false,
        run: |scene| crowd(scene).boxed(),
    },
    Stress {
        name: "cancel",
        about: "Calls that wait for a busy object are cancelled together. Size: calls",
        size: 100_000,
        routes: BOTH_ENDS,
        fills_quota: false,
        run: |scene| cancel(scene).boxed(),
    },
    Stress {
        name: "watchers",
        about: "References are watched behind a grant that expires tomorrow. Size: references",
        size: 100_000,
        routes: BOTH_ENDS,
        fills_quota: false,
        run: |scene| watchers(scene).boxed(),
    },
    Stress {
        name: "incast",
        about: "Nodes with small socket buffers each have 1 MiB echoed ten times. Size: nodes",
        size: 500,
        routes: &[Host],
        fills_quota: false,
        run: |scene| incast(scene).boxed(),
    },
    Stress {
        name: "large-replies",
        about: "One client asks tenants for 60 MB each. Size: tenants",
        size: 24,
        routes: &[Host],
        fills_quota: false,
        run: |scene| large_replies(scene).boxed(),
    },
    Stress {
        name: "readers",
        about: "Clients each read 4 MB from one tenant. Size: clients",
        size: 200,
        routes: &[Host],
        fills_quota: false,
        run: |scene| readers(scene).boxed(),
    },
    Stress {
        name: "restart",
        about: "A client restarts, and fetches its references again. Size: references",
        size: 3_000_000,
        routes: &[Host, Tenant],
        fills_quota: false,
        run: |scene| restart(scene).boxed(),
    },
    Stress {
        name: "time-outs",
        about: "A peer's whole quota of calls times out at a hung host. Size: calls",
        size: 100_000,
        routes: BOTH_ENDS,
        fills_quota: true,
        run: |scene| time_outs(scene).boxed(),
    },
    Stress {
        name: "cut",
        about: "A link with open calls falls silent. Size: calls each way",
        size: 150_000,
        routes: &[Client],
        fills_quota: false,
        run: |scene| cut(scene).boxed(),
    },
];

struct Watched {
    object: Ref<Object>,
    broken: BoxFuture<'static, Error>,
}

impl Watched {
    fn new(object: Ref<Object>) -> Self {
        Self { broken: object.broken().boxed(), object }
    }

    /// Fetches new objects, and watches them.
    async fn fetch(desk: &Ref<Desk>, count: usize) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        while all.len() < count {
            all.extend(desk.objects(BATCH.min(count - all.len())).await?.into_iter().map(Self::new));
        }
        Ok(all)
    }

    async fn expect_working(all: Vec<Self>) -> Result<()> {
        for (index, Self { object, broken }) in all.into_iter().enumerate() {
            ensure!(broken.now_or_never().is_none(), "a watched reference broke");
            if index % BATCH == 0 {
                echo(&object).await?;
            }
        }
        Ok(())
    }
}

/// New peers of the client's node, each with an object from `desk`.
async fn log_in(scene: &Scene, desk: &Ticket) -> Result<Vec<(Peer, Ref<Object>)>> {
    let mut users = Vec::new();
    for _ in 0..scene.brief.size {
        let user = scene.node.transient_peer();
        let object = user.open::<Desk>(desk).object().await?;
        users.push((user, object));
    }
    Ok(users)
}

async fn remove_tenant(scene: &Scene) -> Result<()> {
    let others = Watched::fetch(&scene.desk, (100 * scene.brief.size).min(200_000)).await?;
    let users = log_in(scene, &scene.desk.add_tenant("leaver").await?).await?;
    let watches: Vec<_> = users.iter().map(|(_, object)| object.broken()).collect();
    let remove = async {
        ensure!(scene.desk.remove_tenant("leaver").await?, "the tenant was not there to remove");
        for watch in watches {
            watch.await;
        }
        Ok(())
    };
    scene.timed(remove).await?;
    Watched::expect_working(others).await
}

async fn log_out(scene: &Scene) -> Result<()> {
    let polls = open_polls(&scene.desk, (30 * scene.brief.size).min(300_000)).await?;
    let users = log_in(scene, &scene.brief.tenant).await?;
    let leave = async {
        for (user, _) in &users {
            scene.node.remove_transient_peer(user).await?;
        }
        for (_, object) in &users {
            object.broken().await;
        }
        Ok(())
    };
    scene.timed(leave).await?;
    expect_polls(&scene.desk, polls.len()).await
}

async fn crowd(scene: &Scene) -> Result<()> {
    let users: Vec<_> = (0..scene.brief.size).map(|_| scene.node.transient_peer()).collect();
    let arrive = async {
        let objects: Vec<_> =
            users.iter().map(|user| user.open::<Desk>(&scene.brief.tenant).object()).collect();
        for object in objects {
            echo(&object.await?).await?;
        }
        Ok(())
    };
    scene.timed(arrive).await
}

async fn cancel(scene: &Scene) -> Result<()> {
    let printer = scene.desk.printer().await?;
    let (jam, unjam) = CallOptions::new().cancellable(|| printer.jam());
    let print_all = || (0..scene.brief.size).map(|_| printer.print()).collect::<Vec<_>>();
    let (calls, canceller) = CallOptions::new().cancellable(print_all);
    let withdraw = async {
        canceller.cancel();
        for call in calls {
            let outcome = call.await;
            ensure!(
                outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::Cancelled),
                "a cancelled call gave {outcome:?}"
            );
        }
        Ok(())
    };
    scene.timed(withdraw).await?;
    unjam.cancel();
    jam.await?;
    ensure!(until_admitted(|| printer.print()).await? == 0, "a cancelled call ran");
    Ok(())
}

async fn watchers(scene: &Scene) -> Result<()> {
    let owners = scene.desk.clone();
    let ticket = scene.peer.spawn_own(async move { owners.share_for_a_day().await }).await??;
    let desk = scene.peer.open(&ticket).await?;
    let watched = Watched::fetch(&desk, scene.brief.size).await?;
    sleep(Duration::from_secs(2)).await;
    scene.timed(sleep(Duration::from_secs(1)).map(Ok)).await?;
    // The bystander's calls take far less.
    let busy = scene.busy().context("a process has ended")?;
    ensure!(busy.iter().all(|&cores| cores < 0.5), "the idle nodes used {busy:.2?} cores");
    Watched::expect_working(watched).await
}

/// Another node in this process, with one peer, and its reference to the tenant's desk.
async fn start_client(scene: &Scene) -> Result<(Node, Ref<Desk>)> {
    let node = Node::builder().threads(1).start().await?;
    let desk = node.transient_peer().open(&scene.brief.tenant).await?;
    Ok((node, desk))
}

async fn incast(scene: &Scene) -> Result<()> {
    let mut clients = Vec::new();
    for _ in 0..scene.brief.size {
        let (node, desk) = start_client(scene).await?;
        clients.push((node, desk.object().await?, Message::new(1 << 20)));
    }
    use_stock_buffers()?;
    scene.desk.use_stock_buffers().await?;
    let uploads = clients.iter_mut().map(|(_, mirror, message)| async move {
        for _ in 0..10 {
            let reply = until_admitted(|| mirror.echo(message.fresh())).await?;
            message.check(&reply)?;
        }
        anyhow::Ok(())
    });
    let uploads: Vec<_> = uploads.collect();
    scene.timed(try_join_all(uploads).map(|all| all.map(drop))).await
}

/// A call that is refused did not run, and may be made again.
async fn until_admitted<T, F>(mut call: impl FnMut() -> F) -> grano::Result<T>
where
    F: IntoFuture<Output = grano::Result<T>>,
{
    loop {
        match call().await {
            Err(error) if error.kind() == ErrorKind::Overloaded => {}
            result => return result,
        }
        sleep(RETRY).await;
    }
}

/// Reads a file from each desk, all at once.
async fn read_all(scene: &Scene, desks: Vec<Ref<Desk>>, length: usize) -> Result<()> {
    let mut reads = Vec::new();
    for desk in &desks {
        reads.push(async move {
            let file = until_admitted(|| desk.read(length)).await?;
            ensure!(
                file.len() == length && file.iter().all(|&byte| byte == FILLER),
                "a file was read wrongly"
            );
            Ok(())
        });
    }
    // After a failure the other reads go on, since they are part of the stress.
    scene.timed(futures_util::future::join_all(reads).map(|all| all.into_iter().collect())).await
}

async fn large_replies(scene: &Scene) -> Result<()> {
    let mut desks = Vec::new();
    for index in 0..scene.brief.size {
        desks.push(scene.peer.open(&scene.desk.add_tenant(format!("tenant-{index}")).await?).await?);
    }
    read_all(scene, desks, 60_000_000).await
}

async fn readers(scene: &Scene) -> Result<()> {
    let mut desks = Vec::new();
    for _ in 0..scene.brief.size {
        desks.push(scene.node.transient_peer().open(&scene.brief.tenant).await?);
    }
    read_all(scene, desks, 4_000_000).await
}

/// The host may refuse the new references for as long as it keeps the old ones.
async fn restart(scene: &Scene) -> Result<()> {
    let start_and_fetch = async || {
        let ((node, desk), mut held) = (start_client(scene).await?, Vec::new());
        while held.len() < scene.brief.size {
            match desk.objects(BATCH.min(scene.brief.size - held.len())).await {
                Err(error) if !error.is_broken() => sleep(RETRY).await,
                objects => held.extend(objects?),
            }
        }
        for object in held.iter().step_by(BATCH) {
            echo(object).await?;
        }
        anyhow::Ok((node, held))
    };
    let (mut lives, first) = (Vec::new(), start_and_fetch().await?);
    let again = async {
        first.0.shutdown().await;
        lives.push(start_and_fetch().await?);
        Ok(())
    };
    scene.timed(again).await
}

async fn time_outs(scene: &Scene) -> Result<()> {
    let healthy = scene.peer.open::<Desk>(&scene.brief.healthy).object().await?;
    let wait_and_go_on = async {
        let options = CallOptions::new().timeout(Duration::from_secs(2));
        for call in options.apply(|| (0..scene.brief.size).map(|_| scene.desk.hang()).collect::<Vec<_>>()) {
            let outcome = call.await;
            let is_late = |error: &Error| matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::Cancelled);
            ensure!(outcome.as_ref().is_err_and(is_late), "a call to the hung host gave {outcome:?}");
        }
        // The peer waits for nothing now, so it must soon be able to call another node.
        let deadline = Instant::now() + Duration::from_secs(15);
        loop {
            match echo(&healthy).await {
                Err(_) if Instant::now() < deadline => sleep(RETRY).await,
                result => return result.context("15 s after the last call timed out"),
            }
        }
    };
    scene.timed(wait_and_go_on).await
}

async fn cut(scene: &Scene) -> Result<()> {
    let ticket = add_tenant(&scene.node, "polled").await?;
    scene.desk.open_polls_at(&ticket, scene.brief.size).await?;
    let (own_desk, polls) =
        (scene.peer.open(&ticket).await?, open_polls(&scene.desk, scene.brief.size).await?);
    let break_all = async {
        scene.desk.oneway().fall_silent()?;
        for poll in polls {
            let outcome = poll.await;
            ensure!(outcome.as_ref().is_err_and(Error::is_broken), "a call across the cut gave {outcome:?}");
        }
        expect_polls(&own_desk, 0).await
    };
    scene.timed(break_all).await
}
