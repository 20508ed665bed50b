//! A program's own questions to the other nodes of its fleet.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use grano_vat::{Error, PublicKey, Result};
use serde::{Deserialize, Serialize};

use super::requests::Request;
use crate::durable::{Durable, Services};

pub(crate) type Answerer = Arc<dyn Fn(Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>>> + Send + Sync>;

/// The `grano` command has its own, so that a program which is built on it can ask too.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Channel {
    Program,
    Command,
}

pub(super) async fn answer(services: &Services, channel: Channel, question: Vec<u8>) -> Result<Vec<u8>> {
    let answerer = services.directory.answerers.lock()[channel as usize].clone();
    answerer.ok_or_else(|| Error::not_delivered("its program answers no questions just now"))?(question).await
}

impl Durable {
    pub fn answer_fleet(&self, channel: Channel, answerer: Answerer) {
        self.services.directory.answerers.lock()[channel as usize] = Some(answerer);
    }

    pub async fn ask_node(
        &self,
        channel: Channel,
        node: PublicKey,
        question: Vec<u8>,
        patience: Duration,
    ) -> Result<Vec<u8>> {
        let (groups, node) = (self.groups.clone(), self.services.fleet_node(node)?);
        self.spawn(
            async move { groups.ask_within(patience, &node, Request::Program(channel, question)).await },
        )
        .await
    }
}
