//! Saved objects that post, call and forward on a saved reference, while a grant that it depends on is revoked.

use std::time::Duration;

use grano::{Data, Error, Forward, GrantId, Peer, Promise, Ref, Reply, Result, SavedRef, This, Ticket};
use tokio::time::sleep;

use super::client::{self, millis_below, roll};
use super::objects::me;
use super::{NOMAD, Phase, Spec};
use crate::record::{Event, Letter, Mail, Manner, PostEvent, Tie, log, log_at, new_id, now};

#[derive(Default, Data)]
pub struct Tray {
    next: Option<SavedRef<Tray>>,
    mail: Mail,
}

#[grano::object]
impl Tray {
    fn saved(&self) -> Result<&SavedRef<Tray>> {
        self.next.as_ref().ok_or_else(|| Error::failed("it has no saved reference"))
    }

    pub async fn keep(this: &This<Self>, next: Ref<Tray>, is_outright: bool) -> Result<()> {
        let next = Ref::save(&if is_outright { Ref::outright(&next) } else { next }).await?;
        this.update(|tray| tray.next = Some(next)).await
    }

    pub fn next(&self) -> Result<Promise<Tray>> {
        Ok(self.saved()?.get())
    }

    pub fn post(&mut self, letter: Letter) -> Result<()> {
        let post =
            self.saved()?.post().receive(letter).if_undelivered(grano::post::<Self>().take_back(letter));
        match letter.manner {
            Manner::TimedPost => post.after(Duration::from_millis(letter.id % 1000)),
            _ => post,
        }
        .send()?;
        self.mail.posted.push(letter);
        Ok(())
    }

    pub fn call(&self, letter: Letter) -> Result<Reply<()>> {
        Ok(Reply::later(self.saved()?.get().receive(letter)))
    }

    pub fn pass_on(&self, letter: Letter) -> Result<Forward<()>> {
        Ok(self.saved()?.get().forward().receive(letter))
    }

    pub fn receive(&mut self, letter: Letter) {
        let at = now();
        log_at(at, Event::Receiving { letter: letter.id });
        self.mail.received.push((letter, at));
    }

    #[post]
    fn take_back(&mut self, letter: Letter) {
        self.mail.returned.push(letter);
    }

    pub fn mail(&self) -> &Mail {
        &self.mail
    }

    pub async fn share(_: &This<Self>) -> Result<Ticket> {
        Ok(me().mint::<Self>(&grano::key().expect("it is saved")).outright().await?.into_ticket())
    }

    pub async fn revoke(_: &This<Self>, grant: GrantId) -> Result<bool> {
        me().revoke(grant).await
    }
}

pub async fn install(host: &Peer) -> Result<Ticket> {
    let key = new_id().to_string();
    host.create(&key, Tray::default()).await?;
    Ok(host.mint::<Tray>(&key).first_contact().outright().await?.into_ticket())
}

/// Any call here may fail. What the trays have saved by the end is judged.
pub async fn run(spec: &Spec) {
    spec.folder.reached(Phase::Load).await;
    while !client::is_resting() {
        sleep(millis_below(1000)).await;
        tokio::spawn(correspond(spec.clone()));
    }
}

async fn correspond(spec: Spec) -> Result<()> {
    let open = |ticket: &Ticket| client::me().open::<Tray>(ticket);
    let install = async |node: u64| {
        let desk = |tenant| spec.folder.read_desk(node as usize, tenant);
        let nomad = desk(NOMAD).filter(|_| roll(3) == 0);
        let (_, desk) = nomad.or(desk(roll(2) as usize)).expect("every node has been ready");
        client::me().open::<super::Desk>(&desk).install_tray().await
    };
    // See `client::may_lend`.
    let (anywhere, lender) = (roll(spec.relays.len() as u64), || roll(spec.relays.len() as u64) & !1);
    let (receiver, sender) = (install(anywhere).await?, install(lender()).await?);
    let tie = [Tie::ReceiversGrant, Tie::FoldersGrant, Tie::Guard][roll(3) as usize];
    let sharer = match tie {
        Tie::ReceiversGrant => receiver.clone(),
        Tie::FoldersGrant => install(lender()).await?,
        Tie::Guard => sender.clone(),
    };
    let share = open(&sharer).share().await?;
    match tie {
        Tie::ReceiversGrant => open(&sender).keep(open(&share), true).await?,
        Tie::FoldersGrant => {
            open(&sharer).keep(open(&receiver), true).await?;
            open(&sender).keep(open(&share).next(), true).await?;
        }
        Tie::Guard => open(&share).keep(open(&receiver), false).await?,
    }

    if client::is_resting() {
        return Ok(());
    }
    let (id, mut tray) = (new_id(), open(&sender));
    let note = |event| log(Event::Post(id, event));
    note(PostEvent::Tied { tie, sender: sender.to_string(), receiver: receiver.to_string() });
    let writing = async {
        for _ in 0..16 {
            let manner = [Manner::Post, Manner::Post, Manner::TimedPost, Manner::Call, Manner::Forward]
                [roll(5) as usize];
            let letter = Letter { id: new_id(), manner, written: now() };
            let sent = match manner {
                Manner::Post | Manner::TimedPost => tray.post(letter),
                Manner::Call => tray.call(letter),
                Manner::Forward => tray.pass_on(letter),
            };
            match sent.await {
                Ok(()) => note(PostEvent::Confirmed(letter)),
                Err(_) if client::is_resting() => break,
                Err(_) => tray = open(&sender),
            }
            sleep(millis_below(150)).await;
        }
    };
    let revoking = async {
        sleep(millis_below(1000)).await;
        if roll(4) > 0 {
            note(PostEvent::Revoking);
            open(&sharer).revoke(share.grant_id()).await.into_iter().for_each(|_| note(PostEvent::Revoked));
        }
    };
    tokio::join!(writing, revoking);
    Ok(())
}
